# `cpuid` and `rdtsc` can stay real in the process host

**Found by** a review of the journal and the history. A replay then differs on another processor.

**Cause.** The instructions are not patched in code that is generated at run time, or in a short stripped function between two tables.

**Not fixed.** [process_generated_cpuid_is_real](../tests/known-issues/bugs/process_generated_cpuid_is_real) reads the real brand string from generated code.
See [Fidelity of the process host](linux-fidelity.md).
