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

In single runs on a loaded machine, Yjs `release` 9003 took 18.6 s instead of 26.0 s, and Hocuspocus 9000 took 24.3 s instead of 30.8 s. `quick` seeds took longer, so `by_plan` excludes them.

## What remains

1. **The farm must execute a campaign's passes again after a failed audit.** Today that seed is an error, and the user runs the campaign again. The design:
   - The campaign's spec has the mode, in place of the environment variable, so that all workers agree.
   - Each result records whether it shared code. A failed audit is reported as a result of its own kind, with the plain result.
   - One Raft command then turns sharing off for that campaign and discards its passes that shared code, as the discard of a machine does for that machine's results.
   - A campaign is not complete before the audits of its sampled seeds are.
2. **A failing seed costs three or four executions instead of two.** Once results record the path, the shared failure can count as the first execution, and only the second needs separate contexts.
3. **An independent test** must search both paths for leaks.
4. Classes inside CommonJS modules are not shared, which leaves Dexie, and so much of RxDB, to each process.
