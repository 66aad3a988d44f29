# `runner debug` exited with 0 and printed nothing

**Found.** With `quick` seed 9001 of the Java runtime, which passes under `run`, and under QEMU, whose processor lacks `xsavec`. These were two bugs.

**The seed.** The debug mode moved the runner's thread-local storage to the fixed address that a linked engine needs. That is among a guest's addresses, so it was unmapped when
an idle process got a new guest. The simulator uses no thread-local variable there until it prints the result, and the crash handler's own message crashed the same way.
Seed 9000 happened to end in a process that had not been reused. The server never moved it for a runner with child processes, and now the debug mode does not either.

The first guess was an idle probe that the debug command had not recorded. `strace -f -i` with the fault's address, 0x1f00000000, gave the answer; gdb cannot follow these forks.

**The processor.** A `RunnerError` goes to the executor, which the debug mode lacks. It is now printed, with exit status 3.

The host also no longer needs `xsavec`, or the `xgetbv` that tells which registers are in use. Without them it saves all vector registers with `xsave` at each call. The standard format
differs in one way: `xrstor` loads MXCSR even from an empty state, so a new thread needs its initial value there. No guest sees either format. `SYNCSIM_FORCE_XSAVE` selects that path for the test.

**Tests.** `debug_mode_prints_the_trace_hash_with_either_format_of_the_vector_state` and `debug_mode_reports_a_host_that_cannot_run_the_task` in `process_examples.rs` of the conformance suite.
