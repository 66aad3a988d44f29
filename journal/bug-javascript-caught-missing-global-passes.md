# A seed passed after catching a missing global

**Found by** a review of the documented limits. An engine that caught the error of a global which the real platform has took its fallback path, and passed.

**Cause.** The host reported the use, but that turned only a failure into `unsupported`.

**Fix.** The use of a missing global ends the execution as `unsupported`. Since the lookup now decides a verdict, a line with a test that could have made it, such as `"caches" in self`, does not count as a use.

**Cost.** A library that detects a global with `try` needs `globalThis.NAME = undefined` in the adapter.

**Test.** The misuses `caught_global_without_failure` and `detected_by_operator` of `typescript.rs`. The first replaces `harmless_caught_global`, which expected the pass.

**Not fixed for members.** A caught use of a missing member of `process` or `navigator` still passes. Common packages do that when they load: `safer-buffer` tries `process.binding`, so ending the execution would make
servers that depend on it `unsupported`. `tests/known-issues/bugs/javascript_caught_missing_member_passes` is expected to fail.
