# A seed passed after catching a missing global

**Found by** a review of the documented limits. An engine that caught the error of a global which the real platform has took its fallback path, and passed.

**Cause.** The host reported the use, but that turned only a failure into `unsupported`.

**Fix.** The use of a browser's missing global ends the execution as `unsupported`. The bundler finds each read of one as a variable, other than by `typeof`, in the syntax tree, and adds a check.

**Failed attempt.** The first fix let the text of the calling line decide, as it had for the report. An independent test found that importing `yjs` then was `unsupported`: V8 gave the line of a comment with the
name `DOMParser`, and the `typeof` was on the next one. That fix also covered Node's own globals, which would have made a verdict depend on its version.

**Cost.** A library that detects a global with `try` needs `globalThis.NAME = undefined` in the adapter.

**Test.** The misuses `caught_global_without_failure`, `detected_by_operator` and `detected_on_a_later_line` of `typescript.rs`. The first replaces `harmless_caught_global`, which expected the pass.

## Members of `navigator` and `process`

**Fix.** A call or dereference of a missing member also ends the execution, for a fixed list of members. The column of the call site tells whether that lookup is the dereferenced one, so another
expression on its line does not count. `navigator.platform` and `languages` now exist. The list omits `process.binding`, `report`, `config`, `dlopen` and `loadEnvFile`, which packages try because they also fail on Node,
and every member of the `process` that a bundle for browsers has.

**Cost.** An engine that tries a listed member needs `?.` or an assignment of `undefined`. Probes of 97 published packages and APIs kept their results and trace hashes.

**Test.** `typescript_node_defects::caught_use_of_a_missing_member_of_process_is_unsupported` and the misuse `caught_member_without_failure`. Both failed without the fix.
The misuse `harmless_caught_member` expected the pass for `navigator.serviceWorker`, and now uses `process` in a browser.

## Variables, `document`, `performance` and Node's globals

**Fix.** The fixed list now has the members of `document` and `performance`, and the 13 globals of Node 20 that the simulation lacks. A lookup that is stored in a variable looks like feature detection, and the later
`TypeError` calls no code of the host. So the bundler follows such a value through assignments, destructuring, `||`, `??` and `?:`, and adds a check to each use that throws for `undefined`.

**Cost.** The analysis ignores the order of statements, so a `TypeError` of such a variable is `unsupported` even if its `undefined` has another source. Of the 97 probes of published packages and APIs, 96 kept their
results and trace hashes. The other imports Vue's DOM renderer, which calls `document.createElement`; that probe had caught the error. Their bundles got 27 lines with checks.

**Test.** `typescript_missing_apis`, and the misuses `caught_member_of_document` and `caught_alias`. The tests that expect `unsupported` failed without the fix.

**Failed attempt.** V8's undetectable object, like `document.all`, could be the value of a missing member and trap every use: it is falsy, and its `typeof` is `undefined`. But `?.` does not stop at it, and
it is not `=== undefined`, so those forms of feature detection would end as `unsupported`.

**Not fixed** for a value that passes through a parameter or a property, and for the members that the list omits on purpose, such as `process.binding`. Following those needs the call graph and the aliases of every object, and matching by name alone
would turn unrelated errors of the engine into `unsupported`. `tests/known-issues/bugs/javascript_caught_missing_member_passes` is expected to fail.

**Regression.** An independent test found that the check broke a variable with a non-ASCII name, which esbuild prints with escapes, and a function whose text the engine evaluates again.
The check now replaces the identifier's own range, and is skipped where the bundle's imports are not in scope. `detected_or_replaced_api_in_a_variable_changes_no_verdict` has both cases, and its server failed without this fix.

## A generated list

**Fix.** `scripts/update-missing-names` subtracts the simulated names of each scope from those of Node 20 and Chromium 156, and its table replaces the fixed list. It has 61 names for Node, 1,218 for a page
and 211 for workers. The scopes are separate, because libraries use `try` to tell a worker from a page. It omits names that start with an underscore, event handlers, and the members for native addons.
An uncaught use of a browser's unlisted global, which was the engine's `ReferenceError`, is now `unsupported` too.

The table decides only where the host sees the lookup itself. The short list stays for the messages of exceptions, which have only a variable's name: with the whole table,
an engine's own error in `document.children.length` would be `unsupported`. The file is committed instead of being compared in a test, which each release of Chromium would break.

**Test.** The misuses `caught_rare_global`, `caught_global_of_window` and `caught_rare_member`, and two cases of `typescript_missing_apis`.
