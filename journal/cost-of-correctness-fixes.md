# The cost of the correctness fixes

The fixes between the release 4280301c and commit 5501330f were measured together, with one campaign for each of three engines. No fix was measured alone.

**Result**, as ratios of the medians:

- The TypeScript template takes 2.2 times the CPU time and 1.9 times the wall time. The likely cause is that
  [each execution starts a new Node process](bug-known-warm-node-keeps-state.md).
- examples/postgres takes 1.2 times the CPU time and the wall time. Its ranges do not overlap those of the release, but the gap is only 2 CPU seconds and 0.1 s of wall time,
  which is less than the variation between one commit's runs.
- The ranges of the reference engine overlap, so these runs show no change. One commit's runs differ by up to 1.2 times, which would hide a small one.

## Every run

Seconds, in the order of the runs, then the median and the range. *CPU* is the whole machine's, and *executions* is the summary's `execution_cpu_seconds`.
Every campaign completed with exit status 0, and every seed passed.

| Campaign | Commit | Wall | Median | CPU | Median | Executions | Median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The reference engine, 512 `release` seeds | 4280301c | 16.9, 15.2, 14.2 | 15.2 (14.2-16.9) | 139, 126, 115 | 126 (115-139) | 129, 117, 107 | 117 (107-129) |
| | 5501330f | 17.2, 14.8, 17.1 | 17.1 (14.8-17.2) | 141, 124, 140 | 140 (124-141) | 130, 114, 129 | 129 (114-130) |
| The TypeScript template, 320 `quick` seeds | 4280301c | 16.6, 16.3, 15.0 | 16.3 (15.0-16.6) | 126, 121, 110 | 121 (110-126) | 113, 108, 99 | 108 (99-113) |
| | 5501330f | 32.2, 28.2, 31.2 | 31.2 (28.2-32.2) | 271, 235, 262 | 262 (235-271) | 247, 214, 237 | 237 (214-247) |
| examples/postgres, 96 `quick` seeds | 4280301c | 18.6, 16.3, 17.0 | 17.0 (16.3-18.6) | 139, 122, 128 | 128 (122-139) | 132, 116, 122 | 122 (116-132) |
| | 5501330f | 19.9, 18.7, 22.4 | 19.9 (18.7-22.4) | 154, 141, 169 | 154 (141-169) | 147, 134, 160 | 147 (134-160) |

An earlier measurement, of 4280301c and commit 6bf7b0e5, gave CPU medians of 156 and 143 s for the reference engine, 146 and 240 s for the template, and 173 and 152 s for examples/postgres.
The CPU ranges of 5501330f overlap those of 6bf7b0e5 for all three engines, while the release's medians are now 17% to 26% lower. The two commits were not run alternately,
so the higher ratios do not show what the fixes since 6bf7b0e5 cost.

## Method

The machine was an otherwise idle 32-core AMD EPYC VM whose host has other tenants, with Node 20.20.2 and PostgreSQL 15. Each commit had its own checkout, and built its own engines:

```sh
cargo build --release --locked -p syncsim-cli
project=$(mktemp -d)/notes
target/release/syncsim init --language typescript "$project" && (cd "$project" && npm install)
target/release/syncsim build "$project" --output target/typescript.build
target/release/syncsim build examples/postgres --output target/postgres.build
```

The two checkouts then ran this alternately, 4280301c first, three times each and without a warm-up run:

```sh
read_busy_ticks() { awk '/^cpu /{print $2+$3+$4+$7+$8}' /proc/stat; }
measure_campaign() {
  local start_ticks=$(read_busy_ticks)
  time target/release/syncsim run --engine "$1" --scenario "$2" --first-seed 9000 --seed-count "$3" --jobs 8 \
    --max-shrink-count 1 --timeout 240s --json --output-directory "$(mktemp -d)/output"
  echo "$((($(read_busy_ticks) - start_ticks) / 100)) CPU seconds"
}
measure_campaign reference release 512
measure_campaign target/typescript.build quick 320
measure_campaign target/postgres.build quick 96
```

The CPU time is from `/proc/stat` because `time` misses most of it: it reported 4 to 24 s for these campaigns in the earlier measurement.

## Limits

- The release's figures include the warm-up of its Node processes. A longer campaign amortizes that, so its factor can be higher.
- An earlier single run gave a factor of 2.3 for the template. It compared a development build with a release, at a load above 100.
- The adapters, the template on `release`, shrinking, the gate and the store were not measured.
