# A backend's ES modules ran in sloppy mode

**Found.** An independent test of the JavaScript host. A server that assigned to a frozen object or an undeclared variable passed, and exited at its first request on Node.

**Cause.** The backend's bundle had no `"use strict"`, for the sake of its CommonJS modules.

**Fix.** A second pass of the bundler puts the CommonJS modules first, through a generated module that names them, and the rest of the bundle becomes one strict function.
This applies to every bundle for Node. `node:fs` also rejects an `ArrayBuffer` as data, a range beyond the buffer and a missing callback, as Node does.

**Wrong guess.** Strict mode alone did not make an undeclared variable throw, in any bundle. V8 omits that check when the global object inherits from a proxy, which
the host uses to find missing APIs. [The bundler now adds the check](bug-javascript-undeclared-assignment-still-passes.md).

**Cost.** A bundle for Node with a CommonJS module is built twice.

**Test.** `typescript_node_defects::only_commonjs_modules_are_sloppy`, `assignment_to_an_undeclared_variable_throws_only_in_strict_code`, and the probe `invalid_file_arguments`.

**Other options and limits.** Moving the modules in the output would need a new source map. An ES module that a CommonJS module imports needed [another fix](bug-javascript-required-module-is-sloppy.md).
