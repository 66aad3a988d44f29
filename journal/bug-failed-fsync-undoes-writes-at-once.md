# A failed fsync undoes its writes at once

**Found by** a review of the journal and the history. Linux keeps those writes readable and loses them later, so an engine that restarts and trusts them passes.

**Cause.** The simulated disk discards the writes when it reports the error.

**Not fixed.** In [oracles_failed_fsync_undoes_writes](../tests/known-issues/bugs/oracles_failed_fsync_undoes_writes), 9 of 24 seeds find a file shorter right after its failed sync.
See [Storage errors, evictions and tabs](storage-faults.md).
