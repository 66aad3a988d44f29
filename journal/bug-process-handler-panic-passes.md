# A caught panic or a crashed child passed in the process host

**Found.** An independent test of the process host. The template passed 40 of 40 seeds although an axum handler panicked in each idle poll.
A forked child that died of `SIGSEGV` passed too.

**Cause.** The host reported only the end of the main process.

**Fix.** A line of output that is Rust's report of a panic, or that of Go's `net/http`, is an `engine_error`. So is a child that dies of the
signal of a fault or of `abort`, unless another process sent it. After a storage error under `exits_on_storage_error` the program goes on,
as it would on Linux.

**Cost.** Two substring searches for each line of output. A program whose children crash on purpose now fails, as do 3 of CPython's
2,961 tests. At first the node ran on to the end of its handler, so a later test was blamed; it now stops at the crash.

**Test.** `process_host::panic_that_the_program_catches_is_an_engine_error`, `crash_names_its_source_line` and
`child_that_exits_or_is_killed_has_not_crashed`. The last child of the action `repeated_fork` now proves its fault through a signal handler.

**Other options and limits.** `panic = "abort"` in the Cargo profile would miss programs with a `build_command`. It would also turn a
handler's panic after a storage error into a restart, which hides a poisoned mutex.

**A silent hook,** or a redirected stderr, still hid a panic. `syncsim build` now replaces the first two instructions of `rust_panic`, which runs after the hook, by a trap.
The host emulates them, and records the stack unless `resume_unwind` is on it, which libraries use for control flow. The same test has these cases, and the
expected-failure test passed once the trap existed. It costs one trap for each panic.

**Not fixed** for a stripped program with such a hook: [process_silent_panic_passes](../tests/known-issues/bugs/process_silent_panic_passes). It has no symbol for the function. `_Unwind_RaiseException`
has one, but there a panic cannot be told from `resume_unwind` without symbols either.

An independent test of that fix found that each `resume_unwind` loaded the symbol tables again, for 9 ms, so 3,000 of them were a `handler_timeout`. The host now remembers
such a call's return address. The test's program makes 5,000.
It also found that Debian's standard library, in `/usr/src/rustc-VERSION`, counted as the engine's code, which ended the search for `resume_unwind`. The search no longer depends on that.
