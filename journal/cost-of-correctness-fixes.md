# The cost of the correctness fixes

The fixes between the release 4280301c and commit 6bf7b0e5 were measured together, with one campaign for each of three engines.

**Result.** The TypeScript template takes 1.7 times the CPU time and 1.5 times the wall time, as ratios of the medians. The likely cause is that
[each execution starts a new Node process](bug-known-warm-node-keeps-state.md); no fix was measured alone. The ranges of the reference engine and of
examples/postgres overlap those of the release, so these runs show no change. One commit's runs differ by up to 1.4 times, which would hide a small one.

## Every run

Seconds, in the order of the runs. *CPU* is the whole machine's, and *executions* is the summary's `execution_cpu_seconds`. Every seed passed in every run.

| Campaign | Commit | Wall | Median | CPU | Median | Executions | Median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The reference engine, 512 `release` seeds | 4280301c | 17.7, 20.9, 19.0 | 19.0 | 147, 167, 156 | 156 | 135, 155, 145 | 145 |
| | 6bf7b0e5 | 14.1, 19.0, 17.4 | 17.4 | 116, 157, 143 | 143 | 107, 145, 132 | 132 |
| The TypeScript template, 320 `quick` seeds | 4280301c | 16.2, 19.3, 18.7 | 18.7 | 123, 150, 146 | 146 | 109, 133, 130 | 130 |
| | 6bf7b0e5 | 25.1, 32.2, 28.8 | 28.8 | 211, 270, 240 | 240 | 191, 244, 217 | 217 |
| examples/postgres, 96 `quick` seeds | 4280301c | 16.4, 22.5, 22.6 | 22.5 | 124, 173, 173 | 173 | 118, 164, 164 | 164 |
| | 6bf7b0e5 | 20.6, 23.1, 20.0 | 20.6 | 158, 179, 152 | 152 | 150, 170, 144 | 150 |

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
    --max-shrink-count 1 --timeout 65s --json --output-directory "$(mktemp -d)/output"
  echo "$((($(read_busy_ticks) - start_ticks) / 100)) CPU seconds"
}
measure_campaign reference release 512
measure_campaign target/typescript.build quick 320
measure_campaign target/postgres.build quick 96
```

The CPU time is from `/proc/stat` because `time` misses most of it: it reported 4 to 24 s for these campaigns.

## Limits

- The release's figures include the warm-up of its Node processes. A longer campaign amortizes that, so its factor can be higher.
- An earlier single run gave a factor of 2.3 for the template. It compared a development build with a release, at a load above 100.
- The adapters, the template on `release`, shrinking, the gate and the store were not measured.
