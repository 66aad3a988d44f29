# A hidden own edit of a re-created item can pass `view`

**Found.** The corruption test on the seeds 940,000 to 940,499. In 940,244, client 4 deletes and re-creates an item. Three minutes later,
client 0 sets its title, which the backend acknowledges, and its own reads keep showing the title of the re-creation. The seed passes.

**Cause.** Not confirmed. By reading, the excuse `deletion` does not end, because `follows_last_creation` cannot show that the re-creation
has won over every earlier write of the item's presence.

**Not fixed.** No fix was tried. `hidden_edit_after_a_recreation_is_reported` in tests/verdicts/tests/corruption is expected to fail.
