# Forks of a Node that has run no engine code

## Problem

Since [a warm Node kept an engine's state](bug-known-warm-node-keeps-state.md), each execution started its own. Node's start, and parsing and compiling
the host and the bundles, were 15% to 28% of a `quick` seed, and most of a shrink candidate.

## Design

The runner starts one Node for each TypeScript part. That process loads the host, compiles every function of the bundles, loads the modules of Node
that they import, creates 16 contexts, collects its garbage, and then only forks. It evaluates no bundle, not even for `configure`.

- **No code cache.** A fork has all that a cache would give, without deserializing. A cache in the build is specific to V8's flags, and would have to be reproducible
  to keep the build's digest. One on a worker would be a file that a confined runner cannot write, and that a team could pass to another.
- **Every execution is a fork,** also the first, and a process that cannot be forked prepares in the same way. So there is no cold path whose stack overflows at another
  depth, which was the [second bug](bug-javascript-stack-overflow-does-not-replay.md) of the warm process.
- **The second execution is a fork of another server,** as for a linked engine. Otherwise both would share V8's hash seed, the addresses and the process ID.
- **The runner's server starts Node, between two tasks.** The earlier design let a task start it and leave it behind. Now no timeout of a task covers the start, and after any
  failure the task spawns the same command, which gives the usual message.
- **Node stays the fork's parent.** A sibling of the task, by `CLONE_PARENT`, would have needed no requests, but the task could not read the peak memory of a fork that has exited.

## Method

The machine had a load of 100 to 170 on 32 cores. Each variant had its own runner, and all executed each seed in turn. Equal variants then differ by about 3% in the geometric
mean, and by up to 8% on one stack. The seeds were below 40. Every variant gave the trace hashes of 2cd748d4.

## What each change gains by itself

Figures are CPU time before over after, as the geometric mean of five to seven stacks on `quick`, from one run each.

| Change | Gain |
| --- | --- |
| The fork, with the next four rows | 1.28 and 1.24 in two runs: 1.3 to 1.4 on the template, Yjs, TinyBase and Evolu, and 1.1 to 1.25 on the others. A plan of one edit gains 1.8. |
| The fork copies the heap into new huge pages at once | 1.05 |
| All functions of the bundles are compiled, not only their top level | 1.04, for up to 9 MiB |
| 16 spare contexts | 1.02; 1.09 on the template and Yjs |
| Node's modules and the host's lazy ones are loaded | 1.01, before the [guard](shared-object-guard.md) made each load cost 10 to 50 ms |
| Baseline code for the whole host | 1.04, for 4 MiB |
| `malloc_trim` before the fork | No time, and 4 MiB less |
| The young generation does not grow until the fork | 0.99, and 1 to 12 MiB less |
| No list of the machine's processes for a fork | It was 7% to 13% of the samples in six profiles. Runs before and after it, on other seeds, gave 1.07 and 1.20 against 2cd748d4. |
| Stored keys in arrays of up to 64 | Yjs 1.09 on prefixes of `release`, while V8's array species protector was invalid |
| A timer's caller is captured in a private context | 1.00 to 1.02 on prefixes of `release` of RxDB and automerge-repo, which is within the noise |
| A failure decodes only some blocks of the source map | RxDB 1.05, and 9 MiB less |

## Result

The goal was 1.3 times on `quick`. With all of these, and with the guard, three runs on new seeds gave 1.17, 1.16 and 1.17; [the last measurements](final-measurements.md#typescript-engines) have the stacks.
PouchDB, whose time is its server's, gained 1.04 on four seeds. On `release`, one run of the first 12,000 events of three seeds gave 1.27 for the template, 1.21 for Yjs, 1.13 for Evolu, 1.12 for RxDB, 1.10 for TinyBase,
1.06 for Hocuspocus and 0.95 for automerge-repo. Six whole seeds of the template gave 1.04, and five of Yjs 1.14. One further seed of Yjs and one of Evolu exceeded 120 s in both builds, and are left out. All of about 500 `quick` seeds, and all those of `release`, had the trace hash of 2cd748d4.

What stands in the way:

- **The guard of shared objects.** In one run the fork gained 1.24 without it and 1.04 with its first version. Its scan is still 4% of Yjs and 6% of Hocuspocus, without the cache misses that it causes.
- **Long `quick` seeds.** Those of Hocuspocus and automerge-repo take 2 to 8 s, of which a start was never much.
- **A flat profile.** No function of the host has more than about 5%. The pipes have up to 7% in Node and 6% in the runner, on Hocuspocus.

## Tried and dropped

| Option | Gain |
| --- | --- |
| Compiling all functions of Node's own modules | 1.00 |
| Source positions for all functions, so that a stack trace parses nothing | 0.99 |
| Semi-spaces of 8 MiB from the start | 0.97, and up to 17 MiB more |
| A growth factor of 8 for the young generation after the fork | 1.02, within the noise, for 2 to 9 MiB |
| A sorted list of keys for each of the 8 latest prefixes | Yjs 1.01, because each of its edits scans a new prefix |

The transport is unchanged. Node's wrappers around `read` and `write` are about 2% of Hocuspocus, which is all that a native call could save, and [a futex was no faster than the pipes](javascript-binary-messages.md).
The harness's reads are 0.3% to 6% of the adapters with the engine's own methods, and 11% of the template on `release`. A synchronous path would change the order of microtasks.

Not built: a warm-up of the host with an engine of our own. It would give the host feedback and optimized code, which was most of the warm process's further gain. But a
result would again come from a process that has run nodes.

## Wrong guesses

- We took the runner's share of a profile for the pipes. Up to 13 of its 20 to 29 points were `getdents` and `getsid`: the task and its server each listed all processes of the
  machine every 100 ms, to find descendants of the child, because this kernel has no `children` file. The cost grows with the number of processes, 700 here. A fork starts no process, so
  nothing is listed for it.
- Loading the lazy globals before `node:stream` let three objects of that module escape the guard, whose search for private classes depends on the order. Its test found that.
- `--semi-space-growth-factor=1` on the command line changed nothing, so we first dropped that option. V8 raises a factor below 2 when it creates the heap; set later, it works.
- The key sort seemed to cost comparisons. It was `splice`, which looks up each element in V8's runtime once the array species protector is invalid.
- No build started under Node 22.9, because its `undici` reads the clock while it loads, and no handler was running. The tests use Node 20; `scripts/compare-node-versions` found it.
- `process.exit` in a fork aborted or blocked, because Node joins threads that the fork lacks. The host now exits directly.
- `time syncsim trace` first reported a quarter of the real CPU time: a killed runner left its fork server, with the time of all forks, to `init`. A runner now reaps it before it exits.
