# A hidden own edit of a re-created item passed `view`

**Found.** The corruption test on the seeds 940,000 to 940,499. In 940,244, client 4 deletes and re-creates an item. Three minutes later,
client 0 sets its title, which the backend acknowledges, and its own reads keep showing the title of the re-creation. The seed passed.

**Cause.** Client 4 restarted between the deletion and the re-creation. The writes of a cell are linked only within one start, so the deletion
counted as concurrent, and the excuse `deletion` did not end.

**Fix.** A deletion also precedes a re-creation if its author had it on the disk and had to show it. The model uses the same rule for the final state.

**Cost.** None.

**Test.** That seed in `forbidden_corruptions_of_a_schema_are_reported`. It was an expected failure before the fix.

## An author who may never have had the item

**Found.** The corruption test on the seeds 81,000,000 to 81,005,999. In 81,000,822, client 1 creates an item and deletes it two minutes later. Client 2 re-creates it, inserts text, and
its reads hide that text, also an hour later and beside text that client 0 has inserted since.

**Cause.** The excuse `deletion` ended only if the re-creation's author had certainly known the deletion. A correct client that never had the item creates it in the same way.

**Failed attempt.** Ending the excuse for every deletion that was acknowledged `backend` before the edit reports that seed, and 22 correct designs passed 1,000 `quick` seeds each with it. We did not keep it:
an acknowledgement does not show that the reader has the deletion. An engine that keeps concurrent versions of a key may show the first creation until that deletion arrives. The final state would not help
either, because such an engine ends with the re-creation and its text.

**Fix.** The read itself can show that the reader is past the deletion. The excuse ends if the author read the re-creation before its edit, and the judged read shows that re-creation together with an edit
of the item that another client made after the backend had confirmed the deletion, the re-creation and the hidden edit. It needs causal `DeleteWins`, one re-creation, and no fault that may have lost one of those edits.

**Cost.** A search of the recorded reads, only for a read that would otherwise be excused.

**Limit.** Without such a later edit, the read equals that of a correct client at which the deletion is arriving, and stays excused. The specification is stricter there.

**Test.** That seed in `forbidden_corruptions_of_notes_are_reported`. It was an expected failure before the fix.
