# A Rust engine beside another host saw a random `argv[0]`

**Found.** An independent test of the process host. Two replays of one seed had different trace hashes.

**Cause.** The child process got the path of the extracted build as its name.

**Fix.** It gets `syncsim-runner`, as a linked engine does.

**Cost.** None.

**Test.** `mixed_hosts::rust_engine_beside_another_host_has_a_constant_program_name`.

**Other options and limits.** Two Rust versions ran with address randomization, because the runner that embeds them has child processes in other
builds. That runner now also executes itself again without it, which costs one `exec` at its start, and turns it back on for its children. The
action `read_library_address` in `remote_engines` of tests/runner covers that.
