# The function of `exposeState` read an empty disk

**Found by** an independent test of engines. A violated invariant over a file passed every seed. A first read of `node.storage` there also left the engine with an empty copy of its store, so a correct engine failed.

**Cause.** Every query got the answers of an empty disk, which are meant for module-level code and checks.

**Fix.** Only the runtime of the engine's definition gets those. No storage error is injected while a node of any host reports its state, because the real engine never makes this call.

**Failed attempt.** The first fix made an exception with the code `EIO` `unsupported`. An independent test found that an engine which wraps that error was then blamed.

**Cost.** A round trip for each such read.

**Test.** `typescript_stored_state::exposed_state_reads_the_disk_of_its_node` and `exposed_state_meets_no_storage_error`. The first failed without the fix, and the engine of the second with the first fix.
