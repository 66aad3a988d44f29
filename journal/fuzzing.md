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

## Messages between store nodes

Decoding alone would test only postcard, so `peer_messages` starts a real node on the farm simulation's
disk in memory. The input is the responses that it gets during recovery and the requests that follow.
The seed inputs are recorded from three real nodes, and cover both recovery paths, snapshots and elections.
An execution takes about 8 ms. The first seeds had 15 KiB of documents and found nothing in 6,000 executions;
with seeds of 4 KiB and a mutator for varints, the first finding took 5,400.

| Finding | Can a correct peer cause it? | Fix |
| --- | --- | --- |
| A snapshot newer than its leader's vote made openraft panic | No | `peer/validation.rs` checks each message |
| An append that contradicts an applied entry made openraft panic | No | It is rejected unless the leader is deposed. A first check, of the message against itself, did not help. |
| A candidate adopted a peer's vote for itself in a later term, and then won the earlier term, which broke openraft's state invariant | Yes, after the node has lost its disk: an earlier run asked for that vote | The vote is adopted without its node ID, so the node becomes a follower |
| A node copied entries of a term above every vote that it had seen, led an earlier term, and openraft panicked | Only one of 0.1.0 whose log file was deleted | Recovery ends by raising the vote to that of the last entry. The first guess was an append result that does not fit its request, which is now rejected too. |

The third was found by openraft's debug validation (`validit`). That is now off in `fuzz/Cargo.toml`, because
a peer that contradicts an entry which is committed but not yet applied also trips it. Turn it on to look
for more of that kind.

## The wire layout test

It traces the `Deserialize` implementations instead of encoding hand-written
samples, so a new variant or field is covered without a change to the test.

## A later run of all targets

With new corpora, two of the eleven targets failed within two minutes, although both had passed ten minutes before.

| Finding | Fix |
| --- | --- |
| An event index of 2^64 - 1 from a runner overflowed the event count. Release builds wrap. | That sum and three like it saturate. |
| A snapshot row with a truncated key made the store panic when it listed its builds. | The receiver verifies each row's checksum, which covers the key. Before, only the sender did. |

One passing run is therefore weak evidence. After the fixes, those two targets passed nine runs of ten minutes each.

## Ten further targets

The targets that only decode found nothing. Those that use the decoded value did: `remote_calls` answers each call with a real world,
and `shrink_state` resumes the search. [The review](code-review.md) has their findings. `store_requests` starts three nodes for each
input and reaches only about 30 inputs a second, so its pass is the weakest evidence.

`peer_messages` could no longer record its seed inputs, because they named campaign 1 and IDs had become random. CI only lints
the targets, so nothing had noticed.

The HTTP parser of the JavaScript host ran once on 15.8 million mutations of the corpus of `stream_bytes`, without coverage
guidance. It gave the same messages and errors for whole and for divided input.
