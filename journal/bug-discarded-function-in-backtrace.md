# A remote engine's backtrace ended in a function that never ran

**Found.** The tests of remote engines, after an unrelated change of the SDK. An exit had the kind `exit with status 0 at replace<usize>`.

**Cause.** The backtrace of a remote engine ends with the address 0, as a marker. The linker leaves the debug information of discarded
functions at that address, so its source line depended on the layout of the build.

**Fix.** The address 0 has no source line.

**Cost.** None.

**Test.** `remote_engines::exit_is_an_engine_error_and_the_trace_keeps_the_last_log` in tests/runner.
