# A wasm build failed with `rustflags` in a `cfg` table

**Found by** the first real wasm builds with each source of `rustflags`. With `target.'cfg(target_arch = "wasm32")'.rustflags`, `getrandom` did not get its flag and refused to compile. The other three sources worked.

**Cause.** The probe passed an invalid flag in `build.rustflags`, and took rustc's error as proof that those apply. But Cargo first calls rustc with them to learn the `cfg` values, and only then selects the tables.

**Fix.** The probe is a valid `--cfg`. `cargo tree` lists a temporary package whose dependency needs it, under the project's configuration.

**Tests.** `build_flags_apply_unless_a_target_table_matches` and `wasm_build_keeps_the_configured_flags`, written after the fix.
