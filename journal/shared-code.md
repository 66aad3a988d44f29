# Sharing optimized code between JavaScript nodes

**Problem.** Each node start evaluates the bundle in a new V8 context, and V8's optimized code and object shapes belong to one context. With tens of clients and their restarts, hardly any
function got hot: 1% to 2% of the time of Yjs, Hocuspocus and RxDB was in optimized code. The same library calls in one warm context were 4 to 5 times cheaper.

**State.** The host and the executor are complete, and sharing is **off**. "What remains" has the reasons. `SYNCSIM_CODE_SHARING` selects it in each new executor:

| Value | Shares code |
| --- | --- |
| `never`, or unset | Never |
| `by_plan` | For a seed with at least 1,000 edits and 4 clients, with fallbacks and audits |
| `always` | For every seed, with fallbacks and audits |
| `unchecked` | Also for saved plans and traces, without fallbacks or audits. A fallback shows as `unsupported`, with its cause. |

Only a build made with Node 20 shares code, since the addon knows the global object of that V8 alone.

## Design

The processes that run one bundle, as clients or as backends, share a context. Functions and classes are created once, and everything else is switched when another process runs.

| State | How each process gets its own |
| --- | --- |
| Top-level variables | `bundler/shared-variant.js` moves them into a function that is called once. Generated code saves and loads them at each switch. The top-level code runs again at each start, and skips the shared definitions. |
| Properties of the shared definitions and of the built-ins | The [guard](shared-object-guard.md) reverts and reapplies them. |
| Simulated globals, such as `setTimeout` | Accessors forward to the running process. Reflection on the global object sees that process's descriptors. |
| Workers | They keep contexts of their own, because they run in turn with their page, without a switch. |
| CommonJS modules, and classes with static fields, or with private names and a superclass | They are created for each process, in the shared context. |
| Coverage | An execution that measures it does not share. |

**The variant keeps every function's text, line and column.** So `error.stack`, `Function.prototype.toString` and messages such as "x is not a function" are those of the plain bundle.
An earlier prototype rewrote each use of a variable into `state[index]`, which changed all three.

**Definitions that processes change become private.** A patched prototype could stay shared, but each start would revert and repeat the patch, and V8 would discard the code that depends on it.
So the next process starts a new context in which that definition and its subclasses are created for each process. This needs no training run. On `quick` seeds the clients of the adapters
used 1 to 3 contexts, with 0 (TinyBase) to 18 (automerge-repo) private definitions. The host's IndexedDB patches its classes once, as part of the baseline.

### Fallbacks and audits

The executor takes only a pass from a shared execution. After any other outcome it executes the seed again in separate contexts, and returns that. So every failure, and everything that runs a saved plan,
such as `replay` and the shrinker, has the plain path's result, and the host falls back by failing. It does that if

- a change cannot be reverted, such as `Object.freeze` of a shared class that several processes already use;
- a process reads `RegExp.$1` or the like after another one has run;
- the stack has grown by 128 KiB. The depth of an overflow depends on what is optimized, and an engine may catch it, so the addon checks marks in the unused stack after each handler.

One in 32 passing seeds is executed on both paths. If two results differ, the seed is a `nondeterminism` error, so the campaign cannot succeed. After three fallbacks in a row, an executor stops trying.

### Known differences

An audit finds these only in the seeds that it samples.

- The wrappers of `Object.defineProperty`, `getOwnPropertyDescriptor` and their relatives, and of the accessors of `RegExp`, have another text. `__lookupGetter__` shows the forwarding accessors.
- A top-level function that assigns to its own name has no name in its text.
- An exception in the first operation of a top-level `var` statement may have the column of the statement instead of that of its value.

## Options that lost

| Option | Why |
| --- | --- |
| One context, with the whole bundle evaluated for each node | Gained 1.0 to 1.2 in a prototype. Each instance has its own shapes. |
| A virtual global object for each process | `Function("return this")()` and sloppy `this` give the real one, so identity would differ. |
| The real global object, switched by the guard | Each start would delete and add about 100 properties, and V8 discards code that reads such a global. Not built. |
| Separate contexts for the backend | Yjs `release` 9003 took 23.9 s instead of 19.5 s (single runs on a loaded machine). Its restarts reuse the optimized code. |
| A larger budget before optimization, 500,000 instead of V8's default | 19.9 s instead of 19.5 s for that seed. |

