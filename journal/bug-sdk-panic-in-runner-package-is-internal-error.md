# An engine's panic is blamed on the simulator because of its directory's name

**Found by** an independent test of the Rust SDK. A panic in the workspace member `notes-syncsim-runner` was the harness error `internal_error`, without a failure file, in 5 of 5 seeds. As `notes-runner`, it was `fail`.

**Cause.** `attribute_crash` of crates/syncsim-runner/src/termination.rs tests whether the location contains `syncsim-runner/src/`, or the same for the core and the generator.

**Not fixed.** It has no test yet, because one must compile the SDK.
