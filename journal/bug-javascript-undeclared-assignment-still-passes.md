# Assignments to undeclared variables still passed

**Found by** an independent test of the hosts' fixes. `cursor = body.cursor`, `for (item of items)` and destructuring passed although Node throws, as did any such assignment in a
strict CommonJS module. The correct `cache = Object.assign(globalThis, { cache: 1 })` failed.

**Cause.** V8 omits its check because the global object inherits from a proxy. [The first fix](bug-javascript-backend-runs-in-sloppy-mode.md) guessed from the text of the line.

**Fix.** The bundler parses each bundle with acorn, and eslint-scope lists the identifiers that strict code writes without declaring them. Each becomes a property of an object whose setter throws
unless the global exists at that time.

**Cost.** Two more packages for the bundler, and one parse of each bundle. For RxDB's 2 MB, bundling took 4.4 to 5.0 s of CPU time instead of 0.9 to 1.2 s, in three alternating runs on a loaded machine.
An engine without such an assignment runs unchanged code.

**Test.** `typescript_node_defects::every_form_of_an_undeclared_assignment_throws`. The expected-failure test showed the first form before the fix.

**Wrong guess.** The exact check failed the test server's own sloppy package. esbuild makes a project's CommonJS modules strict if its tsconfig.json has `strict`, which the missing check had hidden.
The bundler now removes those directives. On the main thread's stack, the parser also refused a sum of 6,000 terms, so it runs in a worker with a larger one.

**Other options.** Without the proxy, V8 would check by itself, but a caught use of a missing global would go unnoticed. The column of the call site does not identify the target, because V8 may report
the start of the statement. Accessors for the missing globals would make `"caches" in window` true.

**Limits.** Code from `eval` or `new Function` is not checked, nor is a CommonJS dependency in a browser, which some bundlers leave sloppy.
The former is **not fixed**: `tests/known-issues/bugs/javascript_evaluated_assignment_passes` is expected to fail.
