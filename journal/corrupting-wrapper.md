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
