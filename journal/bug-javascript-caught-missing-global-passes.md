# A seed passed after catching a missing global

**Found by** a review of the documented limits. An engine that caught the error of a global which the real platform has took its fallback path, and passed.

**Cause.** The host reported the use, but that turned only a failure into `unsupported`.

**Fix.** The use of a browser's missing global ends the execution as `unsupported`. The bundler finds each read of one as a variable, other than by `typeof`, in the syntax tree, and adds a check.

**Failed attempt.** The first fix let the text of the calling line decide, as it had for the report. An independent test found that importing `yjs` then was `unsupported`: V8 gave the line of a comment with the
name `DOMParser`, and the `typeof` was on the next one. That fix also covered Node's own globals, which would have made a verdict depend on its version.

**Cost.** A library that detects a global with `try` needs `globalThis.NAME = undefined` in the adapter.

**Test.** The misuses `caught_global_without_failure`, `detected_by_operator` and `detected_on_a_later_line` of `typescript.rs`. The first replaces `harmless_caught_global`, which expected the pass.

**Not fixed for members.** A caught use of a missing member of `process` or `navigator`, or of a global of Node, still passes. Common packages do that when they load: `safer-buffer` tries `process.binding`, so ending the execution would make
servers that depend on it `unsupported`. `tests/known-issues/bugs/javascript_caught_missing_member_passes` is expected to fail.
