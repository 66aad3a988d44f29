# The last measurements against 2cd748d4

[Performance](../docs/performance.md) has the figures of 403874a5. This entry has their comparison with release 2cd748d4, and the figures that they replaced.

## JavaScript

`scripts/benchmark-typescript` ran three alternating runs with default settings, so without shared code, with `--first-seed 19000 --cpu-timeout 25` and the presets of 2cd748d4.
The cells are CPU seconds of 2cd748d4, the gain of the medians, and the mean peak MiB of both versions.

| Stack | `quick` | Gain | MiB | `release` | Gain | MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Template | 0.44 (0.42-0.44) | 1.28 | 69, 74 | 7.8 (7.5-7.8) | 1.17 | 222, 223 |
| Yjs | 0.58 (0.52-0.59) | 1.21 | 71, 77 | 18.7 (16.9-19.2) | 1.20 | 219, 217 |
| Hocuspocus | 3.2 (3.0-3.6) | 1.04 | 112, 111 | 25.5 (24.3-26.8) | 0.97 | 337, 346 |
| RxDB | 3.2 (3.0-3.8) | 1.02 | 160, 155 | 25.0 (24.3-25.9) | 1.01 | 404, 422 |
| automerge-repo | 3.8 (3.6-4.3) | 0.98 | 160, 171 | 16.1 (14.9-17.0) | 1.05 | 262, 258 |
| TinyBase | 1.32 (1.29-1.33) | 1.02 | 97, 99 | 23.8 (22.6-24.3) | 1.09 | 282, 287 |
| Evolu | 5.3 (5.2-6.2) | 1.22 | 182, 198 | 25.7 (25.0-26.2) | 1.30 | 343, 363 |
| PouchDB | 8.0 (7.5-9.0) | 1.00 | 186, 185 | 25.4 (25.0-27.4) | 0.97 | 403, 405 |

**The geometric mean is 1.09 on both presets, against targets of 1.3 and 1.5.** The first pair of runs alone gave 1.04 and 1.06. Only the template and Evolu, and Yjs on `quick`, have ranges that do not overlap.
22 of the 32 `release` seeds are prefixes, so this says little about the largest seeds. [Shared code](shared-code.md), which is off by default, was measured separately.

The trace hashes were equal for seven stacks. PouchDB's differed for the `quick` seeds 19001 and 19007 and the `release` seed 19001. Its server runs in the process host, where a rebuilt engine
now gets [thread pauses](thread-pauses.md), but that cause was not confirmed.

## Native engines and commands

2cd748d4 did not run beside these. Their costs are 1.1 to 1.6 times those below, which are from other seeds, another VM and 8 busy cores instead of 32, so they do not show whether the code became slower.
A gated `run` of 32 failing seeds of full_scale.toml was stopped after 20 s in both runs; the first had judged no failure by then. Without the gate, such a campaign takes 4 s. The cause was not investigated.

## Superseded figures

These sections were in the page of performance. The relay workload, the growth with edits, `throughput`, `failover`, `fairness`, `night` and `fleet-loss` were not measured again.

The machines are AMD EPYC VMs whose hosts have other tenants, so the same code can be 1.5 times slower on one than on another. Unless stated otherwise, a
figure is the median and range of three runs on 8 busy cores. *Old* is the release 823fabe. It ran alternately with 4280301c, on the same engine code and with its presets.

The goals and the columns *Now* are from the release 4280301c. [Measured against it](cost-of-correctness-fixes.md), the reference engine on `release` is within the variation between runs,
and the TypeScript template is slower. examples/postgres takes 1.2 times the CPU time on `quick`: 154 s (141-169) against 128 s (122-139) for 96 seeds. In an earlier measurement its ranges overlapped.

