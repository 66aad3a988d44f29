# A deep custom state failed a correct stdio engine

**Found by** an independent test of the stdio host. A state of 150 levels was a protocol violation. In the same code, a response with both `error` and `fault_point` passed, and so did
clients whose states differed in the first of two equal keys.

**Fix, in part.** The first two are fixed with [the exact states](bug-javascript-different-floats-converge.md).

**Still open.** Repeated keys are detected only for the models `notebook` and `rows`, and a lone surrogate in a state is a protocol violation.
`stdio_duplicate_key_passes` and `stdio_lone_surrogate_blames_engine` of tests/known-issues are expected to fail.
