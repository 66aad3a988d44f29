# One allocation far above the memory limit was an `engine_error`

**Found by** an independent test of the hosts' fixes. 400 MiB under a limit of 256 MiB gave `memory_limit`, and 1 PiB gave `engine_error` with Python's `MemoryError`.

**Cause.** The kernel refuses an allocation that exceeds the machine's memory, so no peak shows it. The size from which it does so differs between machines, and the verdict with it.

**Fix.** The report of a failed allocation counts as `memory_limit`, in stderr and in a response's `error`. It is recognized for Python, Ruby, Java, .NET, C++, Go, Rust and V8.
An exception's type must be in the last line that is no stack frame, so a handled one does not hide a later error. The first version searched that whole line, and an
independent test gave it `ValueError: store failed: MemoryError(NotFound)`. Only the type counts now.

**Cost.** A decoder that allocates a damaged length gets a harness error, as in a linked engine, and no failure file.

**Test.** The case `refused_allocation` of `process_tree::memory_limit_applies_*`, and `memory::tests` of the stdio host. The expected-failure test failed before the fix and passes with it.
