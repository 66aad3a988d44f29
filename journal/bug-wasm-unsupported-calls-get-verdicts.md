# In a wasm build, unsimulated calls got verdicts

**Found.** An independent test of wasm builds. `std::fs::read` returned an error, so the seed passed on a path that a native build never
takes. `thread::spawn` and `thread::sleep` gave `engine_error`. The native build of the same source is `unsupported` in all three cases.

**Cause.** The panic hook converted only the clock's message into a trap. The stubs of `std::fs` and `std::net` return errors without
calling the host.

**Fix.** The hook also knows the messages for threads, sleeps, condition variables, process IDs and the environment, and a panic on the
error of a stub. A mutex that is locked twice is `deadlock`, as natively.

**Cost.** None.

**Test.** `host_access_is_trapped_at_its_source_line` and `crashes_are_engine_errors` in tests/runner/tests/wasm.rs. They were not run
without the fix.

**Not fixed.** An engine that handles the error of a file or socket call passes. The plan was to replace the stubs with traps when the
module is loaded. But with Rust 1.94 and `-O`, functions that call `fs::read`, `fs::write`, `File::open`, `File::create`,
`UdpSocket::bind` or `TcpStream::connect` compiled to no call at all, so nothing is left to trap. Only the target `wasm32-wasip1` calls
its host there, and it would change each engine's `cfg`. A blocked `recv`, `exit(0)` and a stack overflow with large frames also still get
other kinds than natively.

[wasm_handled_file_error_passes](../tests/known-issues/bugs/wasm_handled_file_error_passes) is expected to fail.
