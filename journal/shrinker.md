# The order and the passes of the shrinker

## Problem

A failing plan has 5,000 edits, 200 clients and thousands of faults, and the aim is a median of at most 12
steps for at most 10 executions' worth of CPU time. Plain halving cannot do that: with four necessary steps
its first levels alone cost about 12 full executions (calculated), because each candidate is still large.

Figures here are from `scripts/benchmark-detection shrinking` on seeds from 0 and from 1000000, on a shared
machine. The second range was meant for the report, but its outliers led to another pass, so the tables in
docs/bug-detection.md are from a third.

## What was chosen

**Smallest candidate first.** A candidate's cost follows its size, so a slice to two clients and one item
costs almost nothing even when it passes. The slices grow only if the small ones pass. Then every
dimension (barrier, notebooks, clients, idle time, fault kinds, items, steps) gets 2, 4 and 16 chunks
before any gets more. On full_scale.toml, `ack_before_sync` shrank to a median of 3 steps in 51 candidates
and 0.9 executions' worth of CPU time, of which most is the first execution of the original.

**A bound on each candidate.** Removing a suspension from a 100-day plan adds months of heartbeats. A
candidate therefore gets three times the best plan's events. The result has the original limit again.

**Keys, then positions.** Fired faults become steps that select a message by its causal path, which other
removals do not change. Once the plan is small they become "the next message", so that times can be rounded.

## What failed first, and what each fix gained

| Observation | Fix | Gain |
| --- | --- | --- |
| 10 of 40 shrunk plans of `retry_after_close` had no edit, so on the correct engine they were a harness error, not a pass. | A candidate keeps one edit. | 24 of 24 pass. |
| `snapshot_omits_gap` on `release`: p95 of 1,092 steps at 276 executions' cost, 5 of 24 partial. A client must be 1,024 operations behind to get a snapshot, so every edit was necessary. | First guess: enable the engine's fault points before removing single steps. | None: the seed examined stayed at 1,164 steps. The threshold was a cache in memory, not the compaction. |
| The same. | Add a backend restart where a client returns, and keep it if more steps go. Stop when 128 chunks are all necessary. | p95 of 12 steps, maximum 20, none partial, p95 cost 77. |
| A crash after the "3rd next acknowledgement" kept two edits that only used up the count. | Move a counted fault to a later step with a lower count. | Not measured by itself. |
| Concurrent titles kept whichever fault had made them concurrent: 148 of 175 failures were in the main group. | Remove a fault and give the last edits one time. | 168 of 175. |
| 1 of 184 `arrival_order_tiebreak` plans stayed at 110 steps. Its title edits reached their item only by fallback. | Slice to the item's edits and make them simultaneous. | None at first (103 steps), because the slice went by stated targets. With the edits of the witness's kind too: maximum 8. |
| 4 of 500 `duplicate_applied` plans of full_scale.toml stayed at 67 steps. The 64 edits only split a push in two. | After that slice, try one fault at each message. | The seed that still stalled went to 4 steps. |
| `compaction_deletes_snapshot` on `release`: p95 of 70 steps, which only filled the log to its threshold. | Merge a run of edits into one insertion of the same volume, and also enlarge the last edits. | p95 of 10 steps; `snapshot_omits_gap` 32 to 10; `utf16_index` maximum 31 to 4. |
| One `snapshot_omits_gap` plan of 40 stayed above 1,000 steps. | 32 chunks instead of 8 after an amplification. | None; reverted. |
| The rare bug is a race with a sync, and stayed at 12 to 1,673 steps. | Make syncs long and constant. | Of eight seeds, 57 to 16, 34 to 14, and little on four. The two above 1,000 steps ended larger. Still open. |

The benchmark first ran the engine in its own process. A fork costs more than a whole small candidate, so
that understated the cost: on `quick` the median was 10 original executions in-process and about 50 with
forks (on six of the bugs). The benchmark now uses the real executor.

## How strictly to keep the witness

A frequent bug could capture the failures of a rare one with the same failure kind. Three acceptance rules,
on `quick`: sizes over 180 failures of six bugs, and 1,000 seeds with `arrival_order_tiebreak` and
`skipped_batch_item` together.

| A candidate's violation names | Steps: median / p95 | Median candidates | Plans that show the rarer bug |
| --- | --- | --- | --- |
| any edit, but the previous witness stays in the plan (chosen) | 4 / 10 | 99 | 41 |
| an edit of the same kind | 4 / 11 | 116 | 37 |
| the same edit | 5 / 12 | 135 | 37 |

The stricter rules protected nothing, and cost size and time. A violation names the first difference that
the oracle finds, which changes often while the cause stays the same.

## Rejected: searching small random plans

Generating small plans from the remaining ingredients would escape most local minima. But it would find the
easiest bug with that failure kind, not the seed's bug, and so hide the rare one. For the same reason the
pass that makes all edits of an item simultaneous runs only above 36 steps.

## The order of groups

`ack_before_sync` alone gave 16 groups in 400 seeds, because any fault that keeps an edit off the network
will do. Ordering groups by their distance from those already listed still filled the first ten with them.
But all 16 have a client crash. A group that lacks a step kind which three quarters of its failure kind's
failures have now follows directly after the other failure kinds.

The first campaign of 50,000 seeds with that bug and the rare one showed no rare failure at all. The shrinker
was the suspect, and was not the cause: the seeds that failed on the rare bug alone and had no other failure
passed. The injection of `ack_before_sync` emptied the queue that the rare bug acts on.
With that fixed, the rare bug was the fourth of 34 groups in 1,500 seeds around a known rare failure. The
50,000 seeds were not run again.
