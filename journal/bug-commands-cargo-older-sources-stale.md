# Two changes with older modification times left an outdated Cargo build

**Found by** an independent test of the commands, with `cp -p` and the effect of `rsync -a --delete`.

**Cause.** Any path with `/registry/src/` counted as a downloaded package, also that of a crate named `registry`. And only files that still existed were compared,
so a deletion in a directory of `rerun-if-changed` went unnoticed if the directory got an older time.

**Fix.** Only the directories in Cargo's home are exempt. A recorded file that is missing, in a directory that is not newer than the last build, makes everything compile again.

**Cost.** One `stat` for each recorded source. It was not measured.

**Test.** `cargo::tests::older_source_and_deletion_are_compiled_in_a_package_named_registry` in the executor. It was not run without the fix; the finder's script was.
