# An engine's panic is blamed on the simulator because of its directory's name

**Found by** an independent test of the Rust SDK. A panic in the workspace member `notes-syncsim-runner` was the harness error `internal_error`, without a failure file, in 5 of 5 seeds. As `notes-runner`, it was `fail`.

**Cause.** `attribute_crash` of crates/syncsim-runner/src/termination.rs tests whether the location contains `syncsim-runner/src/`, or the same for the core and the generator.

**Fix.** Whole components of the path must match. `classify_frame` of the executor had the same mistake, also for a directory that ends in `syncsim`. A saved build keeps its own check.

**Tests.** `panic_in_the_simulator_is_not_the_engines_even_inside_a_handler` and `package_whose_name_ends_like_one_of_the_sdk_belongs_to_the_engine`. We did not run them without the fix.
