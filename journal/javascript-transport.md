# The transport between the runner and Node, and WebAssembly in a fork

## Problem

The goal was 1.5 times less CPU time than 2cd748d4 on `release`, and 1.3 times on `quick`. An earlier profile gave 14% to 25% to Node's write to the runner's pipe, so the transport looked like the largest remaining cost.

## Method

The machine had a load of 70 to 150 on 32 cores. Profiles come from `perf record --cpu N -g` and `--perf-basic-prof`, with a temporary build that did not confine the runner, because V8 must write its symbol map.
For a comparison, all variants ran confined and at the same time on one core, with the same seeds. Equal variants then mostly differ by 1% or 2%, but by 4% to 10% in two runs of TinyBase and Yjs. Variants that ran in turn differed by up to 30%.
Each figure outside "Result" is from one run, as CPU time before over after. `release` means a prefix of one seed. Every variant kept the trace hashes.

## Where the time went

Percent of the samples, in separate contexts. A sample belongs to its innermost JavaScript frame.

| | `release`: template, Yjs, Hocuspocus, TinyBase | `quick`: those and RxDB |
| --- | --- | --- |
| The engine | 32 | 18 |
| The host, its IndexedDB and Node's modules | 37 | 43 |
| Collection and compilation | 9 | 10 |
| The runner in user mode | 7 | 6 |
| The runner in the kernel, and Node's reads and writes | 7 | 8 |
| Node's other time in the kernel, which includes being preempted | 4 | 7 |
| The guard's scans | 3 | 5 |
| Unattributed | 2 | 3 |

So the pipes had about 9%. Two larger costs appeared only in the stacks with WebAssembly, which no earlier change was tuned on.

## What each change gains by itself

| Change | Gain |
| --- | --- |
| Mailboxes in shared memory, and native reads and writes instead of `readSync` and `writeSync` | `quick` 1.03 and `release` 1.02, on a contended core |
| V8 counts an eighth of a large memory's initial size | Evolu: `release` 1.40, and `quick` 1.22, both with the next row. Full collections had been 30% and 8% of its samples. |
| The fork server compiles the build's wasm, and loads `perf_hooks` | `quick`: automerge-repo 1.04, for 11 MiB, and Yjs 1.02 |
| A fork optimizes wasm | automerge-repo 1.07 on 50,000 events |
| Semi-spaces of 8 MiB instead of 16 | `quick` 1.00 and `release` 0.99. It saves 4% to 8% of the memory, which the two rows above need. |

**Mailboxes.** A round trip of two C programs on one core took 6.3 µs with `poll` and pipes, 5.5 µs with a futex, and 2.8 µs with `sched_yield`. A yield can neither block nor time out, so the mailbox is only a shortcut. The receiver opens it,
yields at most twice, closes it with an atomic exchange, and then blocks on the pipe as before. A long handler, a crash, a hang, a message over 64 KiB and the later parts of a response therefore take the old path with the old supervision.

A yield also gives a busy third process of the same scheduling group a whole time slice. Beside one, a test program made 34,000 to 39,000 round trips in 3 s with pipes, and 1,050 with yields. So two delays of 0.5 ms within 16 messages
close the mailboxes for 128 times the delay, which gave 36,000 to 38,000. The runner's own session hides this effect where the kernel groups processes by session, but a container's control group does not.

**External memory.** V8 starts a full collection after each 64 MiB of new buffers. SQLite's memory starts with 16 MiB, of which it touches little, so every fourth start of a client collected the whole heap. The host now subtracts most of that initial size.
Growth still counts in full. A rule by resident memory would fit more engines, but collections would then depend on the machine. It applies only to Node 20.

**Optimized wasm.** Node 20 and 22 optimize wasm in a background task, and a fork has no thread. So since the fork server, no wasm had been optimized, and budgets of 2 million to 1 billion made no difference. This probably explains the seed of automerge-repo that
[was slower than in 2cd748d4](shared-code.md). The addon now queues those tasks, and the host runs them between two requests, which keeps the depth of a stack overflow repeatable. It waits for request 16,384: without that, Evolu's `quick` had 0.88.

## Result

