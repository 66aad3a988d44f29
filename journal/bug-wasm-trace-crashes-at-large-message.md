# `trace` of a wasm build crashed at a large message

**Found by** an independent test of wasm builds. With edits of 1 MB, one message of the Rust template had 43 MB. `trace` exited with 3 and `internal_error`, while `replay --seed`
and the native build passed.

**Cause.** The wasm runner's observer heap is a static 64 MiB, and `write_message` encoded the whole record into a doubling `Vec` on it.

**Fix.** The runner computes a record's length, and then streams its encoding to the executor. A saved build keeps the defect.

**Cost.** A wasm runner encodes each record of a trace twice.

**Test.** `record_larger_than_the_observer_heap_is_traced` in tests/runner/tests/wasm.rs. The finder's case failed before the fix.
