# `cpuid` and `rdtsc` can stay real in the process host

**Found by** a review of the journal and the history. A replay then differs on another processor.

**Cause.** The instructions are not patched in code that is generated at run time, or in a short stripped function between two tables.

**Fix.** Each guest's process sets `PR_SET_TSC` and `ARCH_SET_CPUID`, so the instructions fault wherever they are. The simulator runs in those processes too, and its own
instruction, as in the vDSO, is executed with faulting off. `process_host::generated_code_sees_*` tests it, and the expected-failure test passed once `cpuid` faulted.

**Cost.** Two system calls for each process. Machines with and without `cpuid_fault` now differ for a runtime that generates `cpuid`, even with equal processors.

**Not fixed** for `xgetbv`, and for `cpuid` on a machine without that feature: [process_generated_cpuid_is_real](../tests/known-issues/bugs/process_generated_cpuid_is_real). The processor cannot trap them,
and memory that is both writable and executable has no moment at which to patch it. See [Fidelity of the process host](linux-fidelity.md).
