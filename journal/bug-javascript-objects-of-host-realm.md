# Objects from Node's modules had another realm's prototypes

**Found by** a review of the journal and the git history. `x.constructor === Object` was false for an object that one of Node's modules returned.

**Cause.** These modules run in the host's realm, and the engine in its own. See [the TypeScript platform](typescript-platform.md).

**Fix.** Before each handler, `constructor` of the host's `Object.prototype` and error prototypes is set to the running node's class. The data from `node:fs`, `node:os`, `path.parse`, `stream/consumers`,
`parseArgs`, `process` and HTTP headers also gets the node's prototypes.

**Cost.** Six assignments when another node runs.

**Test.** The probe `returned_objects`. The expected-failure test showed the bug before the fix.

**Not fixed for promises and other arrays.** A change of `constructor` of either prototype makes V8 leave its fast paths in all realms, and changes the number of microtasks of an `await`. A worker gets the classes of its page.
`tests/known-issues/bugs/javascript_objects_of_host_realm` now tests a promise, and is expected to fail.
