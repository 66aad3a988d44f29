# Reads and edits that wait

## Problem

A TypeScript read that waited 1 ms was `unsupported`, and an async Rust one failed. Real clients read through IndexedDB or
behind a lock that is held across a sync. But the oracles take a read to be one point in time, and a model prepares an
edit, with its text offsets, from several synchronous reads.

## How the simulator waits

| Option | Result |
| --- | --- |
| A nested event loop inside the read | Rejected: other clients' edits need the model, which is in the middle of `prepare_edit`, and a crash would have to unwind the read. |
| Stop the rest of the world while one client waits | Rejected: reading 200 clients would make every other timer late by seconds. |
| Make `Model::prepare_edit` async | Rejected: it breaks every released model. |
| Abort the call, hold the client's inputs, and call again | Chosen. |

The client defers the call and completes it later. Meanwhile it gets only timers and syncs, so its operations do not overlap
and no message changes its state; to the engine that is network latency. An edit is then prepared from one `read_notebook`,
because separate waiting reads could see different states. That costs a whole notebook for each edit, but only for a client
that has deferred a read. The oracles after the barrier are outside the event loop, so they run it until the completion.
They restart the timers that the drain had stopped.

Edits wait only if the engine says so. Released async engines upload inside `apply_edit`, and holding their messages
would deadlock them.

## Holding messages is not enough

A timer can apply messages that arrived earlier, between the instant at which a read looks at the state and its
completion. The edit then has stale offsets, and a correct engine fails. Each cause now carries the tag of the read that
it descends from, so the simulator knows whether a timer or sync is the read's own.

Delaying all foreign timers from the start would block a read that waits for the holder of a lock. So the first attempt
is natural. If it was disturbed, the second delays foreign timers for twice the first one's duration. If that one is
disturbed too, as a read that waits for a periodic tick always is, two equal results in a row are accepted.

False alarms in 1,500 seeds of `quick`, on the reference engine with reads of 300 ms and messages applied in batches every 2 s
(`SlowRead` in `crates/syncsim-reference/tests/waiting_operations.rs`):

| Rule | False alarms |
| --- | --- |
| Accept the first result | 43 |
| Repeat a disturbed read until two results are equal | 15 |
| Also delay foreign timers in the second attempt | 0 |

With a lock that reads wait for, and with edits that wait, 1,500 seeds each passed too.

The delay caused a false alarm of its own: an engine that shows an edit 50 ms after acknowledging it failed
`own_edit_missing`, because its timer was held. The delay now counts as a stall, like a running sync.

`release` found another: in 2 of 16 seeds, a client with slow edits was still working through a burst at the
settlement timeout, and failed `state_changed`. The timeout now starts when the held edits are done.

In 18 of 120 `release` seeds the execution reached a limit of 8 million events. A first attempt had lasted through a suspension
of months, the end of the delay was queued twice as far ahead, and settlement waited for it. The delay is now at most 10 s.
With both fixes, each of the three designs passes those 120 seeds.

A wrong guess: we expected an edit that waits without declaring it to fail `own_edit_missing` at once. The oracle grants
10 s, so such an engine passes unless its edits overlap or get stale offsets.

## Writes of other processes

No delay of its own timers protects a read from another tab. Such a read was repeated, and after 32 attempts two equal results were
accepted. A tab that renews a lease every 200 ms reaches that count. If it then inserts text during the last attempt, the other tab's
edit has stale offsets, and the correct engine failed `misordered_text`.

| After the last attempt | Result |
| --- | --- |
| Go on until the timeout of 60 s | Not built: a correct engine would be `unsupported`. |
| Hold the other processes during one attempt | Not built: the read may wait for their lock, so a last rule is needed anyway. |
| Abandon the read and its edit, and count both as not judged | Chosen. The test has 60 times for that insertion, and all pass. |

## Cost for engines that never wait

Instructions under cachegrind, with and without handles, streams and waiting operations. Trace hashes were equal, and so were the
whole traces of 3,000 `quick` executions of the first two rows.

| Version | Relay workload | Seed 1 of `full_scale.toml` |
| --- | --- | --- |
| Without them | 879.6 million | 2,045.0 million |
| Holding inputs at the top of `handle_input` | +2.3% | +1.2% |
| Holding them only on the way out of the inbox, and stream handlers marked cold | +0.4% | +0.4% |

The test itself is one instruction. The rest seems to have been register pressure from passing each input to a cold function.

## What remains unsound

- A read that is disturbed in every attempt, and whose state changes just after the last one has looked, gives a stale
  edit. So does a read whose own timers change the state after it has looked.
- [Settled clients](bug-slow-reads-extend-convergence-time.md), [busy tabs](bug-busy-tab-skips-edits.md) and
  [periodic timers](bug-known-waiting-read-blames-correct-engine.md) got further rules later.