All changes together, against 6c178437, as the median and range of three runs. Each run had other seeds from 31100 on, none of them used for tuning: 4 to 16 of `quick`, and 2 prefixes of `release` with shared code.
All 210 had equal trace hashes. The core was contended, so the mailboxes were probably closed for much of the time; their gain on an idle core was not measured by itself.

| Stack | `quick` | `release` | Peak memory on `quick`, after over before |
| --- | --- | --- | --- |
| The template | 1.04 (1.02-1.04) | 1.00 (1.00-1.03) | 0.98 |
| Yjs | 1.04 (0.99-1.04) | 1.01 (1.01-1.04) | 0.98 |
| Hocuspocus | 1.03 (1.02-1.03) | 1.00 (0.99-1.00) | 0.91 |
| RxDB | 1.01 (1.00-1.02) | 0.99 (0.99-1.01) | 0.92 |
| automerge-repo | 1.01 (1.01-1.02) | 0.99 (0.99-1.00) | 0.99 |
| TinyBase | 1.02 (1.01-1.03) | 0.98 (0.97-1.01) | 0.96 |
| Evolu | 1.10 (1.07-1.17) | 1.73 (1.24-1.81) | 1.04 |
| **Geometric mean** | **1.04** (1.02-1.04) | **1.09** (1.03-1.09) | |

So the goal is missed, and nearly all of the gain on `release` is Evolu's. The prefixes of automerge-repo had 8,000 events, which is too few for optimized wasm to matter.

## Tried and dropped

| Option | Gain |
| --- | --- |
| A wasm budget of 200, 20 or 2 million from the first request | 1.00 to 0.95 on 14,000 events of automerge-repo, and 0.96 to 0.90 on 2,500 of Evolu. On 50,000 and 9,000 events, the first two had 1.10 and 0.99. |
| `quick`: an interrupt budget of 700,000; of 250,000 with a sixth of the inlining; of 20 million | 0.97; 0.97; 1.00 except for TinyBase's noise |
| Shared code: a budget of 400,000; no inlining; a sixth of it; the simpler register allocator | 0.96; 0.96; 1.00; 1.00 |
| Shared code: no incremental marking and no flushing of bytecode | 1.00 |
| `quick`: earlier or later allocation of feedback; larger batches of baseline code; compiling all of Node's modules before the fork | Equal to the control |
| glibc's `malloc` with larger caches; also in huge pages | 1.01; 1.01, for 5 to 8 MiB |

Not built:

- **The simulator in Node's process.** After the mailboxes, the switches have 2% to 5% of the samples, and the runner would lose its supervision.
- **Batches of requests.** A handler's effects can schedule the next event, so the runner knows no later request in advance, except among the harness's reads. Most of their time is the engine's own methods.
- **A warm-up of the host before the fork.** With V8's default budget, the host's time fell by 5 to 7 points of a profile, and compiling took 10 to 15. A warm-up would keep that gain, but needs an engine of our own for each API, and lengthens the start of each server.

## What stands in the way

The profile is flat. In the mean of four stacks on `release`, `LoadIC` has 11% of the samples, the guard's scan 3%, and no other function more. The largest functions of the host are the template's own JSON, and after that none has 1%. With shared code, TurboFan has
8% to 28% of a prefix, but each cheaper setting lost as much in slower code.

A run of four `quick` seeds is still slower than in 2cd748d4. Node had 76% of its samples, in over 20 processes of about 0.3 s, nearly all of them fork servers; the command and the farm had 13%. So the starts of the servers cost more than copying Node does.
Avoiding them needs a first execution that is no fork, with the same depth of a stack overflow.

## Wrong guesses

- The transport was expected to give 1.15 times. A profile of one process by its ID [inflates its switches](javascript-binary-messages.md), which may explain the earlier share.
- The comparison was meant to stop each variant for the next one's turn. A confined runner has its own session, so the signals missed it, and all variants ran at once. That proved the more precise method, but a contended core can close the mailboxes.
- We first enabled the optimization of wasm with a fifth of the budget, on the evidence of `release` alone. `quick` then lost 14% on Evolu, and nearly as much with the old budget.
