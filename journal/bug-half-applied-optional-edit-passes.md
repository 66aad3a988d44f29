# A half-applied optional edit passed

**Found.** A review of the journal and the history. An optional edit could be present in one unit of conflict and absent in another.

**Cause.** The checker and its specification judged each unit alone. Only two kinds of edit write several units: a creation writes each
register of its item, and the insertion of a list element writes its presence and its value. Their registers could be empty whenever the
edit was optional, because an update may outlive a lost creation.

**Fix.** A creation is present if a register has a value that only it wrote, or if no update explains the item. Every register must then
have it or a later write. An element without an update must have the value of its insertion. Either fails `partial_edit`.

**Cost.** One more pass over the registers of an item that is re-created, or whose creation is optional.

**Test.** `rows::optional_creation_is_present_in_all_columns_or_in_none`, `rows::optional_recreation_replaces_all_columns_or_none` and
`exhaustive` in the model tests of the core. All failed without the fix; the specification was corrected first.

**Other options and limits.** A re-creation is checked only under causal `delete_wins`. Under the other policies, an update may restore
old values in some registers. The first creation must lose only to a re-creation whose author knew it.
