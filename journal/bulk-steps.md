# Bulk steps

## Problem

A download of over 100,000 records that exceeds a call's arguments was missed by 100 `release` seeds, and found by 3 of 3 with 150,000 edits written by hand. An upload of
more than 999 changes was found, but shrank only to 1,011 steps.

## Decisions

The rejected options were rejected by argument.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What executes a bulk step | Nothing. The plan is expanded before its execution, so it has the hash of its ordinary edits, every host and model gets it, and a saved build gets the expansion. | A step that queues its edits lazily. It saves the expanded steps' memory, a small part of the ledger's and the model's, but every user of a step's index would need a second path, and a saved build could not be a baseline. |
| Its IDs | A consecutive range. An overlap is repaired by raising later IDs. | A separate range above all steps. The IDs of one client would no longer ascend, which an engine may rely on. |
| Whether it is an edit | `Action::get_edit` returns the repeated intent, so the shrinker's passes, the gate and the groups treat it as one edit. | A kind of its own, which a failure's signature would have counted as a fault. |
| Its period | It ends at the author's next edit. | Interleaving, which breaks the order of IDs again. |
| Its position | It replaces an edit of the finished plan, and inherits the faults that are aimed at that. | Drawing it with the workload, whose aimed faults would nearly all have met the bulk edits, and whose other seeds would have changed. |
| The deadline | The generator adds 100 ms for each edit to the plan's timeout. | An allowance in the simulator. A shrunk or expanded plan would then have another deadline than its seed. |
| A saved build's shrink | It gets no bulk step. | Using the expansion there too. The release that made the build could not read the failure file. |

## The harness's cost

`perf` found two quadratic parts. Both figures are from a test build on a loaded machine, one run each.

| Part | Symptom | Change |
| --- | --- | --- |
| A completed sync removed its changes from the front of a vector. | 30% of 8 `bulk` seeds of the reference engine | A `VecDeque` |
| Until any edit is visible, each was followed by a read of the whole notebook. A subscriber whose query excludes its bulk step never shows one. | Seed 16 with queries, of 12,355 steps, took 21.9 s and exceeded the memory limit in a campaign. | After 1,024 edits, only at powers of two. It takes 1.2 s. |

The first guess for the second was the list of items that an update reads when it lacks its target. That list is bounded already.

Three clients of the reference engine, with 30 ordinary edits and one step of creations, two seeds each:

| Creations | Seconds an execution |
| --- | --- |
| 37,500 | 1.21, 1.22 |
| 75,000 | 2.62, 2.42 |
| 150,000 | 5.01, 4.95 |

## Results

Test builds, one campaign each, with every passing seed executed once.

| Engine | Seeds | Result |
| --- | --- | --- |
| Reference | 50 `bulk`, from 0 | All pass, with 2.4 million edits. |
| Reference with `subscriptions` and `bandwidth` | 50, from 1,000 | All pass. |
| The design `rebase`, with `filters_reads` and `bandwidth` | 50, from 0 | All pass, after three scans of the outbox were removed from it. Before that, none ended in 2 minutes. |
| The 29 designs that do not poll fast, with `filters_reads` | 16 each, with 1,200 or 3,000 creations | All pass. |
| `partial_replication` with `bandwidth` | 50, from 0 | One seed ended in 140 s on two cores. The record designs scan a table for each pull, so they were not run at full size. |
| `large_outbox_never_uploads` | 12, from 5,000 | All fail, and shrink to 1 to 3 steps, of 1,000 to 1,002 expanded. |
| `large_snapshot_fails_insert` | 12, from 1,000 | 3 fail. The one that was shrunk has 1 step, of 144,512 expanded, and the campaign took over 4 minutes. |
| The TypeScript template | Seed 3, with 150,000 creations | It failed with `RangeError` at `push(...edits)`, the bug of the public report, and passes with a loop. An execution took 53 to 111 s of CPU time. |
| `adapters/yjs` | 8, from 0, of which 5 ended in 4 minutes | Those of up to 2,500 edits pass. Both of 70,000 are `handler_timeout`; the one that was inspected is in `Y.mergeUpdates` of the whole outbox. |
