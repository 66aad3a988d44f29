# Hangs were not shrunk after a discard

An independent test of the store discarded a machine with attempts of the first two hangs. They hung again, and no hang was
shrunk.

**Cause.** The count of hangs at a location never fell.

**Fix.** From version 4 on, a seed with a shrink task that stops being a hang returns the task. Once no seed is pending, a
returned task that no new hang has taken goes to an earlier one, at the cost of one scan of the campaign's failures.

**Test.** `the_shrink_task_of_a_discarded_hang_goes_to_a_hang_again`.
