# Replies to a worker exceeded the message limit

Independent tests of the workers and of the store queued campaigns with large scenarios or schemas. Each reply had over 16
MiB, so the worker dropped it and ran nothing for any team.

**Cause.** Specifications had no common bound, and task inputs and shrink states had bounds of their own.

**Fix.** A reply gets no further lease once its specifications have 1 MiB. Inputs and states share what is left, and the
first always fits. The scheduler also grants no more leases than a request may list. A worker needs one exchange for each
large specification.

**Test.** `the_largest_specifications_and_task_inputs_all_reach_a_worker`.
