# A crash is a `handler_timeout` if a child has inherited the engine's stdout

**Found** while writing a test of the known issues. A stdio engine started `sleep 600` and later crashed. The seed got `handler_timeout` after 3 minutes, and not `engine_error`.

**Cause.** The runner waited for the end of the pipe, which the other process kept open.

**Fix.** At each poll timeout, the runner asks whether the child has exited. If so, and a further poll finds no output, that exit is the result. A launcher that exits with 0
may have left the engine running, so then the processes that read the requests must have exited too.

**Cost.** Such an execution takes 0.2 s longer than one whose pipe ends.

**Test.** `process_tree::exit_is_noticed_*` in the conformance suite. The expected-failure test failed before the fix and passes with it.
