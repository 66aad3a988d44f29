# A faulty machine's unfinished shrink gave a `nondeterminism` that outlasted its discard

**Found by** an independent test of the farm. A machine with a damaged runtime started the shrink of a real failure and was lost. A healthy one resumed from its state, and the
final verification differed. The record named only healthy machines, so `discard-results` changed nothing.

**Cause.** A state has the results of every machine that worked on the search, and the mismatch has only the last one.

**Fix.** A resumed search that ends in a mismatch starts again from an empty state, and only that outcome is reported. A shrunk plan needs no such rule: the last machine executes it twice.

**Cost.** One more search for a nondeterministic engine whose shrink was interrupted.

**Test.** `shrink_task::tests` in the worker. The function is new, so the script of the find is what failed before the fix.
