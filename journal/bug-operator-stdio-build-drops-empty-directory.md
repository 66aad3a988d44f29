# An empty directory was missing from a stdio build

**Found.** An independent test of the operator's tools. An engine that listed its empty `migrations` directory failed with `engine_error`.

**Cause.** A build holds only regular files.

**Fix.** An empty directory is stored as the file `.syncsim-empty-directory`, of which extraction creates only the directory. A file name
that is not UTF-8 is refused instead of changed.

**Cost.** An older worker extracts the marker as a file.

**Test.** `process_tree::empty_directory_of_a_project_is_empty_in_its_build` in the conformance suite.

**Other options and limits.** A marker that is extracted would appear in the engine's listing.
