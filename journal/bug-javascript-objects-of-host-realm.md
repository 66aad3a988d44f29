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

**Not fixed.** The real prototype is still the host's. So `isDeepStrictEqual` and `assert.deepStrictEqual` can tell such an array from a literal, and it lacks what the engine adds to `Array.prototype`.
Node's modules create objects from the intrinsics of the one realm that they are compiled in, and a `vm` context cannot load them again. So each function's result must be converted, as the common ones are.
`tests/known-issues/bugs/javascript_objects_of_host_realm` is expected to fail.
