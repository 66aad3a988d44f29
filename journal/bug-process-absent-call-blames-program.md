# A program that needs `memfd_create` was blamed

**Found by** a review of CPython's tests that differ in the process host. `os.memfd_create` raised `OSError`, which ends a correct program with `engine_error`.

**Cause.** Sixteen calls, such as `memfd_create` and `io_uring_setup`, fail with `ENOSYS`, so that runtimes fall back. Nothing recorded that, so a program without a fallback was at fault.

**Fix.** If a handler makes such a call and then ends in an error whose text names `ENOSYS`, the seed is `unsupported`, with the call's name.

**Cost.** A defect that crashes in the handler in which the program also printed `ENOSYS` is a harness error instead of a failure. Neither passes. No time was measured.

**Test.** `process_host::failure_for_lack_of_a_call_is_unsupported_and_other_failures_are_not`. It was not run without the fix; a Python backend that calls `os.memfd_create` got `engine_error` before, and `unsupported` after.

**Other options and limits.** glibc and libuv make some of these calls in every start, so blaming each later failure on them would hide every crash of a recovery.
A program that prints no error, or fails in a later handler, is still blamed, as it would be on a kernel without the call.
