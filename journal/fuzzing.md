# Fuzzing the decoders

Scenarios, failure files and builds come from users, and farm messages from the network, so a panic
or an unbounded allocation in their decoders is a defect.

**Set-up.** libFuzzer's coverage flags work on stable Rust, so the targets need neither a nightly
toolchain nor cargo-fuzz. There is no sanitizer: the decoders are safe Rust, except for zstd. Without
one, libFuzzer does not see allocations, so `scripts/fuzz` limits the address space instead. The build
file's and the stdio protocol's modules are included by path, which avoids compiling wasmtime.

**Byte mutation alone found nothing** in ten minutes on each of ten targets (62.6 million executions).
Both findings came from boundary values that were written by hand during that run:

- `duration = "18446744073709551615s 1000ms"` panicked inside humantime 2.4, which carries nanoseconds
  into seconds only above 10^9. Every format with a duration had it. `time::parse_duration` now adds the
  terms with a checked sum first. Limiting the number of digits was rejected, because terms in years or
  minutes reach the same total with fewer digits.
- A log-normal `client_count` above its `p99` could yield a plan with 1,000,130 memberships, above the
  limit of 1,000,000, so the seed was a harness error. The scenario targets cannot reach this, because
  they generate only small plans.

A mutator that replaces decimal numbers with boundary values was added afterwards.

Six scenarios at the limits (10,000 clients, a million edits, 100,000 faults of a kind, 1,000 phases or
tiers) took at most 1.5 s of CPU time and 464 MiB to generate or refuse.

**The wire layout test** traces the `Deserialize` implementations instead of encoding hand-written
samples, so a new variant or field is covered without a change to the test.
