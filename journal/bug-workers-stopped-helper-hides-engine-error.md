# A script that terminates another process hides an engine's error

**Found by** an independent test of the hosts' fixes. The script killed a background process and waited for it after the engine had exited with 1. 5 of 6 seeds got `attempts_exhausted` and no failure file. Release 0.2.0 gives `engine_error`.

**Cause.** [The detection of kills behind a script](bug-workers-killed-engine-behind-script.md) takes any `Terminated` line at the end of stderr for a kill of the engine.

**Not fixed.** `tests/known-issues/bugs/workers_stopped_helper_hides_engine_error` is expected to fail.

**Tried.** Counting `Terminated` only with status 0 cures this case, but makes a SIGTERM behind `engine || exit 1` an `engine_error`. That lets a machine fault
become a verdict, which is worse, so it was undone. Status and stderr are equal in both cases; the runner would have to learn which process got the signal.
