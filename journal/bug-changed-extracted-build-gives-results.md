# A damaged extracted build gives results

**Found by** a review of the journal and the history. A failing disk that changes a file's content without its metadata causes `nondeterminism` in every campaign with that input, until the machine's results are discarded.

**Cause.** After the extraction, only the metadata is checked.

**Not fixed.** [workers_extracted_build_changes_silently](../tests/known-issues/bugs/workers_extracted_build_changes_silently) changes a file on tmpfs through a shared mapping, which keeps its timestamps.
See [Keeping a machine's faults out of results](machine-faults.md).
