# A shared target directory gave the other checkout's executable

**Found by** an independent test of a user's workflow. After `--previous-engine`, `--engine .` ran the old version and printed PASS.

**Cause.** Cargo identifies a package by its path within the workspace, and judges freshness by modification times. Two checkouts thus share one fingerprint.

**Fix.** Each workspace root is compiled in its own subdirectory of the target directory and of `build.build-dir`. That holds for the default directory too, which may be a link or a mount, or already hold another checkout's artifacts.

**Test.** `checkouts_that_share_a_directory_get_their_own_executables` in crates/syncsim-executor/src/project/cargo.rs.

**Cost.** Each checkout compiles its dependencies once, and keeps them on disk.

**Rejected.** `cargo clean -p` at each change of checkout keeps the registry's packages shared, but recompiles the vendored SDK twice for every upgrade test, and needs a lock across commands.

**Older modification times.** A source that `cp -p`, `rsync` or `mv` replaces with an older file misled Cargo too. `source_record.rs` keeps the digest and the time of each file that a dep-info file names, also after
a failed build. If one has changed in a way that Cargo would miss, the checkout's subdirectory is emptied. That costs a full compilation in those cases, and hashing the local sources in each build.
Touching the file would be cheaper, but changes the user's tree, and `-Z checksum-freshness` is unstable.
Test: `source_with_an_older_modification_time_is_compiled`, which we did not run without the fix.

**Build scripts.** One without `rerun-if` instructions depends on its whole package, which no dep-info file lists. Cargo compares only the latest modification time there, so it missed an older file, a deletion and a rename.
`build_scripts.rs` lists the package's files as Cargo does, through `git ls-files` if it can, and without output directories, `node_modules` and nested packages. If their digest has changed, the script's executable is deleted.
Cargo then runs it again and recompiles that package and its dependents. `cargo package --list` was rejected, because it refuses packages that compile. The cost is hashing such a package in each build.
Test: `build_script_without_instructions_runs_after_each_change_of_its_package`. It was written after the fix; the earlier expected-failure test of the older file failed without it and passed with it.

**Excluded files.** An independent test of that fix found that it ignored `package.exclude`. A change of an excluded file ran the script again, so one that embeds the time gave another digest.
`include` and `exclude`, also those of the workspace, now go through the `ignore` crate, which Cargo uses for them. A script that reads an excluded file is then as stale as under `cargo build`.
Test: `inputs_are_the_files_that_include_and_exclude_select`, written with the fix; the earlier expected-failure test showed the bug.
