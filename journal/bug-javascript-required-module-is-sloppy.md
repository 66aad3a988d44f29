# An ES module that a CommonJS module imported ran in sloppy mode

**Found by** a review of the limits of [the fix for sloppy mode](bug-javascript-backend-runs-in-sloppy-mode.md). An assignment to a frozen object passed.

**Cause.** esbuild prints a module before its importers, so such a module was in the sloppy part of the bundle.

**Fix.** In the second pass, the CommonJS module imports a stub, which calls a loader that the strict part registers. That works for `require` and for `import()`, also of a module with a top-level `await`.

**Cost.** Such an `import()` takes a few more microtasks.

**Test.** `typescript_node_defects::es_module_is_strict_if_a_commonjs_module_imports_it`. The expected-failure test showed the bug before the fix.

**Other options and limits.** A directive in each function is a syntax error beside default parameters. esbuild resolves a computed path such as `require("./plugins/" + name)` without plugins, so an ES module that is reached in that way stays sloppy.
That is **not fixed**: `tests/known-issues/bugs/javascript_computed_import_is_sloppy` is expected to fail.
