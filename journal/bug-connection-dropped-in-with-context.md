# A `Connection` that was dropped in `with_context` stayed open

**Found.** An independent reading of the Rust SDK.

**Cause.** Its destructor found the context in use, and treated that like a crash.

**Fix.** It spawns a task that closes the connection in the same handler.

**Cost.** None.

**Test.** `connection_that_is_dropped_inside_with_context_closes` in the runtime tests of the SDK.
