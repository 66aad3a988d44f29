# In a wasm build, three kinds of crash got other results than natively

**Found by** an independent test of wasm builds. A blocked `recv` was `handler_timeout` instead of `deadlock`, `exit(0)` was `abort`, and a stack overflow
with large frames was an access out of bounds. We then found other results for `Condvar::wait` and a recursive `Once`.

**Cause.** Without threads, parking does nothing, so a channel spins, and `exit` is a trap. The executor recognized an overflow by a backtrace of 128 frames.

**Fix.** The executor overwrites two functions when it loads the module. `mpmc::Context::new` runs only when a channel is about to block, and now traps. `process::exit` passes its
status to an export. After an access out of bounds, the executor calls an export that needs 256 bytes of stack, and traps if that is exhausted. The panic hook knows the other two waits.

A saved build lacks both exports. It is therefore not changed, and keeps its results: 12 seeds of a build of 0.2.0 that calls `fs::metadata` kept their hashes.

**Cost.** Each load of a module demangles its symbols, and validates it once more if it contains `exit`.

**Test.** `exit_has_its_status`, `wait_for_another_thread_is_a_deadlock` and `stack_overflow_with_large_frames_is_recognized` in tests/runner/tests/wasm.rs. Each failed
before the fix. `channel_that_never_blocks_passes` is the control.

**Wrong guess.** `exit` was to store its status in memory before it traps, but its body of 9 bytes is one too short for that.

**A held `RwLock`** was `abort`, because its stub aborts without a message. The executor now reports an abort as `deadlock` if the line tables place it in that stub.
The first attempt failed the test: LLVM had merged two traps of one function, and the result had no source line. So wasm builds pass `-enable-tail-merge=false`, which made the test's module 0.2% larger.
The actions `wait_for_read_lock` and `wait_for_write_lock` of the same test cover it.

**Not fixed.** A loop around `thread::park` stays `handler_timeout`. `unpark` is an empty inline function: a function that unparks and parks compiles to the same
code as one that only parks, and only the second blocks natively. Calling every timeout in `park` a deadlock would blame a correct executor on a slow machine.
[wasm_deadlock_has_other_kind](../tests/known-issues/bugs/wasm_deadlock_has_other_kind) is expected to fail.

**Limits.** Link-time optimization may inline the two overwritten functions, which restores their earlier results.
