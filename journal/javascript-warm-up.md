# What a fork of Node inherits

The forks of a warm Node were later removed, because they [kept an engine's state](bug-known-warm-node-keeps-state.md).

## Problem

After [binary messages](javascript-binary-messages.md), the tuned stacks were 1.7 to 2.1 times as fast as on 823fabe, and the goal was 4 to 5. The warm-up
was meant to give each fork optimized host code. But `--no-opt` made `release` only 8% slower on three of four stacks, and a profile of the template had
six times as much time in the host's baseline code as in its optimized code.

## Method

The machine had a load of 90 to 160 on 32 cores. All variants of a row had one runner each on one core, executed the same seed, and took turns of 40 ms
through `SIGSTOP`. Equal variants then mostly differ by 2 to 5%, and once by 14%. Running whole seeds in turn differed by up to 50%.

`quick` means seeds 0 to 23 of the template and Yjs, 0 to 3 of Hocuspocus and 0 to 2 of RxDB; some rows have 12 or 16 seeds of the first two. `release` means
the first 10,000 to 40,000 events of one to three seeds. Each figure is from one run.

Profiles come from `perf record --cpu N -g` and `--perf-basic-prof`. A confined engine writes no file, so a preloaded library kept V8's symbol map in a
`memfd`, with a mark at each fork, because forks reuse addresses. A sample belongs to its innermost JavaScript frame.

## What each change gains by itself

Ratios are CPU time after over before.

| Change | Template | Yjs | Hocuspocus | RxDB |
| --- | --- | --- | --- | --- |
| `quick`: no major collection below 256 MiB (now 192), no memory reducer, and no scavenges in tasks (not kept) | 0.98 | 0.99 | 0.94 | 0.92 |
| `quick`: a longer warm-up that is replayed, with its nodes kept alive | 0.91 | 0.98 | 0.83 | |
| `quick`: a fork copies the heap at its start, after a warm-up with a small young generation | 0.89 | 0.95 | | |
| `release`: a fork optimizes three times as early, with a sixth of the inlining budget | | 0.91 | | |
| All of these, with no optimization in a fork's first 0.7 s and a loop for short ASCII fields: `quick`; `release` | 0.84; 0.80 | 0.84; 0.84 | 0.78; 0.83 | 0.76; 0.83 |
| `release`: fast paths in fake-indexeddb for keys, transactions and events | | | 0.97 | 0.97 |
| `quick`: the major collection before the replay, instead of after it | 0.82 | 0.93 | 0.87 | 0.91 |
| Node 22, the replay and its thresholds instead of V8's defaults: `quick`; `release` | 0.56; 0.78 | 0.72; 0.85 | 0.69; 0.73 | 0.89; 0.89 |
| The same for Node 24 | 0.61; 0.86 | 0.71; 0.78 | 0.72; 0.73 | 0.63; 0.74 |

## Design

**The host replays the warm-up.** V8's thresholds hold for all functions, so the earlier warm-up spent most of its compilation on the engine, whose optimized code
no fork can use, and optimized the host before its feedback was complete. Now the first pass optimizes nothing, and has a small interrupt budget. The host
records its messages, and then replays them with a large budget. Only the functions that existed before still have a small rest, so only they are optimized.
An output that differs from the recorded one ends the process: such an engine would fail the runner's own comparison too.

**No major collection follows the replay.** Optimized code refers weakly to hidden classes. Without a live `Response`, `Event` or stream, the collection before the
fork discarded the code of 39 of the template's hottest functions and of over 100 of Hocuspocus's, despite `--retain-maps-for-n-gc`. The replay's dead nodes
now stay in the heap, which costs 3 to 38 MiB until a fork's first major collection.

**A fork copies the heap at once.** Copy-on-write faults were 9.6% of `quick` on the template and Yjs, and are 2% now. The earlier attempt had shown no gain
within its noise. This one keeps the young generation small until the fork, and moves each copied range into position with `mremap`.

**A heap above 512 MiB returns to the earlier thresholds,** because Hocuspocus's largest seeds are near the memory limit. That was not enough. Its seed 599,
together with the runner, peaked at 3,326 MiB in two runs before, and at 3,405 and 3,426 after. Optimized code was only 4 MiB of it, and we did not find the cause.
The least growth between two major collections is now 64 MiB instead of 128, and the peak 3,311 MiB in one run. That seed gains no time: 792 s, against 762 and 814.

## Result

The ratios compare commits fcb74147 and f54e5a99 in one run of new seeds from 9000 on: 16 of the template, 12 of Yjs and 4 of the others. They include nine new
binary records, which were not measured alone, and that day's changes to the simulator. They are worse than the product of the rows above.
No setting was chosen on the last four stacks, but we had profiled three of them.

| Stack | `quick`, after over before | Warm-up in seconds, before; after | Floor on `release` | Outside the engine |
| --- | --- | --- | --- | --- |
| The template | 0.67 | 0.5; 1.0 | 26% | 74% |
| Yjs | 0.82 | 0.7; 1.2 | 56% | 44% |
| Hocuspocus | 0.76 | 1.5; 2.6 | 43% | 57% |
| RxDB | 0.80 | 3.3; 6.3 | 47% | 53% |
| automerge-repo | 0.89 | 5.5; 9.1 | 72% | 28% |
| TinyBase | Not measured | | 74% | 26% |
| Evolu | 0.88 | 6.2; 11.3 | 62% | 38% |
| PouchDB | Not measured | | 65% | 35% |

The floor is the bundle's own code with its proportion of collection and compilation, and for PouchDB its server's user time too. The shares are from seeds 9000 to 9002,
each for at most 15 s. Only automerge-repo and TinyBase are within 1.5 times their floor. No file of the host had more than 4% of a profile on `release`.

## Tried and dropped

| Option | Result |
| --- | --- |
| No replay, but a warm-up of 200 edits; of 800 | `quick`: the template 1.01; 1.01, Yjs 1.21; 1.08, Hocuspocus 0.83; 0.82, RxDB 0.84; 0.84. RxDB's warm-up took 13 and 26 s. |
| Two to four replays | No better than one |
| A replay without inlining | 0.96 to 1.03 |
| Semi-spaces of 16 to 64 MiB from the start; of up to 48 MiB | 0.94 to 1.07; 0.99 to 1.02, for up to 115 MiB more. Zeroing their pages was 8 to 10% of a short execution. |
| Growth factors of 2 to 32 for the young generation | Equal up to 8, and 1.05 to 1.11 at 32 |
| Interrupt budgets of 30,000 and 300,000 in a fork, against 100,000 | 1.00 to 1.06; 1.01 |
| TurboFan without escape analysis, load elimination and loop passes | Yjs 1.09 against the same thresholds with them |
| `--no-sparkplug`; `--no-short-builtin-calls` | Yjs 1.24; 1.02 |
| `--no-incremental-marking`; `--no-allocation-site-pretenuring` | 0.97 to 1.01; 0.98 to 1.00 |
| Earlier feedback allocation; later allocation with glibc's `malloc` tunables; compaction before the fork | 0.93 to 1.02; 1.00 to 1.04; 1.00 to 1.02 |
| Optimizing wasm in the warm-up, on automerge-repo and Evolu | 0.92 to 1.07, and a warm-up 2 s longer. Wasm is a small part of their time. |

**A simulator in Node's address space, or shared memory,** was not built. We measured its upper bound instead: a preloaded library fed a recorded seed to the host,
with no other process. Hocuspocus and RxDB were no faster than the noise of that run, so process switches have no large hidden cost in caches. The pipes and the runner's
kernel time are 6 to 19% of a profile, and half of that is the switch and the wake-up, which a futex also has.

## Wrong guesses

- We assumed that equal results imply equal messages. Logs are not in the trace hash, and Node formatted a logged `Event` with the real time, so TinyBase's replay
  differed and it got no forks. Events are now formatted with the virtual time. An engine whose logs differ for another reason still gets new processes.
- We expected wasm to run as baseline code for most of automerge-repo's time. Its JavaScript has about three times the share of its wasm.
- We suspected that the hypervisor's mitigations make indirect calls slow. One costs 1.8 ns. But a random access to 16 MiB costs 140 to 155 ns on this loaded machine,
  and each event touches the feedback and the hidden classes of another context.
- The global object has no interceptor, and the proxy on its prototype slows only the lookup of a missing name, from 19 to 232 ns.
