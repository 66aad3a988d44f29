# An ES module that a CommonJS module imported ran in sloppy mode

**Found by** a review of the limits of [the fix for sloppy mode](bug-javascript-backend-runs-in-sloppy-mode.md). An assignment to a frozen object passed.

**Cause.** esbuild prints a module before its importers, so such a module was in the sloppy part of the bundle.

**Fix.** In the second pass, the CommonJS module imports a stub, which calls a loader that the strict part registers. That works for `require` and for `import()`, also of a module with a top-level `await`.

**Cost.** Such an `import()` takes a few more microtasks.

**Test.** `typescript_node_defects::es_module_is_strict_if_a_commonjs_module_imports_it`. The expected-failure test showed the bug before the fix.

**Other options.** A directive in each function is a syntax error beside default parameters.

## Computed paths

esbuild resolves a path such as `require("./plugins/" + name)` without plugins, so that module gets no stub and stays in the sloppy part.

**Fix.** esbuild prints it as function declarations and one initializer. The bundler assigns each of them inside a strict function, on the same lines. Only a bundle with such a module is parsed once more.

**Test.** `typescript_node_defects::es_module_is_strict_if_its_path_is_computed`, which failed without the fix.
