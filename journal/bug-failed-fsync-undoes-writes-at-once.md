# A failed fsync undoes its writes at once

**Found by** a review of the journal and the history. Linux keeps those writes readable and loses them later, so an engine that restarts and trusts them passes.

**Cause.** The simulated disk discards the writes when it reports the error.

**Not fixed.** It has no test yet. See [Storage errors, evictions and tabs](storage-faults.md).
