# A stopped node's requests could reach its restored peers

**Found:** in one run of `a_client_reports_its_lost_entry_after_the_restored_log_has_passed_it` on an overloaded machine. Two nodes failed an assertion of openraft: their committed log ID
had an earlier term and a later index than their last entry. It did not recur in 200 runs.

**Cause,** inferred: The test runs all nodes in one process, on listeners that stay open. Raft's tasks outlive the node's stop, so the old leader's heartbeat can wait in a listener's queue,
and give the restored nodes a commit index of the abandoned history. A real node's requests end with its process, which the restore recipe stops.

**Fix:** A node's requests to its peers end when it stops.

**Cost:** None measured. There is no test that forces the race.
