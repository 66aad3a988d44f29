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

**Not fixed.** A member that is first stored in a variable looks like feature detection, and the later `TypeError` calls no code of the host. A trap as its value would make every detection succeed. The members of
`document` and `performance`, and Node's own globals, also still only affect a failure. `tests/known-issues/bugs/javascript_caught_missing_member_passes` is expected to fail.
