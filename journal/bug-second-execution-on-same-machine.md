# A second execution may run on the same machine

**Found by** a review of the manual. Guarantee 2 speaks of different machines.

**Cause.** The scheduler waits only 5 s for another machine.

**Not fixed.** [store_second_execution_on_same_machine](../tests/known-issues/bugs/store_second_execution_on_same_machine) keeps the other machine busy.
