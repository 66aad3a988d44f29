# A failure with a message of 12 MiB stayed unshrunk without a reason

**Found by** an independent test of the workers.

**Cause.** The worker truncated the texts of a result, but not those of a shrunk failure, which then exceeded the farm's 8 MiB.

**Fix.** Such a failure's texts are truncated likewise. Smaller ones are unchanged, so it has no cost.

**Test.** `machine_faults::failure_with_a_huge_message_is_shrunk` end to end. The script that found the bug failed before the fix.
