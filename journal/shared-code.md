# Sharing optimized code between JavaScript nodes

**Problem.** Each node start evaluates the bundle in a new V8 context, and V8's optimized code and object shapes belong to one context. With tens of clients and their restarts, hardly any
function got hot: 1% to 2% of the time of Yjs, Hocuspocus and RxDB was in optimized code. The same library calls in one warm context were 4 to 5 times cheaper.

**State.** A campaign's spec has the mode, and `CodeSharing::RECOMMENDED` is its default. That is `never`: it was `by_plan` until an independent test found a leak with a false pass, and returns to that once such a test finds none. [The manual](../docs/reference/determinism.md#shared-code) has the modes.

Only a build made with Node 20 shares code, since the addon knows the global object of that V8 alone.

## Design

The processes that run one bundle, as clients or as backends, share a context. Functions and classes are created once, and everything else is switched when another process runs.

| State | How each process gets its own |
| --- | --- |
| Top-level variables | `bundler/shared-variant.js` moves them into a function that is called once. Generated code saves and loads them at each switch. The top-level code runs again at each start, and skips the shared definitions. |
| Properties of the shared definitions and of the built-ins | The [guard](shared-object-guard.md) reverts and reapplies them. |
| Simulated globals, such as `setTimeout` | Accessors forward to the running process. Reflection on the global object sees that process's descriptors. |
| Workers | They keep contexts of their own, because they run in turn with their page, without a switch. |
| CommonJS modules, and the classes that the [enumeration](#the-state-that-a-shared-definition-leads-to) excludes | They are created for each process, in the shared context. |
| Coverage | An execution that measures it does not share. |

**The variant keeps every function's text, line and column.** So `error.stack`, `Function.prototype.toString` and messages such as "x is not a function" are those of the plain bundle.
An earlier prototype rewrote each use of a variable into `state[index]`, which changed all three.

**Definitions that processes change become private.** A patched prototype could stay shared, but each start would revert and repeat the patch, and V8 would discard the code that depends on it.
So the next process starts a new context in which that definition and its subclasses are created for each process. This needs no training run. On `quick` seeds the clients of the adapters
used 1 to 3 contexts, with 0 (TinyBase) to 18 (automerge-repo) private definitions. The host's IndexedDB patches its classes once, as part of the baseline.

### Fallbacks

The executor takes only a pass or a failure from a shared execution. After any other outcome it executes the seed again in separate contexts, so the host falls back by failing. It does that if

- a change cannot be reverted, such as `Object.freeze` of a shared class that several processes already use;
- a process reads `RegExp.$1` or the like after another one has run;
- the stack has grown by 128 KiB. The depth of an overflow depends on what is optimized, and an engine may catch it, so the addon checks marks in the unused stack after each handler.

After three fallbacks in a row, an executor stops trying.

### Audits

Each result has its path, as one bit in the store. One row of the verdict function does the rest: results that all shared code are no verdict if they are a failure, if the seed is a multiple of 32, or after a failed audit.
The scheduler then leases one execution in separate contexts.

| Question | Chosen | What lost |
| --- | --- | --- |
| Where is an audit compared? | In the store. The audit is the seed's second execution, on another machine, so it costs only that execution's gain. | In the executor, as before. That adds an execution, and cannot compare a shared failure with a later result, or two campaigns. |
| How does a failure get by with two executions? | Once a campaign has a shared failure, a second execution waits for the first result, if 8 executions of that seed fit into the remaining time. | Always waiting doubles the longest seed. Never waiting costs three executions for each failure, because both leases start together. |
| What does a failed audit remove? | Only shared results that a result from separate contexts contradicts. The command that saves the mismatch ends the sharing, and a cursor makes the other shared passes pending, 16 blocks for each command. Each needs one further execution. | Discarding all shared results, like a machine's, costs two for each pass, and loses a mismatch between two shared results. |

In a campaign of 48 seeds on 4 jobs, 15 of the 20 failures took two executions, and 5 took three. The number for a full night was not measured.

**A cost of this rule.** If an engine is nondeterministic, and its rare result happens to be the shared one of an audited pair, sharing gets the blame. The outputs name that seed, and the campaign repeats its passes, but the seed is not `nondeterminism`.
That is a [known issue](../docs/known-issues.md): the executor's own audit had reported it. Telling it from a real effect of sharing needs a second shared execution of that seed, which is not built.
A campaign without a multiple of 32 and without a failure has no audit.

### Known differences

[The manual](../docs/reference/determinism.md#shared-code) lists them. An audit finds them only in the seeds that it samples.

Only the bits of a NaN depend on what other nodes have done. V8 makes a NaN canonical when a store into an array of doubles misses its inline cache, and optimized code folds `0 / 0` to another sign than
the processor computes. Both depend on the feedback that sharing exists to share. A wrapper of `DataView.setFloat64` would miss `Float64Array` and `Buffer.writeDoubleBE`, so it was not built, and this is a known issue.

## The state that a shared definition leads to

**The find.** An independent test kept a cache in `this.#method.cache`. The function object of a private method is in the scope of its class, where no property leads to it, so the guard never saw it.
The cache outlived a crash, and an engine that never read its disk passed six of six seeds. That ended sharing by default.

**Wrong guess.** The rule listed the class members that were known to be unsafe, and took "reachable by properties" for "reachable". Private names were considered only as something to add to other objects.
The test that marks all reachable objects follows properties too, so it shared the guard's blind spot.

This table goes through the internal slots of a function and a class in the specification, and through the host's tables. The rows in bold were leaks, and only the first two came from that test.

| State | Why no write is missed |
| --- | --- |
| Own properties, `[[Prototype]]`, `[[Extensible]]`; `prototype` of a class or a generator; `[[HomeObject]]` | Guarded. A home object is the class or its `prototype`. |
| **Private methods, also static ones** | The class is shared only if each use of their names is a call or an `in` test. A class is strict, so `caller`, `arguments.callee` and call sites hide the callee. |
| **`prototype` of a private generator** | Each call exposes it, so the class is not shared. |
| Private accessors, and the initializer of the fields | No expression yields these functions. |
| Static fields and blocks, and any future kind of member | Not shared. Only methods and instance fields are permitted. |
| Private names on other objects | Only a derived class can add them to an existing object, and one with private names is not shared. The names of a class that each process creates are unknown to the others. |
| **Computed keys** | They must be equal primitives. An object's `toString` ran for the first process only, and all got its key. |
| **The superclass** | It and its `prototype` must be guarded, and the new class must really inherit from them. The variant reads the expression twice, and a getter could return a class with a closure over one process's state the second time. |
| `[[Environment]]` | Top-level variables are switched, and a definition's own name is constant. One that uses `arguments`, a variable of a module's initializer or `eval` is not shared. |
| The function around the bundle | Guarded, since it may be sloppy. No way to reach it was found, so this has no test. |
| Bound functions, proxies, collections | The result of a call is never a definition. |
| Template objects | One for each site in the context, but frozen, with a frozen `raw`. |
| Object, array and `RegExp` literals | Each evaluation makes a copy. Their feedback shows in the bits of a NaN. |
| Keys of an engine's `WeakMap` | The map belongs to one process. |
| **Keys of the host's `WeakMap`s** | The wrapper of an event listener was cached by the listener, and `getEventListeners` returned it to each process. That cache is now one for each process. The host's other tables are keyed by a process, a realm or an instance, or hold no object that an engine gets. |

Refusing every class with a private method was simpler, but the host's IndexedDB patches such classes once for all processes, and so needs them shared.

**The check.** A temporary hook took V8's heap snapshot at a switch, and listed each object outside both guards to which a guarded object of the context leads by any strong edge but those to code and maps.
It stopped at the variant's variables and at the host's module scope. Before the fix, it listed the private methods and the superclass's closure of the isolation test. Afterwards, for that test, RxDB and Hocuspocus (1,253 to 2,652 guarded objects), it listed:

- private methods that are only called, private accessors and initializers of fields;
- the `arguments` of the bundle's functions, which only unshared closures use;
- the handlers of three proxies, the targets of eight bound functions, and the variables of the host's replacements of built-ins.

No expression of an engine yields the last group. An engine that replaces `Function.prototype.call`, or adds a proxy trap to the host's `Object.prototype`, could get some of them as `this` and write to them; that was not tested, and is not prevented.
The snapshot does not cover the host's module scope, whose tables were reviewed by hand.

**The cost.** These are the CPU seconds of Yjs's `release` seed 9003, with the three variants running at once on an overloaded machine. A full disk ended two of the 18 runs.
The noise exceeds any effect of the stricter rules, and the gain remains.

| Variant | Runs | Median (range) |
| --- | --- | --- |
| Shared, before the fix | 5 | 12.7 (11.0 to 13.9) |
| Shared, after the fix | 6 | 12.1 (9.2 to 19.6) |
| Separate contexts | 5 | 19.2 (13.7 to 19.9) |

## Options that lost

| Option | Why |
| --- | --- |
| One context, with the whole bundle evaluated for each node | Gained 1.0 to 1.2 in a prototype. Each instance has its own shapes. |
| A virtual global object for each process | `Function("return this")()` and sloppy `this` give the real one, so identity would differ. |
| The real global object, switched by the guard | Each start would delete and add about 100 properties, and V8 discards code that reads such a global. Not built. |
| Separate contexts for the backend | Yjs `release` 9003 took 23.9 s instead of 19.5 s (single runs on a loaded machine). Its restarts reuse the optimized code. |
| A larger budget before optimization, 500,000 instead of V8's default | 19.9 s instead of 19.5 s for that seed. |

## Measurements

### The default against 2cd748d4

`scripts/benchmark-typescript` with `SHARES_CODE=1`, on a quiet machine of 32 cores: mean CPU seconds of one execution of the `release` seeds 8301 to 8304, as the median and range of three alternating runs. No seed was used for tuning.
The new side is f4b38df8, which also has the [new transport](javascript-transport.md), so the gain is not that of sharing alone. A seed above 85 s in 2cd748d4 ends at the same event in all runs.

| Stack | Whole seeds | 2cd748d4 | f4b38df8 | Gain | Of whole seeds | Mean peak MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Template | 4 | 8.6 (7.9 to 8.8) | 7.9 (7.1 to 8.1) | 1.10 | 1.10 | 228, 216 |
| Yjs | 4 | 28.8 (24.5 to 29.0) | 18.7 (17.0 to 21.3) | 1.54 | 1.54 | 264, 253 |
| Hocuspocus | 3 | 73 (62 to 77) | 52 (45 to 55) | 1.42 | 1.39 | 411, 372 |
| TinyBase | 2 | 81 (68 to 87) | 67 (59 to 69) | 1.21 | 1.24 | 460, 413 |
| RxDB | 0 | 85 (75 to 91) | 63 (59 to 68) | 1.35 | | 660, 582 |
| automerge-repo | 0 | 85 (71 to 90) | 74 (62 to 77) | 1.15 | | 451, 454 |
| Evolu | 0 | 85 (75 to 97) | 64 (56 to 67) | 1.34 | | 430, **523** |

**The geometric mean is 1.29, or 1.33 without the template, against a target of 1.5. Evolu needs 22% more memory, against a limit of 10%.** Whether sharing or the changes for WebAssembly cause that was not measured.
The ranges of the template, TinyBase and automerge-repo overlap. All trace hashes were equal, so no seed would have fallen back. The figures omit audits, which take the gain of sharing from 1 in 64 executions of passes, and from one execution of each failure. PouchDB was not measured.

The same runs had 12 `quick` seeds from 8301, which share no code. Their geometric mean was 1.24, from 1.02 (Hocuspocus) to 1.47 (Yjs), with wide ranges. The template, Yjs, automerge-repo and Evolu needed 10% to 13% more memory.

### Where sharing starts to gain

The `release` preset with fixed counts, at 6c178437 on that machine. Each cell is the CPU time in separate contexts divided by that with shared code, summed over up to six seeds with one run each. A seed above 25 s on either path is omitted.
The 328 pairs had equal trace hashes.

| Edits | Clients | Template | Yjs | Hocuspocus | TinyBase | RxDB |
| --- | --- | --- | --- | --- | --- | --- |
| 250 | 2, 3, 8, 32 | 1.16, 1.12, 1.04, 1.04 | 1.09, 1.09, 0.92, 0.94 | 0.99, 0.93, 1.08, 1.05 | 1.14, 1.04, 0.92, 1.14 | 1.05, 1.22, 0.94, 1.08 |
| 500 | 2, 3, 8, 32 | 1.11, 0.94, 1.09, 0.99 | 1.14, 0.81, 1.04, 1.10 | 1.17, 0.98, 1.06, 1.21 | 1.04, 0.87, 1.10, 1.05 | 1.02, 0.88, 0.98, 0.99 |
| 1,000 | 2, 3, 8, 32 | 1.17, 1.01, 1.17, 1.10 | 1.04, 1.03, 1.15, 1.14 | 1.09, 1.21, 1.12, none | 0.90, 1.04, 1.01, 0.98 | 1.00, 1.02, 0.95, 1.05 |
| 5,000 | 2, 3 | 1.12, 1.11 | 1.12, 1.12 | 1.05, 0.99 | none, 0.95 | 1.38, 1.05 |

Below 1,000 edits a cell loses up to 19%, so that threshold stays. **Wrong guess:** with fewer than 4 clients, each context was expected to get hot by itself. Those plans gain about as much as others, so that condition is gone, which adds about 15% of the `release` seeds.

### Sharing alone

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
(46 s and 48 s against 40 s). The addon has under 2% of its samples, and the likely cause is that [forks never optimized WebAssembly](javascript-transport.md). That seed was not measured again.

Whole seeds on a loaded machine, in single runs with an unoptimized simulator, separate against shared:

| Preset | Seeds | Different trace hashes, or fallbacks | Gain of sharing |
| --- | --- | --- | --- |
| `quick`, from 20000 | 5,000: template 2,400, Yjs 2,200, TinyBase 200, Hocuspocus 80, RxDB 60, automerge-repo 30, Evolu 20, PouchDB 10 | 0 | 0.65 (Yjs) to 0.91, so `by_plan` excludes them |
| `release`, from 7101 | 103: template 64, Yjs 31, Hocuspocus 4, RxDB 2, TinyBase 2. Five more exceeded 150 s and were not compared. | 0 | 1.17, 1.32, 1.33, 1.14, 1.09 |

**What stands in the way.** In the shared profile of Yjs 9003 and Hocuspocus 9000, no function of the engine has over 3% of the samples. The host has about 20%, the pipes had about 9% before they were [replaced](javascript-transport.md), and the guard's scans 3% to 5%.
automerge-repo and Evolu spend much of their time in WebAssembly, whose code all nodes shared already. RxDB's Dexie is a CommonJS module.

**Wrong guess.** Sharing was expected to help `quick` too, since it creates fewer contexts. Compiling the variant, guarding a context and optimizing earlier cost more than that saves.

## Triage keeps separate contexts

A campaign of the template with `bug=ack_before_sync`, 48 seeds of 1,000 edits, 20 failures and a baseline used these CPU seconds, in one run on a loaded machine with an unoptimized simulator. Samples weigh more in so small a campaign than in a night.

| Work | Seconds | May it share code? |
| --- | --- | --- |
| Both executions | 164 | It does. |
| Baseline | 244 | No. Exit status 0 needs the same failure there, and a leak can cause a failure. Confirming it in separate contexts costs more than sharing gains, and no audit covers that build. |
| Shrinks | 87 | No. Each result steers the search, so one wrong result changes the shrunk plan, and nothing audits it. Small candidates would be slower. |
| Search for masked failures | 553 | Its passes could, since the campaign audits that build. **Not built.** |
| Rest of the gate | 10 | No. |

At gains of 1.1 to 1.5, sharing in the search for masked failures would save at most 5% to 17% of this total (calculated), less a repetition of each plan that fails. A judgement would have to record its path,
also for its helpers, and a failed audit would have to repeat it. Without that, a conclusion could rest on refuted results.

## CommonJS modules stay private

In a profile of RxDB's `release` seeds, Dexie's functions have 17% of the samples, and a third of those are in optimized code already. So even halving the rest would gain 6% for one stack. And Dexie has no class to share:
it is ES5 inside a UMD factory, whose constructors get their methods by assignment, which makes a definition private. Sharing them needs a rewrite of nested scopes, with their variables switched too. Not built.

## What remains

- A second independent search for leaks, before sharing is the default again.
- Peak memory. For Evolu, the first suspect is the [discount of wasm memories](javascript-transport.md), which delays the collection of stopped clients. A comparison of three discounts exceeded its timeout, and gave no result.
- Shared passes in the search for masked failures, as above.
- The target. In profiles of the first 2,500 to 50,000 events of `release` seeds, the optimizing compiler has 7% to 28% of the samples, and the host 17% to 25%.
