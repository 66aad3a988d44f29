# A runtime library that was overwritten with the same length gave verdicts

**Found.** An independent test of the workers. A lazily imported module was filled with zeros, and a correct engine got `fail` and
`nondeterminism`.

**Cause.** A file counted as damaged only if it was missing or had another length. Any other state became the new baseline.

**Fix.** The baseline has the digests of the files. One that is unreadable, has other content in the same inode, or was replaced by an empty
or zeroed file is damaged until its content is back. A new hard link to the program no longer counts as an upgrade.

**Cost.** Each process hashes up to 256 MiB of a runtime once. Beyond that, the length and the modification time decide.

**Test.** `runtime_files::tests::replaced_library_is_detected_and_damaged_library_is_refused` in the executor.

**Other options and limits.** Refusing every replacement would stop a fleet at each update of libc. So a rename of a file with other damage
still counts as an upgrade.

**An incomplete copy.** The baseline also has a digest for each block of 4 KiB. A replacement that has only the first blocks, and then nothing or zeros, is damage:
a copy to a full disk leaves such a file. `runtime_files::tests::incomplete_copy_*` tests that, and that a shorter version is accepted; it was not run without the fix.
Ignoring the last partial block would have covered every length, but would also refuse an upgrade that removes a file's last line.

**Not fixed** for other damage, such as a cut within a block: [workers_renamed_truncated_library_gives_verdict](../tests/known-issues/bugs/workers_renamed_truncated_library_gives_verdict).
No fix exists, because an upgrade can rename the same bytes over the same file.
