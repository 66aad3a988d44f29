# A faulty machine used all attempts of a shrink

**Found by** an independent check of the known issues. A machine killed each shrink while the healthy one was busy, and the failure stayed whole.

**Cause.** The rule that leaves a last attempt to a healthy machine applied only to executions.

**Fix.** It applies to killed shrinks too. Timeouts of a shrink still count, because each takes minutes. At first a killed shrink left its machine untested, so an independent test found a
shrink that two machines had killed waiting forever. It now counts as a failure of the machine.

**Test.** `last_killed_shrink_counts_only_if_no_healthy_machine_is_left`, which was not run before the fix. The check that found the bug now passes.
