# A wasm build dropped `build.rustflags`

**Found by** an independent test of a user's workflow. A defect behind `--cfg` failed natively, and passed as wasm.

**Cause.** Cargo takes flags from the first of four sources that has any. We added our flag to `target.wasm32-unknown-unknown.rustflags`, which hid `build.rustflags`.

**Fix.** The flag joins the source that is in effect. No stable command prints the configuration, so `cargo tree` runs with an unknown flag in `CARGO_BUILD_RUSTFLAGS`, and fails if that source applies.

**Test.** `wasm_build_keeps_the_configured_flags`, which we did not run without the fix.
