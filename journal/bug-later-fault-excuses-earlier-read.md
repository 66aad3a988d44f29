# Four forbidden passes in the seeds 97,000,000 to 97,005,999

**Found.** The corruption test on 6,000 new seeds, after the fixes of [the five earlier ones](bug-list-corruptions-pass.md).

In two, the oracle was wrong:

| Seed | Corruption | Cause | Fix |
| --- | --- | --- | --- |
| 97,002,092 | A restarted author hides its insertion. Seven minutes later, it is wiped and loses access. | An edit with several excuses keeps the last reason and the earliest start. So the revocation seemed to begin at the restart, and excused the read before it. | In a read of the disk that has the edit, such an excuse needs a restore or a revocation before that read. |
| 97,002,035 | All replicas show a tag that was added once, and that two required edits removed. | A third removal may have been lost in a restore, which excused the tag: in an observed-remove set that uncovers an addition. | That needs a second addition. Otherwise every removal cancels the same one. |

In the other two, the specification forbade what the documented rules allow. It was corrected from those rules, which makes it more lenient in these cases only. No second person has reviewed that.

| Seed | Corruption | Documented rule | Error of the specification |
| --- | --- | --- | --- |
| 97,002,225 | An author hides its move under a parent from before a restore of the backend. | The client may have discarded that parent, and `invalid_move` covers a move whose parent may be absent. | It looked only for a restore after the creation of the moved item. |
| 97,002,692 | An item ends at the top level. A move that is concurrent with its last one may form a cycle. | Any write that no required one supersedes may win, and a move in a cycle may show its item at the top level. | It asked that only of the last move. |

**Cost.** None.

**Test.** The first two seeds in `forbidden_corruptions_of_rows_are_reported` and `forbidden_corruptions_of_notes_are_reported`. Both failed before the fixes.

**Limit.** Each of the last two ranges of 6,000 new seeds has shown a few forbidden passes, so a further range may show more.
