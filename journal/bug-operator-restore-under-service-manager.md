# Nodes of a service manager kept running on deleted files

**Found:** by an independent test of the operator's procedures. The restore recipe deleted the data of running nodes, and a campaign that
they confirmed afterwards was gone after a restart.

**Cause:** `farm down` looked only at its own process ID files, and a node never checked that its open log was still in its directory.

**Fix:** `farm down` and `farm up` exit with 4 while another process has locked a node's data directory. After each commit, and before it
confirms anything, a node checks that `log.redb` is still the file that it has open.

**Cost:** Two `stat` calls for each commit.

**Test:** `node_of_a_service_manager_is_not_reported_as_stopped_and_confirms_nothing_in_deleted_files` in
`syncsim-cli/tests/end_to_end/store_faults.rs`.
