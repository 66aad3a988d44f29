# A hidden own edit of a re-created item passed `view`

**Found.** The corruption test on the seeds 940,000 to 940,499. In 940,244, client 4 deletes and re-creates an item. Three minutes later,
client 0 sets its title, which the backend acknowledges, and its own reads keep showing the title of the re-creation. The seed passed.

**Cause.** Client 4 restarted between the deletion and the re-creation. The writes of a cell are linked only within one start, so the deletion
counted as concurrent, and the excuse `deletion` did not end.

**Fix.** A deletion also precedes a re-creation if its author had it on the disk and had to show it. The model uses the same rule for the final state.

**Cost.** None.

**Test.** That seed in `forbidden_corruptions_of_a_schema_are_reported`. It was an expected failure before the fix.

**Not fixed for an author who may never have had the item.** In 81,000,822, client 1 creates an item and deletes it two minutes later. Client 2 re-creates it, inserts text, and
its reads hide that text. The specification assumes that a confirmed deletion is known. The oracle needs evidence, and the edits of that item give none: a correct client that lacks the
item creates it in the same way, and may empty its fields when the deletion arrives. The item's presence in the final state would show that the deletion has lost,
but not that a replica may not apply it for a while. `hidden_edit_after_a_recreation_of_an_unseen_item_is_reported` is expected to fail.

**Attempt.** We ended the excuse for every deletion that was acknowledged `backend` before the edit, not only for the reader's own. That reports
81,000,822, and 22 correct designs pass 1,000 `quick` seeds each with it. We did not keep it, because it contradicts the documented excuse `deletion`:
an acknowledgement does not show that the deletion has lost, or has reached the reader. With Lamport timestamps, that deletion may win over the
re-creation when it arrives, field by field. That is an argument; no design showed it. So the oracle follows the documented rule here, and the specification is stricter.
