# A failed fsync undoes its writes at once

**Found.** A review of the journal and the history. Linux keeps those writes readable and loses them later, so an engine that restarts and
trusts them passes.

**Cause.** The simulated disk discards the writes when it reports the error.

**Not fixed.** This was decided by argument, not tried. Every release documents that an engine survives `storage_error` by exiting and
recovering as from a crash, and that is exactly the behavior that would fail. An engine survives the delayed loss only if each start
rewrites all that it may have recovered from the page cache. So the change would fail the engines that follow the manual, and it needs a
fault kind of its own that an engine declares, which is a new feature. See [Storage errors, evictions and tabs](storage-faults.md).

[oracles_failed_fsync_undoes_writes](../tests/known-issues/bugs/oracles_failed_fsync_undoes_writes) is expected to fail.
