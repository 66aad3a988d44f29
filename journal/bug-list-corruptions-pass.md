# Four corruptions of lists pass

**Found.** The corruption test on the seeds 81,000,000 to 81,005,999, with the schema engine. The specification forbids each of these states.

| Seed | Corruption | By reading, the rule that accepts it |
| --- | --- | --- |
| 81,000,830 | The author's reads hide its increment of an element, which another client deletes later. | Not identified. The deletion may be taken to arrive in parts. |
| 81,002,591 | The author's reads hide its fifth move in a list of two elements. | `view` judges a move next to an own move only if the read identifies that. |
| 81,005,015 | All replicas revert a move past an element that another client deletes later. | Not identified. |
| 81,005,925 | After a restart, the author's reads hide its insertion in a list with deletions and moves. | The excuse `missing_dependency`. |

**Not fixed.** No fix was tried, and it is open for each whether the oracle or the specification is wrong. Each seed is a test in tests/verdicts/tests/corruption that is
expected to fail.
