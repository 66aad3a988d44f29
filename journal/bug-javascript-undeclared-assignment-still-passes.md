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

**Limits.** A CommonJS dependency in a browser is not checked, because some bundlers leave it sloppy.

## Code from `eval` and `new Function`

**Fix.** The creation of a global reaches the `set` trap of the proxy. If the caller is strict evaluated code, the host gets its source from the inspector, and throws if the target at the call site's position is a variable.
If V8 reports the start of the statement instead, that is the target too. In a comparison with plain Node, 36 of 38 forms agreed under 20.18, 20.20, 22 and 24.
The other two, a rest element and a comment before the operator, were then corrected.

**Cost.** One call site for each new global. The debugger starts only when strict evaluated code creates one.

**Test.** `typescript_node_defects::evaluated_code_cannot_assign_to_an_undeclared_variable_if_it_is_strict`, which failed without the fix.

**Other options.** A wrapper of `Function` would see the source, but a direct `eval` cannot be wrapped.

**Regression.** An independent test found that `for (globalThis[name] of list)` threw if `name` was `"name"`, and so did `globalThis.name = 1` with a line comment after the dot. The pattern had mistaken these words for targets.
Now it only locates the word. The host replaces that by `eval` and compiles the source: strict code may read `eval` or use it as a key, but assigning to it is a syntax error.
Of 38 new forms, each through `new Function` and a direct `eval`, all 76 agree with Node 20.20, and 16 differed before. The test above has four of them, and failed without this fix.
