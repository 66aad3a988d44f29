# A faulty machine exhausts a shrink's attempts

**Found by** reading the scheduler. A machine that starts to kill its executions after a seed's verdict uses all three attempts of its shrink while the healthy machine is busy.
The failure stays unshrunk. A machine that was faulty from the start, beside an idle healthy one, did not prevent any of 12 shrinks.

**Cause.** `observe_attempt` leaves a last attempt to a healthy machine only for executions.

**Not fixed.** [store_faulty_machine_exhausts_shrink](../tests/known-issues/bugs/store_faulty_machine_exhausts_shrink) shows it.
