# A script that terminates another process hides an engine's error

**Found by** an independent test of the hosts' fixes. The script killed a background process and waited for it after the engine had exited with 1. 5 of 6 seeds got `attempts_exhausted` and no failure file. Release 0.2.0 gives `engine_error`.

**Cause.** [The detection of kills behind a script](bug-workers-killed-engine-behind-script.md) takes any `Terminated` line at the end of stderr for a kill of the engine.

**Fix.** `Terminated` counts only if the script exits with 0. A script that passes its engine's status on reports a kill as 143.

**Test.** `notice_of_a_terminated_process_does_not_hide_an_error_status` in hosts/stdio/src/exit_signal.rs.

**Left.** A SIGTERM behind `engine || exit 1` is an `engine_error`, and a script that ends its own child with `kill -9` still hides the engine's error.