| Goal | Result |
| --- | --- |
| A quarter of the old CPU time for real stacks on `release`, and half for each | **Missed**: a gain of 1.5 as the geometric mean. Only the TypeScript template takes less than half. |
| A fifth on `quick` | **Missed**: a gain of 2.0 |
| 1.5 times the engine's own work | 1.4 to 1.5 for five of ten stacks; **missed** by the others, with 1.6 to 3.8 |
| Two versions of a Rust engine within 3 times one | 2.4 on `release`; **missed** on `quick`: 3.5 |
| One edit on PostgreSQL with a 100 ms timer in 0.3 s | **Missed**: 0.89 s |
| Half the old CPU time for the reference engine | **Missed**: it is unchanged |
| 50,000 seeds of 200 clients in 10 minutes on 32 cores | **Missed**: 21 to 44 minutes (calculated) |
| Ten times the edits for at most 15 times the cost | 10 to 14 times; **missed** [beyond 100,000 edits, and by a driver without `read_item`](#growth) |
| 20 times madsim's event rate | **Missed**: 18.8 times |

### What a campaign costs

The mean CPU seconds of one execution of the seeds 9000 to 9031, and the calculated core-hours of 50,000 seeds, each executed twice, without shrinking. `release` is one run for the JavaScript stacks.
A seed that reached the limit counts with that time, so a mean with such seeds is a lower bound: the largest seeds of a published stack take 10 to over 40 minutes. An execution
ends at its first violation, and most of RxDB's and TinyBase's have one. The rows from Yjs to PouchDB are from 4280301c, whose executions were forks of a warm Node, and [cheaper than today's](cost-of-correctness-fixes.md).
The template's two rows are from different seeds and methods, and are not comparable.

| Stack | `quick` seconds | Core-hours | `release` seconds | Seeds at the limit | Core-hours |
| --- | --- | --- | --- | --- | --- |
| The TypeScript template, [320 seeds](#typescript-engines) | 0.37 | 10 | Not measured | | |
| The same at 4280301c, 32 seeds | 0.11 | 3 | 3.3 | 0 | 93 |
| Yjs | 0.13 | 4 | 19 | 2 at 90 s | Over 530 |
| Hocuspocus | 1.4 | 40 | 45 | 7 at 90 s | Over 1,200 |
| RxDB | 1.4 | 38 | 49 | 8 at 90 s | Over 1,300 |
| automerge-repo | 2.9 | 79 | 113 | 6 of 16 at 200 s | Over 3,100 |
| TinyBase | 0.43 | 12 | 37 | 7 at 90 s | Over 1,000 |
| Evolu | 3.2 | 90 | 157 | 9 of 16 at 200 s | Over 4,300 |
| PouchDB | 7.1 | Over 190 | 136 | 7 of 16 at 200 s | Over 3,700 |
| The process template of 823fabe | 0.13 | 4 | 12 | 4 at 40 s | Over 330 |
| examples/postgres | 0.67 | 19 | 12 | 3 at 40 s | Over 330 |
| TaskChampion | 4.3 | 120 | Not measured | | |

`syncsim check` estimates this for your own engine.

### TypeScript engines

Each execution is [a fork of a Node that has run no engine code](../docs/reference/determinism.md#node-processes). On `quick` that is **1.17 times** cheaper than release 2cd748d4, which started a new Node,
as the geometric mean of these stacks. Both builds executed each seed in turn, with equal trace hashes, on a machine with a load of about 150 on 32 cores. Each of three runs had 6 other seeds,
or 18 for the first two stacks. `scripts/benchmark-typescript`, whose commands are below, makes the same comparison.

| Stack | Gain on `quick` | Peak MiB: 2cd748d4; now | Gain on a plan of one edit, one run |
| --- | --- | --- | --- |
| The TypeScript template | 1.31 (1.30-1.33) | 68; 75 | 2.0 |
| Yjs | 1.24 (1.22-1.28) | 70; 77 | 2.1 |
| Hocuspocus | 1.09 (1.04-1.10) | 112; 121 | 1.2 |
| RxDB | 1.18 (1.11-1.19) | 167; 175 | 1.7 |
| automerge-repo | 1.08 (1.06-1.10) | 168; 179 | 1.3 |
| TinyBase | 1.12 (1.04-1.20) | 90; 98 | 2.1 |
| Evolu | 1.23 (1.14-1.23) | 188; 199 | 1.3 |

Each job slot also keeps one or two idle fork servers, which have about 45 MiB each with Yjs and take about 0.4 s to start. [The journal](javascript-starts.md) has the gain of each change. [The transport and WebAssembly](javascript-transport.md) have their own entry, with a profile.

The rest of this section is from 4280301c and has not been measured again. It gives the CPU seconds of one execution with Node 20.20, without that commit's warm-up.
The host was tuned on the first four stacks only.
RxDB has `error_events=described`, and automerge-repo `interval_millis=30000`. Yjs has the adapter of 823fabe, because today's does not run there. PouchDB's server runs in the
process host, and its runners had too few executions to warm up.

```sh
scripts/benchmark-typescript build OLD && scripts/benchmark-typescript build .
for run in 1 2 3; do for checkout in OLD .; do
    scripts/benchmark-typescript measure $checkout --presets OLD --scenarios release quick --cpu-timeout 15 --stacks STACK
done; done
scripts/benchmark-typescript report OLD .
```

Most `release` seeds take the old version longer than 15 s. Both versions end such a seed at the event that the old one reached in that time, so those columns mostly compare **prefixes**.

| Stack | `quick`: old | 4280301c | Gain | `release`: prefixes | Old | 4280301c | Gain | Floor | Outside the engine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The TypeScript template | 0.609 (0.569-0.756) | 0.111 (0.0917-0.113) | 5.5 | 7 of 32 | 9.53 (8.79-9.78) | 3 (2.51-3.42) | 3.2 | 0.8 | 74% |
| Yjs | 0.295 (0.268-0.303) | 0.133 (0.131-0.163) | 2.2 | 9 of 32 | 10.1 (9.9-10.9) | 7.32 (6.07-7.58) | 1.4 | 4.1 | 44% |
| Hocuspocus | 3.13 (3.08-3.65) | 1.44 (1.26-1.54) | 2.2 | 32 of 32 | 15.3 (15-16.6) | 8.41 (8.29-8.72) | 1.8 | 3.6 | 57% |
| RxDB | 2.99 (2.79-3.06) | 1.35 (1.26-1.51) | 2.2 | 30 of 32 | 15 (14.4-15.5) | 9.44 (8.7-9.92) | 1.6 | 4.4 | 53% |
| automerge-repo | 3.94 (3.58-4.17) | 2.86 (2.86-3.48) | 1.4 | 29 of 32 | 13.7 (13.3-17.2) | 11.5 (10.4-12.6) | 1.2 | 8.3 | 28% |
| TinyBase | 0.877 (0.736-1.11) | 0.431 (0.408-0.437) | 2.0 | 32 of 32 | 14.3 (12.6-15) | 7.56 (7.28-8.15) | 1.9 | 5.6 | 26% |
| Evolu | 4.66 (3.81-5.4) | 3.25 (2.74-3.35) | 1.4 | 29 of 29 | 16.5 (15-18.1) | 13.5 (12.8-14.1) | 1.2 | 8.4 | 38% |
| PouchDB | 8.27 (7.82-8.76) | 7.08 (5.71-7.46) | 1.2 | 32 of 32 | 15 (12.2-17.1) | 13.1 (13-13.8) | 1.1 | 8.5 | 35% |

The geometric mean of the gains is 2.8 on `quick` and 1.9 on `release` for the first four stacks, and 1.5 and 1.3 for the others. The template's executions
now have 15% and 9% fewer events. Four of PouchDB's `quick` seeds are prefixes too, and three of Evolu's `release` seeds are left out because a run of the old version timed out.

The floor is the bundle's own code, with its part of garbage collection and compilation. For every library it is above a fifth of the old time. The rest is the host,
Node's modules, the pipes and the simulator. The shares are from `perf record` of seeds 9000 to 9002, each for at most 15 s. The template's 32 `release` seeds peaked at 826 MiB.
The journal has the gain of each change, under [the process model](javascript-fork-server.md), [the messages](javascript-binary-messages.md) and
[the warm-up](javascript-warm-up.md). [Less idle time](idle-time.md) in the presets would gain up to 1.4 times, but finds several bugs less often.

### The process host

CPU seconds of one execution. `scripts/benchmark-process-host --help` has the commands; the `--cpu-timeout` was 40 s. The floor is the guests' own instructions in a profile, and most of the rest is
page faults and process switches. PostgreSQL's `release` seeds now have 16% more events.

| Engine and scenario | Old | Now | Gain | Floor | Outside the engine |
| --- | --- | --- | --- | --- | --- |
| Template, `quick` | 0.19 (0.18-0.19) | 0.13 (0.12-0.16) | 1.5 | 0.05 | 61% |
| Template, `release`, 4 prefixes | 13.4 (12.4-14.3) | 12.2 (11.1-14.3) | 1.1 | 8.3 | 32% |
| examples/postgres, `quick` | 1.30 (1.16-1.37) | 0.67 (0.63-0.69) | 1.9 | 0.23 | 66% |
| examples/postgres, `release`, 3 prefixes | 15.7 (15.7-17.3) | 11.9 (11.9-12.5) | 1.3 | 8.3 | 30% |
| The same with a 100 ms timer in both API instances, one client and one edit | 1.27 (1.26-1.27) | 0.89 (0.84-0.95) | 1.4 | 0.15 | 83% |
| TaskChampion, `quick` | 4.1 (3.4-4.6) | 4.3 (3.7-4.9) | 0.9 | 4.1 | 6% |

[The journal](guest-forks-and-starts.md) has the designs.

### The reference engine

CPU milliseconds of one execution, from the `execution_cpu_seconds` of this command:

```sh
syncsim run --scenario SCENARIO --seed-count COUNT --execution-count 1 --json
```

| Scenario | Seeds | Old | Now | Floor | Minutes for 50,000 seeds on 32 cores |
| --- | --- | --- | --- | --- | --- |
| `quick` | 6,000 | 2.4 (2.4-2.5) | 2.4 (2.3-2.6) | 0.2 | 0.1 |
| `release` | 200 | 118 (111-120) | 110 (100-116) | 5 | 6 |
| full_scale.toml | 40 | 360 (328-417) | 411 (405-438) | 70 | 21 |
| evaluation/commuters.toml | 40 | 697 (604-718) | 737 (722-796) | 17 | 38 |
| evaluation/documents.toml | 40 | 627 (478-658) | 550 (523-616) | 67 | 29 |
| evaluation/meeting.toml | 40 | 504 (497-565) | 491 (420-533) | 43 | 26 |
| evaluation/task_board.toml | 40 | 877 (859-909) | 836 (682-848) | 80 | 44 |
| evaluation/unstable_backend.toml | 40 | 528 (499-550) | 499 (498-499) | 45 | 26 |

The last two columns are calculated. The floor is the scenario's events at about 70 ns each, as in [the relay workload](#the-relay-workload), with no edit, storage
or oracle. The engine's own code is 13% to 29% of a profile, the checkers 17% to 22%, and the world and the event loop 15% to 25%. The rest is libraries, memory and the kernel, on behalf of
all three. [The journal](cost-of-an-execution.md) has the attempts.

### Two versions of a Rust engine

The same command with `--engine reference --previous-engine reference`, in CPU milliseconds. The floor is the linked engine, and the rest is the
[boundary](embedded-remote-engines.md). A previous version that was built with the old SDK keeps the old cost.

| Scenario | Seeds | Old | Now | Linked |
| --- | --- | --- | --- | --- |
| `quick` | 400 | 139 (135-143) | 9.4 (9.4-10.1) | 2.7 (2.7-2.9) |
| `release` | 32 | 3,740 (3,690-4,100) | 266 (239-273) | 110 (102-113) |

### Growth

CPU seconds of one execution, for 8 seeds with only `edit_count` changed:

| Scenario | Edits | Seconds | With ten times the edits | Ratio |
| --- | --- | --- | --- | --- |
| full_scale.toml | 5,000 | 0.40 (0.38-0.54) | 4.6 (4.4-5.9) | 11 |
| `release` | 5,000 | 0.090 (0.082-0.095) | 1.08 (1.05-1.10) | 12 |
| many_edits.toml | 10,000 | 0.15 (0.14-0.24) | 2.1 (2.1-2.9) | 14 |
| The same for 10 minutes on the TypeScript template, 2 seeds on a loaded VM | 1,000 | 0.64 (0.59-0.65) | 6.5 (5.5-7.3) | 10 |
| On the process template of 823fabe, which has no `read_item` | 1,000 | 1.1 (1.0-1.3) | 42 (42-53) | 37 |

Every edit reads its whole item, so the cost grows faster once [one item is very large](cost-of-large-plans.md), as with a million edits in one notebook. A driver without `read_item` reads
the whole notebook instead. Today's process template has that method, and had a ratio of 11 [when it was added](process-host-speed.md).

### The relay workload

200 clients send 5,000 edits through a backend that does nothing else: 1,005,000 deliveries, with the trace hash on, on an idle VM.

```sh
cd tools/peer-benchmark && cargo run --release
```

| Simulator | CPU nanoseconds a delivery | Relative to syncsim |
| --- | --- | --- |
| syncsim | 72 (70-114) | 1 |
| madsim 0.2.34 | 1,360 (1,179-1,487) | 18.8 |
| turmoil 0.7.2, one run of 10 virtual seconds instead of 3 days | 26,800 | 370 |

### Commands

Wall seconds on the reference engine. `run` includes the farm's start and stop, and both executions of each seed.

| Command | Input | Seconds |
| --- | --- | --- |
| `run` | 100 seeds of small.toml | 1.4 (1.4-1.6); old 1.2 (1.1-1.4) |
| | 10,000 seeds of small.toml | 4.4 (4.3-4.8); old 4.3 (4.0-4.3) |
| | 64 seeds of full_scale.toml | 9.4 (8.1-9.9); old 8.8 (7.8-8.9) |
| `replay` | A shrunk plan of full_scale.toml | 0.12 (0.11-0.14) |
| | Its original plan | 0.40 (0.40-0.51) |
| `shrink` | That failure | 0.50 (0.47-0.50) |
| `trace` | Its original plan | 3.0 (2.7-3.6) |

### Store

`target/release/syncsim-farm-load` starts real store processes and synthetic workers on one machine, and checks every verdict. These figures are from a 32-core VM
that also ran an audit, with 3 store nodes and 1,000 workers unless stated.

| Subcommand | Measure | Result | Target |
| --- | --- | --- | --- |
| `throughput --duration 10s` | Durable results a second, with 220,000 offered | 218,000 | 200,000 |
| | Commit p99; during a 256 MiB upload | 40-46 ms; 35-65 ms | 100 ms |
| `failover --store-count 5 --round-count 3` | Saving resumes after the leader is killed; frozen | 1.3 s; 1.6 s | 3 s |
| | After all nodes are killed and started | 0.5 s | 10 s |
| `fairness --execution-time 50ms`, one run | Beside three large campaigns, the p95 of the first verdict of 46 small ones; of their end | 2.0 s; 7.2 s | |
| | Refused campaigns | 1,900 of one team's 2,000 | |

These cases ran at the same time on a quiet machine of 32 cores, three times. None had an election. Executions take 0.3 s in the first three.

| Subcommand | Measure | Result | Target |
| --- | --- | --- | --- |
| `backlog` | 50 nights that start together: results a second of 3,333; commit p99 | 3,309-3,329; 19-29 ms | 95%; 100 ms |
| `backlog --campaign-count 100` | The same with 5,000 campaigns | 3,271-3,279; 19-24 ms, and 69-109 ms in the first 3 s | 95%; 100 ms |
| `gates` | 50 task queues whose builds take 15 s: tasks a second of 667; p99 | 653-665; 4-5 ms | 95%; 100 ms |
| `night --time-scale 50` | 50,000 seeds with the durations of Yjs under preemption, over their CPU time a core | 1.03-1.06 | 1.1, plus the longest seed |
| | Estimates of the time left within a factor of 2, after the first tenth | 94-98% | All |
| `night --worker-count 180 --seed-count 1000 --execution-time 2s --no-preemption` | Alone; with `--slow-worker-count 20` | 24.1 s; 24.1 s | No slower |
| `fleet-loss --execution-time 3s` | Failed attempts after ten losses of the whole fleet; the time until the end | 0; 3.0 s | 0 |

`pull-requests --time-scale 5 --duration 12m` runs 2,000 workers and 50 nights. With `--random-seed` 1 to 3, on a machine with a load average of about 100, pull requests took 134 to 223 s at p95, against a target
of 300 s. In a burst during which the leader died they took 160 to 166 s. One of three other runs under that load **missed** both targets, with 347 and 367 s. [The journal](pull-request-latency.md) has each run.

### A fleet of 994 machines

At commit 06c5ca8, 994 single-core workers and five store nodes gave 50,000 seeds of full_scale.toml their verdicts in 31.9 s (31.6-32.2), with 93% of their time in executions. With 50 workers
killed, 20 paused and the leader's power cut, it took 34.8 s, with an identical `verdicts.jsonl`. An execution took 294 ms then, so today's would make it about 45 s (calculated).

### 100 million verdicts

With `syncsim-farm-load retention` in the first release, the state file had 6.1 GiB and a node needed up to 1.2 GiB of memory. Under 200,000 results a second, an empty node caught up in 71 to 109 s. A killed one
recovered in 27 to 46 s, against a goal of 30 s, because a start [verifies the whole file](store-throughput.md).

### Campaigns with failures

These are from development versions of the previous release, before commit fcb74147.

| Campaign | Result | Target |
| --- | --- | --- |
| 300 `release` seeds of `bug=recreated_item_stays_deleted`, 119 failures | Shrinking makes it 1.2 times as long. | 1.5 |
| 4,000 `quick` seeds of `bug=snapshot_omits_gap`, 823 failures | 6.6 times | **Missed**: 5 |
| `scripts/benchmark-shrink` on 32 cores, one failure of TinyBase; of RxDB | 7.5 s (5.4-10.2); 13.9 s (12.2-14.3) | 10 s, **missed** by RxDB |
| `scripts/benchmark-night` on 32 cores, 400 `quick` seeds of TinyBase, 67 failures, one run | Verdicts after 30 s and shrinks after 98 s. The gate's last seed was pending after 170 s. | **Missed**: twice the verdicts |
| 2,000 `release` seeds of examples/postgres on 200 cores, no failure, one run | 546 s, or 1.37 times the CPU time a core | **Missed**: 1.1 |
