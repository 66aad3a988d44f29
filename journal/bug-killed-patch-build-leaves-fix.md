# A killed build with `--fix-patch` left the fix for the next run

**Cause.** A `build_command` that keeps its artifacts at an absolute path shares them between the patched copy and the user's checkout. A second build of the reverted copy
overwrote them. After a kill, the artifact with the fix was newer than the user's sources, so the next plain `run` tested the fix and passed. So did a run after a failure of the
second build, and one that ran at the same time as the patched build.

**Fix.** Each checkout has a record in the cache directory. A patched build locks it exclusively, and syncs the patched paths to it before it runs the command. Only a successful
second build clears it. Every build of a project with a `syncsim.toml` takes a shared lock, and sets the modification time of the recorded files to the present.
A build tool can outlive the killed command and write the fix later, so the build is refused while a process has its working directory in the copy.

| Other option | Why not |
| --- | --- |
| Repeat the second build before the next plain one | A copy that cannot be built, such as one with a path dependency outside the checkout, would block every later build. |
| Refuse until the user deletes the artifacts | The command does not know where they are, and cannot see that they are gone. |
| Let the tools inherit the lock | A daemon, such as Gradle's, would hold it after a successful build too. |

**Limits.** Builds outside syncsim, and those with another cache directory, do not read the record.

**Tests.** `tests/known-issues/regressions/gate_killed_patch_build_leaves_fix`, and the three tests `plain_build_*` of the project crate.
