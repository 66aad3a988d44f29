# `/proc/self/fd/N` of an unlinked file reads as empty

**Found by** an independent test of the hosts' fixes. A temporary file that is opened through that path shares the writer's offset, without `unsupported`.

**Cause.** The host duplicates the descriptor if its file has no path.

**Not fixed.** `tests/known-issues/bugs/process_reopened_unlinked_file_is_empty` is expected to fail.
