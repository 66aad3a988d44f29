# A hidden own edit of a re-created item passed `view`

**Found.** The corruption test on the seeds 940,000 to 940,499. In 940,244, client 4 deletes and re-creates an item. Three minutes later,
client 0 sets its title, which the backend acknowledges, and its own reads keep showing the title of the re-creation. The seed passed.

**Cause.** Client 4 restarted between the deletion and the re-creation. The writes of a cell are linked only within one start, so the deletion
counted as concurrent, and the excuse `deletion` did not end.

**Fix.** A deletion also precedes a re-creation if its author had it on the disk and had to show it. The model uses the same rule for the final state.

**Cost.** None.

**Test.** That seed in `forbidden_corruptions_of_a_schema_are_reported`. It was an expected failure before the fix.
