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

## Tried and dropped

| Option | Gain |
| --- | --- |
| Compiling all functions of Node's own modules | 1.00 |
| Source positions for all functions, so that a stack trace parses nothing | 0.99 |
| Semi-spaces of 8 MiB from the start | 0.97, and up to 17 MiB more |
| A growth factor of 1 until the fork, and of 2 or 8 after it | 0.99 to 1.01, and no less memory |

Not built: a warm-up of the host with an engine of our own. It would give the host feedback and optimized code, which was most of the warm process's further gain. But a
result would again come from a process that has run nodes.

## Wrong guesses

- We took the runner's share of a profile for the pipes. Up to 13 of its 20 to 29 points were `getdents` and `getsid`: the task and its server each listed all processes of the
  machine every 100 ms, to find descendants of the child, because this kernel has no `children` file. The cost grows with the number of processes, 700 here. A fork starts no process, so
  nothing is listed for it.
- Loading the lazy globals before `node:stream` let three objects of that module escape the guard, whose search for private classes depends on the order. Its test found that.
