# In a wasm build, unsimulated calls get verdicts

**Found by** an independent test of wasm builds. `std::fs::read` returned an error, so the seed passed on a path that production never takes. `thread::spawn` and `thread::sleep` gave `engine_error`. The native build of the same source is `unsupported` in all three cases.

**Cause.** The panic hook of crates/syncsim-sandbox/src/wasm.rs converts only the clock's message into a trap. The stubs of `std::fs` and `std::net` return errors without calling the host, so they would need a check at build time. A deadlock, a blocked `recv`, `exit(0)` and a shallow stack overflow also get other kinds than natively.

**Not fixed.** [wasm_handled_file_error_passes](../tests/known-issues/bugs/wasm_handled_file_error_passes) shows the file access.
