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

**Two attempts for small campaigns.** That stage ran in 1 seed of 8. The first attempt also ran it in 7 seeds of 8 whose power loss destroys a
write, and the second engine failed 33 of 1,000 seeds instead of 14. But wiped clients did not restart on their own disks then: beside a backend
with an unsynced log, a client's defect in a restart failed 3 of 32 seeds instead of 27. The second attempt used half of those seeds, which only halved that
cost. A missing sync of recovered data still needed a crash at the plan's last write, and an answer to every edit.

**The probe.** The recovery stage has its first order again. After all other oracles, 1 seed in 4 makes one more edit, and crashes the backend's
processes at the start of their next sync. So do 3 in 8 if the earlier power loss has destroyed a write. The probe ends at the acknowledgement, unless a disk of
the backend then has an unsynced write from after the edit. Only then does it settle, cut the power, and wipe clients. It does not depend on the plan's faults or acknowledgements.

An independent reading found two faults in its first form. It crashed every service, although `backend_crash` alone allows only the main one to crash by itself. And it
always made a creation, which misses a backend that omits the sync only for updates. After a destroyed write it now repeats the plan's last edit.

The second engine now fails 263 of 1,000 `quick` seeds.

**Cost.** A backend that syncs pays for one edit and one restart in 1 seed of 4. One with unsynced writes pays two more settlement timeouts in 3 of 8. Passing seeds
with the probe have another trace hash on a new build.

**Test.** `recovery_without_sync_fails_*` now demands 150 failures instead of 15, and
`oracles::unsynced_log_of_the_backend_does_not_replace_the_restart_of_a_client` covers the restart. `topology::no_probe_crashes_a_service_alone_without_service_crash` and
`oracles::probe_repeats_the_last_edit_if_the_backend_has_lost_a_write` cover the two later faults. None was run without its fix.

**Clients that resend late.** The background writeback saves the recovered data after 35 s, so a later acknowledgement is right. If the probe sees one, it now makes up to two more edits, each just
before the resend that the observed delays predict. A client that sends at once and reconnects at the ticks of a 2-minute timer fails 42 of 200 `quick` seeds in
`environment::recovery_without_sync_fails_although_clients_resend_later_than_the_writeback`. Only backends that acknowledge late beside an unsynced write pay for those edits.

**Clients that send only at their ticks.** With that timing, a client with a timer of 60 s still failed none of 100 seeds. Its first send also waits for a tick, so every resend follows the write
by the whole period, whenever the edit is made. Its backend is wrong only if another fault causes an earlier resend. So if the third edit is acknowledged late too, the probe makes a fourth. After the
backend's restart, it takes the author offline for 1 s or restarts it. The seed draws one of those that the author's contract declares. One edit for each would let the second one's sync repair what the first has left.

| Defective engine | Before | Now |
| --- | --- | --- |
| The Python engine of `tests/known-issues/regressions/oracles_unsynced_recovery_behind_timer` | 0 of 100 | 23 of 100 |
| `environment::recovery_without_sync_fails_although_clients_send_only_periodically`, whose clients ignore connectivity | 0 of 200 | 22 of 200 |

The two earlier engines keep their 263 and 42 failures. Only a backend that has acknowledged three edits late beside unsynced writes gets the fourth, so other seeds keep their trace hashes.
The first test also has a correct backend with an unsynced log, which gets that edit and passes.

**A wrong guess.** We once took that backend for correct, and deleted the test. We then took the phase of the timer for the cause.
