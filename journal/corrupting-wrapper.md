# Testing the oracles with a corrupting wrapper

Each round of defective engines found states that the oracles wrongly accepted. The wrapper in `tests/verdicts/tests/corruption` searches
for them mechanically.

## Where to corrupt

| Option | Result |
| --- | --- |
| Change the edit before the engine gets it | Not built. The author's next read reveals it, so the final checks are hardly tested, and a dropped edit needs forged acknowledgements. |
| Change messages or storage | Not built. It needs code for each engine, and `convergence` finds most of it. |
| Change what all clients return | Chosen. The replicas agree, the acknowledgements are real, and one implementation serves notes, rows and schemas. |

A dropped edit changes the reads from which later edits take their offsets. An execution in which that happens is discarded, so drops of text and
list edits cover only the last edit of a field, and drops of creations and deletions the last of an item. Reverts cover the others.

## Classifying the misses

Asking the production oracles whether a miss was allowed would prove nothing. The specification derives the rules of the docs from the trace.
Where the trace does not decide, it allows the state, so it can overlook a hole. Its widest rules are the 150 s before a read is due, and
that a list's order is open after another process's move. It covers causal, per-field conflicts and the restore policy `reupload`.

| State of 1,200 seeds on three engines | Forbidden states that passed |
| --- | --- |
| First run | 20 |
| The specification separates `local` from `backend`, and allows a copied removal of an optional write and any index for a restored element | 7 |
| Excuses of the `view` oracle end | 4 |
| The specification gets the documented rules for lifetimes and for slow syncs | 1 |

So 16 of the 20 were errors of the specification, and 3 hidden edits disappeared with the new excuses. Two of the 16 are states that the docs allow, although a
stricter rule seems possible: an edit is lost from an item that its own author had re-created, once because later deletions had no effect, and once because the
item has no register that identifies its creation. The last one, seed 296 of the schema, is open: a read after a restart lacks an own list insertion.

Of 807 allowed misses, 349 were reads that were not yet due, 201 repeated or copied a write that no required write superseded, 82 were
superseded, and 66 followed a restore of the backend.

## New seeds keep finding differences

After 7,500 seeds without a hole we took the work for finished. Each further range had about one forbidden pass in 3,000 corruptions: 5 for the seeds
20,000 to 22,499, then 7 for 30,000 to 32,499, and 3 for 32,500 to 33,749, each after the changes for the previous range.

| Seeds | Cause | Change |
| --- | --- | --- |
| 31,202 and 32,037 | **A hole.** An insertion beside a concurrently deleted element may be anywhere, and so might every later placement beside it, without end. A move that was lost months later passed. | A placement must stay between its own two neighbors if those have kept their order. The exhaustive specification has the same rule. |
| 20,867 | **A hole.** A client re-created an item that another had deleted, and no read of its fields was judged. | Its author knew the only deletion if it had to show an earlier value of its own. |
| 21,721 and 30,513 | A restore or a lost disk ends program order, so a deletion was concurrent with its own client's re-creation. | The wrapper's specification; the manual lacked the restore. |
| 20,319 and 31,672 | The excuse of a revocation, just before and after the edit | The specification |
| 20,704, 21,112, 32,061, 32,198, 32,211 and 33,691 | Documented rules for lost text, overwrites, re-creation, elements that outlive a deletion, and deleted parents | The specification |
| 33,327 and 33,466 | Reads with the excuses `deletion` and `missing_dependency`, which the outputs count as not judged | None. An allowance would have hidden the reads that are judged. |

For the list we first designed an end in time: all earlier edits acknowledged, and no later one concurrent. It is unnecessary. An engine that attaches a placement
to a position, to its left neighbor or to its right one leaves it between the two in every case.

8,000 seeds of each of two correct list engines then tested the new rule, and found an older false alarm instead (seed 7,678). Under `update_may_win`, an update
restored an element that a re-creation of its item had cleared, at the start of the list. Only the deletion of the element itself had excused that.
