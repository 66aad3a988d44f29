# `farm up` failed with a fixed worker port, and killed healthy nodes

**Found:** by an independent test of the operator's procedures.

**Cause:** Both workers bound the same port. After any exit, the command killed all that it had started.

**Fix:** Only the first worker gets the fixed port. After a failure the other nodes keep running, and the command says how to stop them.

**Cost:** None.

**Test:** `two_workers_start_with_a_fixed_port` and `corrupt_node_does_not_stop_the_start_of_the_others` in
`syncsim-cli/tests/end_to_end/store_faults.rs`.

**Tried:** One worker for a fixed port, which would give up the second worker's tolerance of a pause.
