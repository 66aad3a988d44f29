# A rejected edit that returned with a third restore failed

**Found.** An independent test of the oracles. The design `client_reset` failed `rejected_edit` in 1 of 2,040 seeds of a scenario with six
restores.

**Cause.** `find_undone_rejection` considered only the first restore that may have lost the edit.

**Fix.** It considers each restore before the rejection.

**Cost.** None.

**Test.** tests/correct-engines/regressions/rejected-edit-returns-after-three-restores.json.
