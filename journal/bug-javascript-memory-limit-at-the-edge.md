# Near the memory limit, a JavaScript verdict may depend on garbage collection

**Found by** a review of the journal and the history. Hocuspocus's `release` seed 599 passed with 3,002 of 3,072 MiB, and RxDB's seed 65 exceeded the limit by 11 MiB on one build.

**Cause.** All clients share one process and one limit, which applies to resident memory. That includes garbage.

**Fix, in part.** Each execution is [a new process](bug-known-warm-node-keeps-state.md) without a collector thread or the memory reducer, and [the kernel's peak decides](bug-workers-memory-limit-depends-on-real-time.md)
instead of a sample. Three concurrent executions of Hocuspocus with 200 clients, on an overloaded machine, had peaks of 660, 661 and 660 MiB. The two seeds above were not repeated.

**Cost and tests.** Those of the two fixes.

**The rest has no fix.** A limit must be on resident memory to protect a worker, and that depends on the allocator and the kernel. Some plan is always within that variation of any limit.
Its result is a pass or a failure in one execution and the harness error `memory_limit` in another, and a higher `--memory-limit` gives the verdict.
