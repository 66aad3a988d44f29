# A power loss during a resume deleted all verdicts

**Found by** an independent test of durability. On XFS, a power loss while `run` resumed left empty configuration files. The next `run` took that for lost data and deleted the store.

**Cause.** The new addresses were renamed over durable files without a sync. `has_majority_data` then treated any error in reading a configuration as lost data.

**Fix.** A configuration that replaces a file is synced before its rename. Only an absent `store.json` counts as lost data; any other error ends the command and names the file. The marker is synced, and a farm without one is refused instead of deleted.

**Test.** `resuming_syncs_each_configuration_before_it_replaces_the_old_one` and `damaged_configuration_or_marker_does_not_delete_the_local_farm` in crates/syncsim-cli/tests/end_to_end/saved_results.rs.
