# The JavaScript host's messages and optimized code

## Problem

With [forks of a warm Node](javascript-fork-server.md), `release` cost 1.6 times less than on 823fabe, and the goal was 4. A profile gave 30% to the
transport, and showed that the host ran almost only as baseline code.

## Method

The machine had a load of 50 to 175 on 32 cores, and no instruction counter. All variants of a row shared one core, and each was stopped after a
quarter of a second for the next. Equal variants then differ by up to 8%. Only the template, Yjs, Hocuspocus and RxDB were used, with seeds 0 to 23.
Every change keeps the trace hashes.

**The 30% was partly an artifact.** `perf record --pid` starts and cancels a timer at each process switch, which doubled the time of Hocuspocus. With
`perf record --cpu`, the transport was 23% of it: 11 points in the kernel, and 12 in JSON, base64 and Node's wrappers.

## What each change gains by itself

Ratios are CPU time after over before, from one run of 1 to 16 seeds. Each row was measured on top of those above it, and most single figures are within the noise.

| Change | Template: `quick`; `release` | Yjs: `quick`; `release` | Hocuspocus: `quick` |
| --- | --- | --- | --- |
| Binary messages, and stored text kept as a string | 0.97; 0.90 | 0.95; 0.97 | 0.88 |
| Pooled buffers without an intermediate copy, Node's base64 before the polyfill, and one `require` for each lazy module | 0.92; 0.96 | 0.99; 0.99 | 1.01 |
| The host optimized during the warm-up | 0.85; 1.00 | 0.94; 0.97 | 0.92 |
| All three, in a later run | 0.88 | 0.94 | 0.78 |

In that run, RxDB's `quick` had 0.94 and Hocuspocus's `release` 0.84. A warm-up costs up to 1.1 s more.

## Design

**Only the frequent messages, and those with bytes, have a binary record.** The others are JSON inside a record, so a new declared call needs no
encoder. A build contains its runner and its host, so the encoding has no version, and other languages keep JSON lines.

**An effect is encoded when it is emitted,** into the one buffer that is sent. Its payload needs no copy, and consecutive writes to a stream extend the last record.

**The warm-up optimizes at once and without inlining; a fork needs 40 ticks.** The earlier attempt had raised only the interrupt budget after the warm-up.
But functions keep their ticks, and V8 optimizes a small function at its first one, so TurboFan took up to 22% of each fork. Hocuspocus's warm-up now optimizes 278
functions. The collection before the fork discards the code of 50, and one fork that of 24 more. [A replay](javascript-warm-up.md) has since replaced this.

## Tried and dropped

| Option | Result |
| --- | --- |
| Other ways to wait, in microseconds for a round trip of two C programs | `poll` and pipes, as now: 7.8. A blocking read, which would need a signal for supervision: 6.6. A futex with a timeout: 7.1. A socket with a timeout: 9.0. `sched_yield`, which gives a busy core away: 5.1. An event costs 50 to 800. |
| A warm-up of 160 edits on 5 clients; of 300 on 8 | 0.91 to 1.06; 0.92 to 0.99, at 2 to 8 times the warm-up's cost |
| A warm-up budget of 2,000 or 500, without resetting ticks | 0.91 to 1.07 |
| Keeping the warm-up's nodes alive, or megamorphic caches in it | The same share of optimized code |
| 15 to 400 ticks of 50,000 in a fork | No trend |
| `--no-memory-reducer` | A full collection of 10% left the template's profile, but page faults and scavenges replaced it: 0.86 to 1.08. Commit 49777d38 has it. |
| Copying the heap's huge pages at the start of a fork, instead of on each write | 0.90 to 1.04 |
| Node's code in huge pages | 0.99 to 1.06 |
| Eager compilation, later feedback allocation, `--minor-mc`, no pretenuring or incremental marking, semi-spaces of 2 to 48 MiB, glibc's `malloc` tunables | 0.88 to 1.12, and none better on every stack |
| One captured frame for a timer's name instead of four | 3.4 instead of 3.9 microseconds |

Not built: a simulator inside the Node process, which would save the kernel's 5 to 15% and lose the runner's supervision.

## Why the goal is still missed

Against 823fabe, the tuned stacks now gain 2.1 on `quick`, where it was 1.9, and 1.7 on `release`. The others stay at 1.4 on `quick`, and gain 1.3 on `release`: their time is mostly their own code.
The benchmark had dropped each seed over its timeout, which left 3 of Hocuspocus's 32. It now compares their prefixes, so the earlier 1.6 is not comparable. Whole seeds
showed that the earlier lower bounds for 50,000 seeds of the libraries were two to three times too low. Those seeds ran with `--no-memory-reducer` and, except PouchDB's, without confinement.

The profile is flat. Apart from the pipes, no function of the host has 3%, and the first 15 to 22 s of eight expensive `release` seeds showed nothing superlinear in it. Nor did
profiles of 62 to 110 s of one seed each of Yjs, Hocuspocus and RxDB. Node's `TextDecoder` has up to 11%. One seed of
Hocuspocus spends 30% in the provider's own `addToQueue`, which decodes its whole offline queue for each message. The largest entries are V8's built-ins for baseline
code, such as `LoadIC` with 5 to 15%. Each context has its own feedback, hidden classes and optimized code, and only a shared evaluation would change that.

## Wrong guesses

- Optimized host code was expected to halve the host's third of the time. Optimizing more of it changed nothing, so cache misses probably dominate.
- We suspected that a polyfill had invalidated one of V8's protectors, which hold for all contexts. The nine that we could query were intact.
