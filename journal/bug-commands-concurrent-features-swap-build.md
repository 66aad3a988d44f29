# One of two concurrent commands got the other's executable

**Found by** an independent test of the commands. Two `syncsim build` commands with different `--features` ran in one checkout of a process project.
In 7 of 15 rounds one build equaled the other command's, without a message. Release 4280301c did so in 3 of 15.

**Cause.** Cargo links every set of features to one path. The checkout's lock ended with Cargo, and the executable was read later.

**Fix.** The lock is held until the build has read the executables, for linked engines and for the process host.

**Cost.** A concurrent build of the same checkout waits that much longer. That was not measured.

**Test.** `cargo::tests::concurrent_build_with_other_features_replaces_no_executable_in_use` in the executor. It fails if the lock is released early, and the finder's script now gives 0 of 15.

**Other options and limits.** A directory for each set of features would compile all dependencies again. A project's own `build_command` is not locked.
