# A damaged cache of compiled wasm modules changed results

**Found by** a review of the executor. We then flipped one bit of the cached file before each of 30 replays of a passing seed. Six died of a signal, one exited with 2, and one
gave `internal_error` with another trace hash.

**Cause.** wasmtime's cache compresses machine code without a checksum, and runs whatever decompresses.

**Fix.** The executor keeps the compiled modules itself, each after a digest that also covers the module and the compiler's settings. It compiles again if that differs.

**Cost.** The files are not compressed, so the cache keeps only 16. Loading one needs an `unsafe` call. Each module is compiled once more after the upgrade.

**Test.** `damaged_file_is_replaced_and_an_intact_one_is_used` in the executor's `wasm/disk_cache.rs`. It tests the new code, so only the replays ran without the fix. With it, 6 of 6 replays after a flipped bit had the right hash.

**Other options.** A digest beside wasmtime's cache could be compared only after wasmtime has parsed the damaged file.
