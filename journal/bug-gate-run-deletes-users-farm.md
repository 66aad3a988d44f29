# `run` deleted a shared farm

**Found by** an independent test of the commands. After `farm init farm` in a complete output directory, repeating `run` deleted the authority's key and every store's data.

**Cause.** `delete_local_farm` selected entries by name, and a shared farm has the same names. `--overwrite` and the start of a local farm used it too.

**Fix.** A local farm has a marker from before its first file until after its last: `disposable` while it is created or deleted, and `initialized` in between. Without a marker nothing is deleted, and a command that needs the directory exits with 2. Earlier releases wrote `initialized` too, so their unfinished campaigns resume.

**Test.** `farm_of_the_user_in_the_output_directory_is_never_deleted` in crates/syncsim-cli/tests/end_to_end/saved_results.rs.

**Cost.** A farm whose creation an earlier release did not finish has no marker, and must be deleted by hand. Recording the farm's ID in campaign.json was the other option. It would not identify a farm whose creation was interrupted before it had an ID.
