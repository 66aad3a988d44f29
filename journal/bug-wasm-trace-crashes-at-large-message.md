# `trace` of a wasm build crashes at a large message

**Found by** an independent test of wasm builds. With edits of 1 MB, one message of the Rust template had 43 MB. `trace` exited with 3 and `internal_error`, while `replay --seed`
and the native build passed.

**Cause.** By reading: the wasm runner's observer heap is a static 64 MiB, and `write_message` encodes the whole record into a doubling `Vec` on it.

**Not fixed.** No fix was tried. [wasm_trace_crashes_at_large_message](../tests/known-issues/bugs/wasm_trace_crashes_at_large_message) shows it.
