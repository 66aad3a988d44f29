# Seven interruptions of a local run with 3 store nodes exhausted a seed

Found by an independent test of resumed runs. A correct engine got `attempts_exhausted` for a long seed.

**Cause.** [Saved leases](bug-known-seed-kills-leader-no-verdict.md) count a worker that is lost with the leader. Only a farm of one node was taken for a local run.

**Fix.** A store node leaves the file `stopped` at an orderly stop, and its next first leadership ignores saved leases. A resumed `run` writes that file for its nodes,
unless the machine's boot ID has changed since a run that did not end. A first fix saved no lease in a local run. It left a seed that takes down the machine
without a verdict, and seven stops of a shared farm still exhausted a seed.

**Cost.** After a power loss, a resumed campaign waits one lease timeout for its lowest seed.

**Tests.** `farm_inherits_no_lease_after_an_orderly_stop`, which replaces a test of the first fix, and `only_a_reboot_during_the_previous_run_makes_its_end_a_crash`.
They use the new file, so neither could be run before the fix.
