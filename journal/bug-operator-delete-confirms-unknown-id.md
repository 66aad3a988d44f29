# A mistyped ID was "deleted"

An independent test of the operator's tools deleted an ID with one wrong digit, which printed "deleted" and exited with 0.

**Cause.** So that a repetition succeeds, every ID up to the newest counted as deleted. With random keys, nearly none of
those was ever assigned.

**Fix.** From version 4 on, a deletion leaves a row of about 30 bytes for good. An ID that was deleted before the upgrade is
`not_found`.

**Test.** `only_an_id_that_the_team_has_deleted_can_be_deleted_again`.
