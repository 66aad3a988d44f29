# The function of `exposeState` read an empty disk

**Found by** an independent test of engines. A violated invariant over a file passed every seed. A first read of `node.storage` there also left the engine with an empty copy of its store, so a correct engine failed.

**Cause.** Every query got the answers of an empty disk, which are meant for module-level code and checks.

**Fix.** Only the runtime of the engine's definition gets those. A storage error that leaves the function is `unsupported`, because the real engine never makes this call.

**Cost.** A round trip for each such read.

**Test.** `typescript_stored_state::exposed_state_reads_the_disk_of_its_node` and `storage_error_in_the_exposed_state_does_not_blame_the_engine`. Both failed without the fix.
