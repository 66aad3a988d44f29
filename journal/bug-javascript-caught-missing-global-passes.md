# A seed passes after catching a missing global

A review of the documented limits found it.

An engine that catches the error of a global which the real platform has takes its fallback path, and the seed passes without
`unsupported`.

**Cause (inferred):** the host reports a missing global only if the error is uncaught.

**Not fixed.** `tests/known-issues/bugs/javascript_caught_missing_global_passes` is expected to fail.
