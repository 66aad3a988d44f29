# An orphaned process escapes the memory limit

**Found by** an independent test of the hosts' fixes. A process that a subshell starts in the background holds 200 MiB under a limit of 32 MiB, and the seed passes.

**Cause.** The process tree follows parent IDs, and the runner becomes a subreaper only when it ends the processes. Inferred: the CPU timeout misses such a process too.

**Not fixed.** `tests/known-issues/bugs/workers_orphan_escapes_memory_limit` is expected to fail.
