# Fixed addresses in containers, and code before `main`

## Problem

Docker's default profile and gVisor refuse `personality(ADDR_NO_RANDOMIZE)`. Under an equivalent filter a
position-independent runner failed the self-test of the level `full`, so a saved failure exited with 3. A
position-dependent one passed the self-test although its thread-locals moved. gVisor also refuses the seccomp flag
`SPEC_ALLOW` and `PR_SET_TSC`.

Separately, a constructor that read the clock passed every seed with one job: both executions were forks of one server.

## Code addresses

| Option | Result |
| --- | --- |
| Replay at the level `reduced` | A failure that depends on a code address becomes `nondeterminism`. |
| Link the bundled runner with `-no-pie` | Kept, because it needs nothing at run time. It does not help saved builds or a binary from `cargo build`. |
| Shift only the `PT_LOAD` headers, and let the loader derive the bias from `PT_PHDR` | Rejected on paper: the loader would compute the wrong extent of the mapping, and the unwinder would not find the runner. |
| Rewrite the file to `ET_EXEC` at extraction | Chosen. The base is the kernel's own without randomization, so saved hashes stay valid. |

The rewrite is applied on every host, so that every test exercises it. Files with lazy binding or packed relocations are
left alone and still depend on `personality`.

## Thread-locals

A thread with a stack at a fixed address would get fixed thread-locals from glibc, but the server would have two threads,
another `malloc` arena, and its own stack inside the snapshot of process reuse. Copying the variables and the thread's
descriptor and calling `arch_prctl` has none of these effects. The copy's `rseq` area is not registered, so its core number
is set to a negative value, which makes `sched_getcpu` ask the kernel. aarch64 is not done, as it cannot be tested here.

## The cycle counter

The trap is no longer required for the level `full`; aarch64 never had it. An engine that reads the counter is
`unsupported` where the trap works and `nondeterminism` elsewhere, and passes nowhere.

## Before `main`

Two servers alone would miss `time()`, because both usually start within a second. So the overrides answer constructors
with constants, and two servers detect the rest.

Choosing the server by "first or second execution" of a lease fails for hedges and reruns, and each command would need its
own code. Instead `ServerPair` remembers the hashes of the inputs whose latest result came from the first server. The
second server starts only when one executor sees an input twice.

A wrong guess: returning the entropy descriptor to a constructor without opening it. Debug builds of the standard library
check a descriptor before closing it, and aborted.
