# A child's private page showed later changes of its file

**Found by** an independent comparison with Linux: 5 of 400 random sequences of memory calls and forks differed.

**Cause.** A fork into an idle process skipped each page that was already equal. In a private mapping of a file, such a page then remained the file's, although the parent had its own copy.

**Fix.** That fork writes every private page of such a mapping. 3,000 sequences, which include the 400, then gave Linux's results.

**Cost.** One page fault for each such page; not measured.

**Test.** The action `private_page` of `process_host::no_state_of_a_process_or_thread_reaches_another`, which gave `[1, 1, 1]` without the fix.
