# A damaged extracted build gives results

**Found by** a review of the journal and the history. A failing disk that changes a file's content without its metadata causes `nondeterminism` in every campaign with that input, until the machine's results are discarded.

**Cause.** After the extraction, only the metadata is checked.

**Not fixed.** It has no test yet. See [Keeping a machine's faults out of results](machine-faults.md).
