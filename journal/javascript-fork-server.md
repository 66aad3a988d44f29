# The process model of the JavaScript host

The forks of a warm Node were later removed, because they [kept an engine's state](bug-known-warm-node-keeps-state.md).

## Problem

A `quick` seed of Yjs has about 1,000 events and took 300 ms. In a profile, the engine's own code was 16% of that. Compiling Node's
internal modules, the host and the bundle was 25%, and most of the rest was host code that ran for the first time. In long executions
each task cost two turns of Node's event loop, three promises and an `AsyncResource`.

## Method

The machine had a load of 100 to 190 on 32 cores, and no instruction counter. Variants that ran side by side differed by 70% for no
reason but the core that each was pinned to. Pinning them to one core at once was precise, but their cache misses tripled every cost.
What worked was one runner for each variant, all on one core, executing the same seeds in turn. Equal variants then differ by about 7%.
Every change below keeps the trace hashes. docs/performance.md has the final figures, from a machine that ran nothing else.

## What each change gains by itself

Ratios are CPU time after over before.

| Change | Result |
| --- | --- |
| A synchronous task loop: `process._tickCallback()` after each task, and no `AsyncResource` before an engine loads `node:async_hooks` | Hocuspocus `quick` 0.83 in one run; nothing measurable on short executions |
| Forks of a warm process | Yjs and the template on `quick` about 0.55; automerge-repo 0.74 and Evolu 0.66, both with the next four rows |
| A full collection before the fork | Yjs 0.84, RxDB 0.84, Hocuspocus 0.75, the template 1.03. Each fork had copied the pages of the warm-up's garbage to sweep them. |
| Reads copied in one pass, stored values kept as base64, keys sorted only for a scan, four captured frames for a timer instead of nine, and a polyfill loaded by its call instead of by a feature test | Together, Yjs `quick` 0.85; within the noise on Hocuspocus |
| V8's heap in huge pages | 0.90 to 0.92 on `quick` and on `release`, for Yjs, the template and Hocuspocus. Page faults had been 19% of a fork. |
| 16 contexts created before the fork | A plan of one edit: Yjs 0.86, Hocuspocus 0.94 |

## Design

**The runner's fork server decides.** It already outlives tasks and charges them for CPU time. The warm process is started by an
ordinary task, so a hang or crash in the warm-up is handled like any other, and confinement needs no new right. It then leaves the task's
process group, and ends when its socket closes.

**The warm-up uses the engine, with a fixed plan.** A synthetic engine would leave the bundle, its wasm and the modules that it uses
uncompiled. Using the first seeds would be free, but a result could then depend on which seeds ran before it.

**The first two executions are cold,** so that a replay does not wait for a warm-up of 1 to 10 s. A result must therefore be the same with
and without one. The only state that survives is what an engine writes to objects of Node, which its nodes already share. The runner
executes the plan again in a fork and compares the results; an engine that fails this never gets forks. At first it repeated the lines in the
warm process itself, which needed a transcript, and would not have noticed a version of Node whose forks crash. State that only a
rarer path reads escapes that test, and would show as `nondeterminism` or as a failure that does not replay.

**Node cannot fork by itself,** so a small addon does it. Three things stood in the way. V8 marks its heap `MADV_DONTFORK`. A fork has no
worker thread, hence `--single-threaded`, which costs nothing because the process is pinned to one core; wasm is still optimized. And V8 posts
tasks even then, which blocks in glibc if the condition variable had several waiters, hence `--v8-pool-size=1`.

**The addon is compiled by a build script,** because stable Cargo cannot pass a shared library to another crate, and `cargo install`
would not install one.

## Tried and dropped

| Option | Result |
| --- | --- |
| The default `--interrupt-budget` in forks | `release`: Yjs 1.49, the template 1.15. Each context compiles its own copy of a hot function. 400,000 gave 1.04 and 1.09; 8 and 40 million were within the noise. |
| A low budget during the warm-up, so that forks inherit optimized host code | `quick`: 0.84 on the template, and 1.0 to 1.05 on the other three; the warm-up cost 15 to 35% more. |
| The same with a budget of 4,000, on 500 edits | The template 0.97, Yjs 1.01, Hocuspocus 1.11 |
| A warm-up of 120 edits, repeated twice | It took 13 s on RxDB, more than a shrink's candidates saved. It now has 40 edits. |
| Warming up after two executions beside the process host | PouchDB spent 14 s on it, nearly all in its server, which a fork does not speed up. Such builds wait for 32. |
| A semi-space of 1 to 4 MiB, or of at least 16 | 1.0 to 1.15; 1.0 |
| `--no-lazy-feedback-allocation`, `--baseline-batch-compilation-threshold=0` | `release`: 1.16 to 1.45 |
| Compacting before the fork; huge pages for `malloc` | 0.97; 0.96 to 1.0 |
| Reusing freed pages of the huge-page region | No faster than never reusing an address, and it had to ignore V8's `mprotect` calls. |

Not built:

- **Evaluating the bundle before the fork.** Module-level code reads the clock, draws random numbers or opens `localStorage` in most stacks.
- **One context for all nodes.** They would share built-ins, and the classes of each evaluation would make every inline cache megamorphic.
- **A binary protocol in shared memory.** The transport is now about 30% of Hocuspocus and the template. JSON is 4 to 8 points of that and Node's `readSync` and
  `writeSync` about 5, but the process switches would remain. Only a simulator inside the Node process would remove them, and with them the runner's supervision.
  [Binary messages](javascript-binary-messages.md) on the pipes came later, and that entry corrects the 30%.
- **A code cache or a startup snapshot.** A fork has both gains, and Node 20 cannot put a `vm` context in a snapshot.

## Why the goal is missed

The goal was a quarter of the CPU time on `release` and a fifth on `quick`. Together with the faster platform APIs, the result is 1.6 and 1.9 times on the
tuned stacks, and 1.4 on `quick` for the others. The ratios above, multiplied, had promised more. They came from a few short seeds, while the mean of 32 is set by long ones,
where the start is a small part. A plan of one edit does gain 1.5 to 5.4 times.

The bundle's own code is now 35 to 70% of a published stack, mostly as baseline code, because V8 keeps feedback and optimized code for each context. With a
host that cost nothing, Yjs would gain 2.7 times on `release`. The remaining options are fewer events, and a simulator in the Node process.

## Wrong guesses

The host's cold code was expected to matter most, but optimizing it in the warm-up gained little: the time is spread over hundreds of
functions and V8's built-ins. The first measurements also showed no gain at all, because `Executor` locates hangs by default, and such
executions started a new process. A fork now starts the watchdog thread itself.
