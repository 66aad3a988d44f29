# Four corruptions of lists passed

**Found.** The corruption test on the seeds 81,000,000 to 81,005,999, with the schema engine. In each case the oracle was wrong, and the
test's specification is unchanged.

| Seed | Corruption | Cause | Fix |
| --- | --- | --- | --- |
| 81,000,830 | The author's reads hide its increment of an element, which another client deletes later. | `view` ignored the content of an element once any client had deleted it, and did not count that. | The content is judged. It has the excuse `deletion` once the deletion can have reached the reader, like a field of an item. |
| 81,002,591 | The author's reads hide its fifth move in a list. | Reads are recorded before it is known when an edit was due, so `view` assumed that no own move ever was. After one ambiguous read, no later move was anchored. | Recording assumes that each own move was due. Before it reports a missing move, `view` derives the placements again from the ledger, and excuses the read if the move's fixed neighbors differ. |
| 81,005,015 | All replicas revert a move past an element that another client deletes later. | That client read the move for its deletion, and then inserted beside the moved element. Placements ignored the reads of earlier edits, which the documented happens-before includes. | A process knows each move that it read for an earlier insertion, move or deletion. The exhaustive specification has the same rule. |
| 81,005,925 | After a restart, the author's reads hide its insertion in a list with deletions and moves. | Any deletion or move kept the excuse `missing_dependency` open, also one that the reader had to have on its disk. | An own, due removal does not count if each edit that it refers to is own and due too, or is a shown element. That also applies to text. |

**Cost.** Not measured. `view` keeps each list's edits, and replays them twice for a read that lacks a move and has no other excuse.

**Limit.** With delayed reads, the assumption that own moves were due can explain a read wrongly, and a missing move then goes unreported.

**Test.** The four seeds in `forbidden_corruptions_of_a_schema_are_reported`. Each was an expected failure before the fix.
After the fixes, those 6,000 seeds have no forbidden pass of a list. Three correct list engines and the reference engine pass 3,000 other `quick`
seeds each, and 22 designs of the notebook model 1,000 each.
