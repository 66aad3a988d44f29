# A TypeScript read that threw a storage error failed the next handler

**Found by** an independent test of engines. Under `storage_error`, a correct engine whose `listItems` passed on `EIO` failed `engine_error` in 4 of 16 seeds.

**Cause.** The runner postponed the read, but the host kept the exception as the failure of the process, and repeated it in every response. A read that had waited reported it in the response of a timer or a sync.

**Fix.** Once a process has met a storage fault, the exception of a read is that read's outcome. The runner then repeats the read or fails the engine, as for a Rust client.

**Cost.** After a storage fault, the exception of a waiting read that the runner has abandoned is not reported.

**Test.** `typescript_stored_state::read_that_throws_a_storage_error_is_repeated`, which failed without the fix. Its other engine, whose reads keep throwing, still fails.
