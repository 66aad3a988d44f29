# A client that never finished starting was reported as a lost edit

**Found.** A library that waited forever for a message of its worker. The report said "All clients agree on a wrong state" with `missing_edit`, and nothing about the start.

**Cause.** A client that is loading shows nothing and queues its edits, and the oracles of the settled state saw only that.

**Fix.** If `convergence`, `durability`, `recovery` or a missing acknowledgement fails for a client whose start is still unfinished and overdue, the failure becomes
`settlement` with `unfinished_start`. Its details keep the original. That covers every host that reports loading, and the restarts of the later stages.

**Other option.** Failing each client that is still loading after settlement is simpler. But a start may wait for anything, such as a document that no edit of the plan has
created, so engines that pass would fail. The fix changes no pass.

**Cost.** None while an execution passes.

**Test.** `oracles::client_that_never_finishes_starting_is_named_as_the_cause` in the simulator tests of the core.
