# An engine's own panic hook hid its panics

**Found.** An independent test of containment. An engine called `set_hook` and caught its panics. 10 of 10 seeds passed.

**Cause.** Only the runner's hook detected panics, and the engine had replaced it.

**Fix.** The hook owns a guard. The standard library drops a replaced hook after it has released its lock, so the guard installs the hook
again, in front of the new one.

**Cost.** None.

**Test.** The action `panic_with_own_hook` of `crashes_are_engine_errors_at_their_source_line` in tests/runner.

**Other options and limits.** A check after each handler would miss a panic in the handler that sets the hook. An engine that takes the
hook, keeps it alive and never calls it still hides a caught panic, because `take_hook` runs no code of the hook.