## Measurements

CPU seconds of one execution of each `release` seed from 7101, summed, on a quiet machine with one job on each of its 32 cores. Each figure is the median and the range of three alternating runs.
No seed was used for tuning. 13 of the 32 seeds exceeded 40 s in 2cd748d4, and end at the same event in all runs. The shared path ran `unchecked`, so audits add about 4%, and each failing seed one execution.
"Separate" is the default path with the guard, the valid array protector and the fork server.

| Stack | Seeds | 2cd748d4 | Separate | Shared | Gain over 2cd748d4 | Peak MiB, in that order |
| --- | --- | --- | --- | --- | --- | --- |
| Template | 5 | 36 (35 to 42) | 37 (37 to 41) | 34 (29 to 34) | 1.07 | 396, 412, 298 |
| Yjs | 9 | 150 (134 to 152) | 132 (130 to 134) | 104 (98 to 105) | 1.45 | 393, 402, 374 |
| Hocuspocus | 5 | 143 (128 to 150) | 138 (134 to 139) | 119 (110 to 128) | 1.20 | 549, 574, 467 |
| RxDB | 4 | 145 (130 to 153) | 145 (136 to 150) | 130 (112 to 130) | 1.11 | 915, 936, 708 |
| automerge-repo | 3 | 82 (76 to 86) | 90 (81 to 90) | 79 (76 to 84) | 1.03 | 642, 638, 519 |
| TinyBase | 4 | 127 (112 to 128) | 127 (117 to 132) | 115 (96 to 115) | 1.11 | 649, 562, 455 |
| Evolu | 2 | 79 (74 to 81) | 78 (75 to 81) | 78 (70 to 79) | 1.01 | 776, 782, 727 |

**The geometric mean is 1.13 with shared code and 1.01 without, against a target of 1.5.** The most expensive seeds gain most: the two largest of Yjs gained 1.46 and 1.52.
The 40 s cut omits most of the largest seeds, so the gain weighted by a whole campaign's time is probably higher; that was not measured. Seed 7102 of automerge-repo is slower on both paths than in 2cd748d4
(46 s and 48 s against 40 s). The addon has under 2% of its samples, and the cause is unknown.

Whole seeds on a loaded machine, in single runs with an unoptimized simulator, separate against shared:

| Preset | Seeds | Different trace hashes, or fallbacks | Gain of sharing |
| --- | --- | --- | --- |
| `quick`, from 20000 | 5,000: template 2,400, Yjs 2,200, TinyBase 200, Hocuspocus 80, RxDB 60, automerge-repo 30, Evolu 20, PouchDB 10 | 0 | 0.65 (Yjs) to 0.91, so `by_plan` excludes them |
| `release`, from 7101 | 103: template 64, Yjs 31, Hocuspocus 4, RxDB 2, TinyBase 2. Five more exceeded 150 s and were not compared. | 0 | 1.17, 1.32, 1.33, 1.14, 1.09 |

The thresholds of `by_plan` only separate these two presets. The point at which sharing starts to gain was not measured.

**What stands in the way.** In the shared profile of Yjs 9003 and Hocuspocus 9000, no function of the engine has over 3% of the samples. The write to the runner's pipe has 14% to 18% (25% for the template), the rest of the host about 20%, and the guard's scans 3% to 5%.
automerge-repo and Evolu spend much of their time in WebAssembly, whose code all nodes shared already. RxDB's Dexie is a CommonJS module.

**Wrong guess.** Sharing was expected to help `quick` too, since it creates fewer contexts. Compiling the variant, guarding a context and optimizing earlier cost more than that saves.

## What remains

1. **The farm must execute a campaign's passes again after a failed audit.** Today that seed is an error, and the user runs the campaign again. The design:
   - The campaign's spec has the mode, in place of the environment variable, so that all workers agree.
   - Each result records whether it shared code. A failed audit is reported as a result of its own kind, with the plain result.
   - One Raft command then turns sharing off for that campaign and discards its passes that shared code, as the discard of a machine does for that machine's results.
   - A campaign is not complete before the audits of its sampled seeds are.
2. **A failing seed costs three or four executions instead of two.** Once results record the path, the shared failure can count as the first execution, and only the second needs separate contexts.
3. **An independent test** must search both paths for leaks.
4. Classes inside CommonJS modules are not shared, which leaves Dexie, and so much of RxDB, to each process.
