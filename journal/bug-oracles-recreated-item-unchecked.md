# A re-created item could ignore its deletion

**Found.** An independent test of the oracles. Under `update_wins` and `last_writer_wins`, one client created, deleted, re-created and
deleted a row without any fault. The engine dropped the second deletion, and 100 of 100 seeds passed. A lost re-creation passed too.

**Cause.** `check_existence` reported a resurrection only under causal `delete_wins`. Under the other policies it excused every creation and
deletion, because some update might have restored the item, without asking whether there was one. The executable specification had the same
hole.

**Fix.** The item must be absent if required deletions happen after every creation and update that is not rejected. If no update is
concurrent with a deletion, lifetimes follow the rule of `delete_wins`. What the author of a deletion knew is derived with every edit
optional: a creation may clear the fields, so an absent value proves nothing. The specification was corrected first; with this bug and the
rejected value of a whole version, the old checker then disagreed in all eight exhaustive tests.

**Cost.** One derivation of the known edits for each deletion of a re-created item, under these two policies.

**Test.** `rows::only_a_concurrent_update_*` and `exhaustive` in the model tests of the core.

**Other options and limits.** Other checks treat the first creation as known to everyone. That is wrong here, because a client may re-create
an ID whose first creation it has never received. The edits of an earlier lifetime count as required but not as checked, like those of a
deleted item.
