# A queue's task that is always killed ran forever after a leader change

**Found by** seed 34 of the farm simulation's `every_task_of_a_queue_ends_with_its_own_output`, once workers ran a killed task again
before they reported it. That made it likelier for a lease to outlive its leader.

**Cause.** An attempt's ID is derived from the number of attempts before its lease, so that concurrent failures count once. A queue
exists only in the leader's memory, and the next leader starts at zero. It counted the report of the old third attempt as the first.
Its own third attempt then had a known ID, was ignored, and was leased again with the same ID, about ten times a second.

**Fix.** A queue ignores an attempt that follows more attempts than it has seen. The task then runs again.

**Test.** That seed failed before the fix, and passes with it.
