# An engine's own panic hook hid its panics

**Found.** An independent test of containment. An engine called `set_hook` and caught its panics. 10 of 10 seeds passed.

**Cause.** Only the runner's hook detected panics, and the engine had replaced it.

**Fix.** The hook owns a guard. The standard library drops a replaced hook after it has released its lock, so the guard installs the hook
again, in front of the new one.

**Cost.** None.

**Test.** The action `panic_with_own_hook` of `crashes_are_engine_errors_at_their_source_line` in tests/runner.

**Other options and limits.** A check after each handler would miss a panic in the handler that sets the hook.

**A hook that is taken and kept.** `take_hook` runs no code of the hook, so the usual way to silence a panic (take the hook, catch, put it
back) still passed. With glibc, the runner now also defines `_Unwind_RaiseException`. An exception of Rust that reaches it has bypassed the
hook, or comes from `resume_unwind`. The runner catches it there. If its payload is a string and a test panic does not reach the hook, the
execution fails `panic at FILE:LINE`; otherwise the unwinding goes on. The symbol is weak, so a statically linked unwinder causes no
link error. It costs one more catch for each `resume_unwind`. The tests are the action `panic_with_kept_hook` and
`unwinding_without_a_panic_is_no_error` in tests/runner; they were not run without the fix.

Telling the two apart by the caller's address was rejected, because link-time optimization may inline either. A `panic_any` with another
payload under a kept hook equals a `resume_unwind`, and passes. So does any such panic on macOS or with musl.
