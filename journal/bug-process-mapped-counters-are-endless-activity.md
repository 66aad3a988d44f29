# A JVM with default flags failed `endless_activity`

**Found.** A Kotlin client, in a run without faults. `-XX:-UsePerfData` made it pass.

**Cause.** HotSpot stores its clock into the mapped file `hsperfdata` every 50 ms. The process host passes each changed page to the simulated disk at the end of the handler,
where it counted as a write: 1,200 a minute, against a limit of 900 for a poll.

**Fix.** The idle budget is about traffic, and such a store causes none: it takes no system call, and Linux writes a dirty page back once in about 35 s. So a store counts as a write only
if the file was synced or its writeback was due. A sync after a store still counts. What a crash keeps, and the trace hash of a store, are unchanged.

**Other options.** Setting `JAVA_TOOL_OPTIONS` changes the program under test, and exempting the path fixes one runtime. Prometheus's multi-process client and LMDB's table of readers use the same technique.

**Cost.** A loop that only rewrites a mapped file, and never syncs or sends, now passes, as a timer that only changes memory always has.

**Test.** `idle::store_into_a_mapping_is_a_write_only_if_it_causes_disk_traffic` in the simulator tests of the core.
