# The order and the passes of the shrinker

## Problem

A failing plan has 5,000 edits, 200 clients and thousands of faults, and the aim is a median of at most 12
steps for at most 10 executions' worth of CPU time. Plain halving cannot do that: with four necessary steps
its first levels alone cost about 12 full executions (calculated), because each candidate is still large.

Figures here are from `scripts/benchmark-detection shrinking` on seeds from 0 and from 1000000, on a shared
machine. The second range was meant for the report, but its outliers led to another pass, so the tables in
docs/internals/bug-detection.md are from a third.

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

## Outliers: failures that rest on a coincidence

Of 40 hard failures, 26 ended above 36 steps and 20 were `partial`. They were 29 of the rare bug (8 from `release`,
21 from a copy with one notebook, long delays and more loss), 6 outliers of other bugs and 5 of yrs. Work is events plus
2,000 for each execution. The causes:

1. The failure needs a race or a count of edits, so almost every removal passes. An amplification had to keep the
   whole plan failing before it was used, and it broke the same coincidence.
2. One stage used the whole budget. Seed 487 of `duplicate_applied` spent it on 85 coarse candidates.
3. A fault selects "the 18th message", so removing any earlier edit moves it to another message (yrs).
4. The failure kind was wrong (model-constraints.md, "A carry is not a loss").

| Attempt, each on top of the previous ones | Above 36 steps, of 40 | Work |
| --- | --- | --- |
| Before | 26 | 572 million |
| Random samples with random stress; equal work for each sample size | 12 | 532 million |
| Copies of the witness edit and of faults; a share of the budget for each stage; a base budget of 40 million, not 20. Not measured apart. | 6 | 732 million |
| Only the five largest sample sizes; three quarters of the budget for sampling; removing an edit together with one count | 5 | 686 million |
| Copies placed just after faults; updates preferred over creations | 1 of the 29 rare ones, from 4 | 453 million, from 528 |

The count pass took yrs plans of 42, 36, 35 and 22 steps to 9, 9, 9 and 7.

To choose the stress, 16 hard plans were sampled about 3,000 times each without accepting a sample. About one sample in
1,000 failed. Failures for equal work, with a choice and without it:

| Choice | With / without | Decision |
| --- | --- | --- |
| Copies of the witness edit | 1.45 / 0.54, and more with more copies | In three samples of four |
| Backend restarts at random times | 0.76 / 1.24 | Dropped |
| Another seed for the plan's random choices | 1.03 / 0.97 | Dropped |
| Long syncs, frequent message faults, large edits, restarts when a client returns | 0.9 to 1.3 each | Kept in half the samples, because each is what one class of threshold needs |
| Samples of 128 steps or more, against smaller ones | 1.3 to 2.3 / 0.3 to 0.5 | A wrong guess: the smallest samples were expected to be the best value. |

On seeds that were not used for tuning, before and after:

| Failures | Steps: median / p95 | Above 36 steps | Median work, thousands |
| --- | --- | --- | --- |
| 369 of 17 bugs on `release` | 4 / 10, then 4 / 9 | 3, then 0 | 415, then 418 |
| 76 on full_scale.toml | 3 / 10, then 3 / 9 | 1, then 0 | 1,636 both times |
| 17 of the rare bug | 73 / 4,691, then 15 / 32 | 11, then 0 | 16,332, then 20,198 |

This revises "Rejected: searching small random plans". A sample has only the plan's own kinds of fault, plus fault points,
syncs and backend restarts, and is tried only above 36 steps. With `ack_before_sync` enabled too, 17 of the 29 rare
failures ended without a client crash, both before and after.

Still open: seed 2000278 of `backend_ack_before_write` stays at about 2,200 steps, because no sample fails. A count that
no stress replaces now costs up to 40 million units of work before the search gives up.

## Fewer groups for one bug

802 failures of `ack_before_sync` on `release` made 44 groups, because any fault that keeps the edit off the network stays
in the plan.

| Option | Groups | Result |
| --- | --- | --- |
| One step kind for all network faults in the key | | Rejected on paper. `stale_connection_state` needs a reset and `skipped_batch_item` a delay, with one failure kind. |
| Merge a group into one whose step kinds are a subset | | Rejected on paper. It puts `compaction_deletes_snapshot` into the group of `ack_before_sync`. |
| Keep one fault and move the plan to time 0 | 38 | A crash at time 0 precedes the client's start, and a trigger on a sent message fires too late. |
| Crash at 1 ms, and drop a trigger on the network | 12 | Beside `ack_before_sync` in 4,000 `quick` seeds, the plans that show `compaction_deletes_snapshot` fell from 33 to 16. |
| The same, only if every edit is a creation (chosen) | 17 | 30 plans show that bug, and its first group is the 7th, not the 18th. The median falls from 3 steps to 2, for 4% less work. |

## Amplifying before the fine passes

A `quick` campaign with `snapshot_omits_gap` took 12 to 19 times as long as its verdicts. A log of candidates by pass showed why: 61% of the
CPU time went into removing and simplifying single steps of plans with 30 to 128 steps, which only filled a threshold. Amplification came
afterwards and made that work void. Simplifying was quadratic, because each edit tried every earlier item as its target.

60 `quick` failures each of that bug and of `compaction_deletes_snapshot`; the last three columns are of the first bug:

| Order | Events of all candidates | Median candidates | Steps: median / p95 | Groups |
| --- | --- | --- | --- | --- |
| Amplify only above 128 steps, and stop at 12 steps | 41 million | 683 | 10 / 12 | 47 |
| Amplify above 12 before simplifying; give up on an amplification that frees no quarter of the edits; three targets; one round of simplification | 21 million | 278 | 9 / 12 | 46 |
| Also above 24 after the coarse stage | 19 million | 247 | 9 / 12 | 45 |
| Stop at 6 steps instead of 12 | 18 million | 208 | 8 / 12 | 38 |
| 2,048 bytes before 256 | 17 million | 187 | 6 / 12 | 32 |
| **Large edits before fault points, and never stop early** | 17 million | 175 | 5 / 12 | 26 |

Stopping at a readable size was a wrong guess. It left plans of 9 steps whose simplification cost more than the amplification that takes
them to 5. The former order had 562 candidates and 5 / 11 steps on other seeds. Halves or eighths instead of quarters changed the events by 5%.

On 10 failures of each of 25 bugs, repeating the simplification only while it frees a step, with single removal for up to six elements, cut the
candidates from 53,400 to 44,700. The sizes stayed, and the groups went from 116 to 119.
