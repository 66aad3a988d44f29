# The probe of the backend missed two defects

**Found.** An independent test of the oracles.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A backend that saves with a sync, a rename and a sync of the directory, and does not sync what it recovers, passed 400 of 400 seeds. | The probe crashed it only at its first sync, which precedes the commit. | It repeats the edit with a crash at the next sync, until none occurs or up to the fourth. |
| A backend that stores an edit's ID before the edit acknowledged the probe's edit and lost it, and the seed passed. | The probe only compared the states around its own power loss. | It settles, and `convergence`, `durability` and the check for missing acknowledgements judge the result. |

A failure keeps its oracle and kind, so that one defect has one identity whether a plan or the probe reveals it. A suffix of its message tells the shrinker to run the probes.

**Failed attempt.** With `model` among them, a failure of `duplicate_applied` shrank to one edit without a fault, because the probe supplied the resend. The shrinker runs all stages for that oracle, and none of the probes for the other three. It now also refuses a failure of a later stage from an executor that skips no stage.

**Cost.** In 1 seed of 4, a backend that syncs pays for one more edit, one more `max_convergence_time` and a read of every client. Those seeds have another trace hash on a new build.

**Limit.** A backend that always has an unsynced write, such as a log of requests, goes to the power loss after the crash at its first sync. A custom model's own checks are not repeated, because the released protocol asks once.

**Test.** `environment::crash_at_each_sync_of_a_commit_is_judged_in_a_plan_without_faults` in tests/verdicts.
