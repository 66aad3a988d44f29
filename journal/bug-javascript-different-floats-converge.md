# Clients with different floats passed `convergence`

**Found.** An independent test of the JavaScript host. Clients that ended with 103.88999999999999 and 103.89000000000001 passed, in 6 of 23 diverged seeds. A correct engine failed 44 of 100 seeds,
because its check got other numbers than it had returned. Python's 2^100 and 2^100 + 1 were equal, and a tree of depth 70 was a protocol violation.

**Cause.** `serde_json` parses floats inexactly without `float_roundtrip`, turns an integer beyond 64 bits into a float, and stops at a depth of 128.

**Fix.** The workspace has that feature. States and the data of edits go through `exact_json.rs` of the stdio host, which wraps a large integer in an
object before parsing and unwraps it in the request of a check. The depth limit is 1,000, and a deeper state is `unsupported`.
A response with both `error` and a `call` or `fault_point`, whose error was dropped, is now a protocol violation.

**Cost.** One more scan of each custom state; not measured.

**Test.** `typescript_isolation::adjacent_floats_do_not_converge` and `deep_state_passes_up_to_the_limit`, and the unit tests of `exact_json` and `read`.

**Other options and limits.** `arbitrary_precision` would apply to every crate of a build, and breaks numbers in internally tagged enums. The state of a
separate previous build that runs as a remote engine still has the depth limit of 128. A lone surrogate in a state is still an error.
