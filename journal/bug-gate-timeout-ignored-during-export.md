# `--timeout` was ignored during the export

**Found by** an independent test of the commands. If the farm failed during the export, `run --farm --timeout 5s` took 302 s.

**Cause.** The client's retry timeout was shortened only by an interruption before the export.

**Fix.** The client has a deadline. It ends retries then, and a later call gets 3 s. `run` and `campaign export` set it.

**Test.** `deadline_ends_the_retries_and_leaves_a_later_call_some_time` in crates/syncsim-farm/tests/client.rs.

**Rejected.** Aborting the export at the deadline would drop the results of a healthy farm, which `--timeout` promises to write.
