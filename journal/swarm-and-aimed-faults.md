# Swarm variation and aimed faults

## Problem

A plan has 5,000 edits over hours or days, and a sync takes milliseconds. A crash at a uniformly random time
therefore almost never falls between a write and its sync. And a plan with every fault may repair, with one
fault, the state that another broke. Both were known from other systems; neither was measured here at first.

The current figures are in docs/internals/bug-detection.md. This entry has what they mean and what else was tried.

## Aimed faults

An aimed fault is placed at an edit, a last edit, a return from a fault, or another fault. Most aimed crashes
wait for the n-th effect of a kind, so a trigger on deletions finds a compaction however rare it is. The
generator needs no feedback from an execution, so a plan remains a function of the seed.

By itself (with swarm on), aiming raises the failure rate of `ack_before_sync` 6 to 7 times and that of
`compaction_deletes_snapshot` about 50 times, on two seed ranges. It changes the 14 other common bugs little,
because 5,000 edits with random message faults reach them anyway. It did not help the rare bug: 9 failures
in 50,000 seeds with it and 15 without, which is within the noise. That bug needs no crash inside a handler.

## Swarm variation

The expectation was a clear gain. There is none on the reference engine's bugs:

- Bugs that need one fault or edit kind fail half to a third as often, since many seeds lack it
  (`ack_before_sync`, `compaction_deletes_snapshot`, `move_cycle`).
- Three bugs fail 1.2 to 1.7 times as often on both seed ranges (`retry_loop`, `skipped_batch_item`,
  `stale_connection_state`). Crashes and reconnects clear the state that the first and the last depend on.
- The rare bug: 9 in 50,000 against 2 in 20,000, too few to tell.

It stays on in the presets for three reasons. The loss is at most about a second of CPU time on bugs that are
found within seconds either way. Only swarm seeds put all edits into one notebook of 200 clients, or into
two-device notebooks alone. And a frequent bug fails nearly every seed that has its ingredients
(`arrival_order_tiebreak`: 91% without swarm, 62% with it), so the seeds without them are the only ones in
which a second bug can show.

Each seed draws its own probability of enabling a fault, from 15% to 90%. With a fixed 50%, a seed with
almost all of about 25 faults, or with almost none, would practically never occur.

## Additions for bugs that the reference engine does not have

These came from reading public bug reports, not from a missed bug: faults that end just before an edit, so
that the edit meets a handshake or a catch-up; latencies of the network and of syncs that vary 64-fold between
seeds; a long tail of downtimes; and a few insertions of up to 100 kB. They were measured together, not one
by one, on 5,000 `quick` seeds or 100 failures:

| Bug | Before | After |
| --- | --- | --- |
| `backend_ack_before_write` | 1.0% | 1.5% |
| `compaction_deletes_snapshot` | 1.1% | 1.4% |
| `skipped_batch_item` | 4.6% | 4.9% |
| `move_cycle` | 0.7% | 0.6% |
| `pending_update_stuck` | 12.9% | 12.0% |
| `ack_before_sync` | 15.0% | 13.5% |

That is no loss and little gain on known bugs. They are kept for the code paths that they reach.

## The versions behind the table of detection times

In [that table](../docs/internals/bug-detection.md#time-to-the-first-failure), the rates up to `restore_not_reuploaded`, and the `release` rate of the next bug, are of commit fcb74147, whose presets have smaller clock
jumps. The two shrinking columns are of commit 2cd748d4.
