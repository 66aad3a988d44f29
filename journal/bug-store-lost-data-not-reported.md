# A client missed a loss once the restored log had passed its position

**Found:** by an independent test of the store. After a restore and some traffic, a client with its old `state.json` listed no campaigns and
exited with 0.

**Cause:** The client only checked that the term and the index had not decreased.

**Fix:** Terms are unique now ([see there](bug-operator-rollback-across-restore.md)). When the term changes, a client or worker asks for the
term at its last confirmed index.

**Cost:** One more request for each client after a change of the leader.

**Test:** `a_client_reports_its_lost_entry_after_the_restored_log_has_passed_it` in `syncsim-store/tests/store/restore.rs`; the audit of
operations.

**Tried:** At first a read confirmed the last applied entry. Moving a single node with a fresh backup then reported a loss, of the blank
entry from the restart after the backup. A read now confirms the last command.
