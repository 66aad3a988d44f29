# A deep custom state failed a correct stdio engine

**Found by** an independent test of the stdio host. A state of 150 levels was a protocol violation. In the same code, a response with both `error` and `fault_point` passed, and so did
clients whose states differed in the first of two equal keys.

**Fix, in part.** The first two are fixed with [the exact states](bug-javascript-different-floats-converge.md).

[Repeated keys and lone surrogates](bug-stdio-duplicate-key-passes.md) were fixed later.
