# A saved stack overflow did not replay

**Found.** An independent test of the JavaScript host. 10 of 12 seeds of a recursive engine were saved as failures, and 9 of those files replayed as `nondeterminism`.

**Cause.** The depth of an overflow depends on which functions V8 has optimized. A fork and a new process had different flags, and a fork changed its flags
after 0.7 s of real CPU time.

**Fix.** [Every execution is a new process](bug-known-warm-node-keeps-state.md), with constant flags. V8 then decides by counts of executed bytecode, on one thread.

**Cost.** That of giving up the forks.

**Test.** `typescript_isolation::stack_overflows_at_the_same_depth_in_every_execution`.

**Limits.** The depth still differs between versions of Node, and may differ while line coverage is measured. Disabling the optimizer would remove the
second difference only.
