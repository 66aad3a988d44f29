# A backend that acknowledges without a sync passed

**Found.** A review of the journal and the history. A backend that never syncs passed all seeds of a scenario with 9 clients and no fault,
if its clients upload again. One that does not sync what it has recovered failed 6 of 1,000 `quick` seeds.

**Cause.** The recovery stage kept the clients from refilling the backend only by wiping all of them, in plans of up to 8. And any later
sync repairs a missing one after a recovery, but no fault aimed at the last write.

**Fix.** In a larger plan, that stage wipes up to 8 clients and keeps the others stopped. A chain crashes the backend's process at its first
write after the last edit; the second engine now fails 14 of 1,000 seeds.

**Cost.** One more recovery stage in 1 seed of 8 with more than 8 clients. Seeds with the chain get another plan.

**Test.** `environment::answer_without_sync_fails_without_faults_*`, with 2, 9 and 40 clients, and
`environment::recovery_without_sync_fails_*` in tests/verdicts.

**Other options and limits.** Wiping all clients of a large plan would make each download its notebooks at once.

**Small campaigns.** That stage ran in 1 seed of 8. It matters only if the power loss destroys a write, which the simulated disk knows. So it
now also runs in half of such seeds, with a member of the last acknowledged edit's notebook among the wiped clients. A backend that syncs all its
writes pays nothing; for any other, the wiped clients do not restart on their own disks in those seeds. The first test now demands 24
failures in 64 seeds instead of 4. The first attempt used 7 seeds in 8, and the second engine then failed 33 of 1,000 seeds instead of 14. But an
independent test showed its cost: beside a backend with an unsynced log, a client's defect in a restart failed 3 of 32 seeds instead of 27.

**Not fixed.** A missing sync of recovered data still needs a process crash at the last write, and an answer to every edit. A small campaign
thus often misses it. Crashing the backend at a repeated edit in every seed was not tried; it would cost two more settlement timeouts a seed.

[oracles_unsynced_recovery_rarely_fails](../tests/known-issues/bugs/oracles_unsynced_recovery_rarely_fails) has another such backend, which failed 1 of 300 `quick` seeds in the first attempt. With client crashes
and the other default faults in its contract, it failed none of 600.
