# `files = ["."]` put output directories into the build

**Found by** an independent reading of the commands. The default output directory lies in the project. Each campaign thus changed the next build's digest, and an unfinished one added its private keys.

**Cause.** The walk of a listed directory had no exceptions.

**Fix.** Stdio and process projects skip `syncsim-output`, and any directory with `campaign.json` and `builds/`, unless it is listed itself.

**Test.** `output_directories_are_not_among_the_files_of_a_project` in crates/syncsim-executor/src/project/command.rs.

**The first fix was incomplete.** An independent test found the keys of a `farm init` directory in a build, and an output directory that had
lost its `builds/`. A farm's directory, each role's directory and any result beside campaign.json are now recognized too.
