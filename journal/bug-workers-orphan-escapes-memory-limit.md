# An orphaned process escapes the memory limit

**Found by** an independent test of the hosts' fixes. A process that a subshell starts in the background holds 200 MiB under a limit of 32 MiB, and the seed passes.

**Cause.** The process tree follows parent IDs, and the runner becomes a subreaper only when it ends the processes. Inferred: the CPU timeout misses such a process too.

**Fix.** The child becomes a subreaper before its `exec`, which keeps that attribute. So an orphan stays in its tree, for memory and for CPU time. Making the runner the
subreaper was rejected: in a build of several parts, it could not tell whose orphan a process is.

**Cost.** A child that waits for any process also gets the orphans, as the first process of a container does.

**Test.** The case `orphan` of `process_tree::memory_limit_applies_*`. The expected-failure test failed before the fix and passes with it.
