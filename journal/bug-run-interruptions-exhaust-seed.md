# Seven interruptions of a local run with 3 store nodes exhausted a seed

Found by an independent test of resumed runs. A correct engine got `attempts_exhausted` for a long seed.

**Cause.** [Saved leases](bug-known-seed-kills-leader-no-verdict.md) count a worker that is lost with the leader. Only a farm of one node was taken for a local run.

**Fix.** A store node that `run` has started, which it knows from `--parent-process-id`, saves no lease. Releasing leases at shutdown would not cover a killed run.

**Cost.** In a local run, a seed that takes down its worker and the leader gets no verdict. By reading, stopping a whole shared farm seven times during one seed still exhausts it.

**Test.** `resumed_local_run_inherits_no_lease`.
