# A Rust engine beside another host saw a random `argv[0]`

**Found.** An independent test of the process host. Two replays of one seed had different trace hashes.

**Cause.** The child process got the path of the extracted build as its name.

**Fix.** It gets `syncsim-runner`, as a linked engine does.

**Cost.** None.

**Test.** `mixed_hosts::rust_engine_beside_another_host_has_a_constant_program_name`.

**Other options and limits.** The related finding that two Rust versions run with address randomization is not fixed. It moves libc's
functions between commands, but not the heap, the stack or the engine's own code: [sdk_previous_engine_randomizes_addresses](../tests/known-issues/bugs/sdk_previous_engine_randomizes_addresses).
