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

**Handled errors, fixed in part.** When it loads a module, the executor overwrites the stubs for files, sockets and processes with traps. It finds
them by their symbols, and no address changes. Test: `host_access_is_trapped_at_its_source_line`, which passed `fs::metadata` before the fix. Thread
creation still returns its error, because libraries such as rayon then run on one thread.

**Not fixed** where the optimizer has inlined the stub: [wasm_handled_file_error_passes](../tests/known-issues/bugs/wasm_handled_file_error_passes).
Of 13 calls that we compiled with Rust 1.94 at `opt-level=3`, 4 kept a call of their stub. `fs::read`, `read_to_string`, `write`, `read_dir`, `File::open`,
`File::create`, `TcpStream::connect`, `UdpSocket::bind` and `Command::status` did not. We tried to keep the first eight:

| Flags | Stubs kept |
| --- | --- |
| `opt-level=1`, or `opt-level=3` without the MIR inliner | 0 |
| The latter with LLVM's `-inline-threshold=-100000`, which affects the whole simulator | 5 |
| No passes before the link, then `--lto-O3` with `--wrap` for each stub | None: the stubs are internal symbols, and rust-lld crashed |
| LLVM's `-force-attribute` with `noinline` and `optnone` for each stub, at `opt-level=3` | 1 |
| The same in an incremental build, which has no MIR inliner | 6 |

The last two need each stub's mangled name, which differs from crate to crate, so every crate would be compiled twice. A result such as `fs::read(path).is_ok()` is
otherwise a constant, which leaves no instruction to trap. The target `wasm32-wasip1` calls its host for files, but it would change each engine's `cfg`.
