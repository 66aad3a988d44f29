# Objects from Node's modules had another realm's prototypes

**Found by** a review of the journal and the git history. `x.constructor === Object` was false for an object that one of Node's modules returned.

**Cause.** These modules run in the host's realm, and the engine in its own. See [the TypeScript platform](typescript-platform.md).

**Fix.** Before each handler, `constructor` of the host's `Object.prototype` and error prototypes is set to the running node's class. The data from `node:fs`, `node:os`, `path.parse`, `stream/consumers`,
`parseArgs`, `process` and HTTP headers also gets the node's prototypes.

**Cost.** Six assignments when another node runs.

**Test.** The probe `returned_objects`. The expected-failure test showed the bug before the fix.

## Promises, arrays and workers

**Fix.** `constructor` of the host's promises, arrays and functions follows the running realm too, and the engine's `getPrototypeOf` returns its own prototype for that of another realm.
Reading this code showed a further bug: in a worker, `response.json()` returned objects of the page, for which even `instanceof Object` was false. The host now tracks whether the page or a worker runs.

**Wrong guess.** This was expected to be too slow, because V8 then leaves its fast paths in all realms. The CPU time of one `quick` seed, in three alternating runs on an overloaded machine, was:

| Engine | Before | With the constructors of arrays and promises |
| --- | --- | --- |
| Template | 0.59 to 1.01 s | 0.66 to 1.05 s |
| Hocuspocus | 1.98 to 2.98 s | 2.80 to 2.97 s |
| RxDB | 2.38 to 3.94 s | 3.69 to 4.16 s |

**Cost.** The ranges overlap, and the medians differ by -5%, 28% and 2%. The engine's `await` of a host's promise takes one microtask, as on the real platform, and an `await` within the host or Node's modules takes three instead of one.

**Test.** The probes `returned_classes`, `returned_promise_is_awaited_in_one_microtask` and `worker_and_page_get_their_own_classes`. The first failed without the fix; the test stops at the first difference.

## Comparisons and regressions

An independent test of that fix found three regressions. lodash's clone of such an array was no longer `isDeepStrictEqual` to it. `getPrototypeOf(value).isPrototypeOf(value)` was false. The text of `getPrototypeOf` lacked
`[native code]`. It also found that a worker's listeners of `WebSocket` and `BroadcastChannel` still got the page's classes.

**Fix.** `isDeepStrictEqual` and the strict assertions give their arguments the running realm's prototypes for the time of the call, since all nodes share some of the host's objects. `isPrototypeOf` ignores the realm,
and `getPrototypeOf` is a bound function. The events of a worker's connections and channels enter its realm, and its `online` and `offline` events are tasks of their own.

**Cost.** Each comparison first visits all objects of its arguments; not measured.

**Test.** The probes `returned_objects_equal_literals`, `prototype_functions` and `worker_gets_its_own_classes_after_events`. The first and the last failed without the fix; the test stops at the first difference.

**Failed attempt.** Making each of the host's prototypes inherit from the running realm's gave such an array the members that the engine adds, with no measurable cost for the template. But the prototype of
`Object.prototype` is immutable, so a plain object still lacked them, and a replaced method stayed hidden by the host's own. It also takes the host's arrays, errors and promises out of the host's `Object`, in all of Node's code.

**Not fixed.** The real prototype is still the host's. So such an object lacks what the engine adds to a built-in prototype, `__proto__` shows it, and a frozen one differs from a literal.
Node's modules create objects from the intrinsics of the one realm that they are compiled in, and a `vm` context cannot load them again. So each function's result must be converted, as the common ones are.
`tests/known-issues/bugs/javascript_objects_of_host_realm` is expected to fail.
