# The process host took a workspace's binary from `PATH`

**Found by** a reading of the code that packages programs.

**Cause.** `cargo build --bins` omits a binary with unselected `required-features`, and those of other members. The command then named whatever `PATH` had, such as an earlier `cargo install`.

**Fix.** A program that the workspace declares but has not built is refused. That costs one more `cargo metadata`.

**Test.** `unbuilt_binary_of_the_workspace_is_not_taken_from_the_search_path`. We did not run it without the fix.
