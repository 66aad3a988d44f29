# A worker ignored the registry of a restored farm

**Found by** an independent test of the operator's tools. All store machines and the operator's directory were restored from before a renewal that the worker had saved. The worker called the old address without end.

**Cause.** Neither registry superseded the other, so the copy in the worker's cache stayed in force.

**Fix.** A worker or client also takes a registry of its authority that has a later key of a store node, and no earlier one. Taking only the address was rejected, because the next save would overwrite the file that had it.

**Cost.** That worker forgets a renewal, or a revocation of a team or a worker, until the authority has it again. Store nodes forget none.

**Test.** `worker_finds_a_replacement_from_a_directory_that_lacks_its_renewal`. It was not run without the fix; the finder's script failed before and passes now.
