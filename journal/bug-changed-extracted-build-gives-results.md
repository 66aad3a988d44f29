# A damaged extracted build gives results

**Found by** a review of the journal and the history. A failing disk that changes a file's content without its metadata causes `nondeterminism` in every campaign with that input, until the machine's results are discarded.

**Cause.** After the extraction, only the metadata is checked.

**Fix.** The executor reads the files again before it returns the first failure of each kind, and periodically. On a difference it drops the result and extracts the build again. Our first version took the expected content from the build file, so an independent test ended a long `replay` by overwriting that file. The extraction now keeps the digests.

**Cost.** One reading of the build for each of at most 64 kinds, and at most 1% of the time otherwise, by construction.

**Test.** `extraction::tests::damage_that_the_metadata_hides_*`. The expected-failure test, in which the damage failed a correct engine, failed before the fix and passed with it.

**Not fixed** for a pass, or a kind that occurred before, between two readings. [workers_extracted_build_changes_silently](../tests/known-issues/bugs/workers_extracted_build_changes_silently) changes a file on tmpfs
through a shared mapping, which keeps its timestamps. Reading up to 2 GiB after each execution of a few milliseconds would still miss a fault that ends before the reading.
See [Keeping a machine's faults out of results](machine-faults.md).
