# A misplaced list element passed under `update_may_win`

**Found.** A review of the journal and the history. An updated element whose insertion was not required could be anywhere, even if nothing
was deleted or re-created.

**Cause.** The check of the order was relaxed after a false alarm, further than its cause needed.

**Fix.** Such an element may be anywhere only if something can have removed its insertion: a re-creation of the item, another whole
version, or a restore of the backend.

**Cost.** None.

**Test.** `schemas::an_updated_element_with_an_optional_insertion_keeps_its_index` and `exhaustive` in the model tests of the core. Both
failed without the fix.
