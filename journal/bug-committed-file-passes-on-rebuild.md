# A committed failure file can pass on a rebuild

**Found by** a review of the documented limits. A 2-step `ack_before_sync` file of an earlier release's TypeScript template passed on a new build of the same defective source, and was called fixed.

**Cause.** Inferred: a new release changes the timing of the execution, and the shrunk plan no longer hits the defect.

**Not fixed.** [replay_committed_file_passes_on_rebuild](../tests/known-issues/bugs/replay_committed_file_passes_on_rebuild) replays that file.
