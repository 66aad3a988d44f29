# A crash is a `handler_timeout` if a child has inherited the engine's stdout

**Found** while writing a test of the known issues. A stdio engine started `sleep 600` and later crashed. The seed got `handler_timeout` after 3 minutes, and not `engine_error`.

**Cause.** Inferred: the runner waits for the end of the pipe, which the child keeps open. With the child's stdout redirected, the seed fails at once.

**Not fixed.** [workers_inherited_stdout_hides_exit](../tests/known-issues/bugs/workers_inherited_stdout_hides_exit) shows it.
