# A second execution may run on the same machine

**Found by** a review of the manual. Guarantee 2 speaks of different machines.

**Cause.** The scheduler waited only 5 s for another machine, and only if that had the build. After a lost worker or a hedge it avoided that worker's machine
instead of the one with the other execution.

**Fix.** Each task knows the machine of its other execution, which leaves it to any connected machine that may run the campaign and is not failing. The wait ends
only when no other machine has started a second execution for 60 s plus four mean executions, because a stuck machine must not stall a campaign. A machine starts
no new seed while 16 leases for each job slot wait.

**Cost.** The slower of two machines sets the pace, and a straggler on one of two machines is hedged after that wait.

**Tests.** `second_executions_wait_for_a_slower_machine`, `execution_of_a_lost_worker_avoids_the_machine_of_the_other_execution` and
`machine_starts_a_bounded_number_of_seeds_that_wait_for_another`, all seen to fail before. Two tests expected the old behavior:
`preference_for_another_machine_expires` now waits 61 s, and `straggler_is_hedged_on_a_worker_that_shrinks` has its first result from a third machine.
