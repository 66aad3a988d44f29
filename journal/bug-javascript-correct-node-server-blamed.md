# Correct Node servers failed for six features of Node

**Found.** An independent test of the JavaScript host. Each of these failed every seed: a test for the main module, `util.parseArgs`, `readLines`, `writeFile` of a handle with an iterable, the callback of
`process.stdout.write`, and `appendFile` with `flag: undefined`.

**Cause.** Each was missing or wrong in the host. `parseArgs` read the host's own arguments.

**Fix.** All six work, and so does `require.main === module`. `close` of a handle waits for its pending calls, and `readableWebStream` is `unsupported`.

**Cost.** None known.

**Test.** `typescript_node_defects::entry_point_is_the_main_module`, and the probes `file_handle_with_iterables` and `stdout_calls_back`.

[A later fix](bug-javascript-fs-callback-before-undefined.md) covers the other differences that this test listed.
