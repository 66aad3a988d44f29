# A submission of version 1 revised other campaigns

An independent test of the operator's tools submitted a build without `protocol_version`. Another team's `view` failures
became `nondeterminism`.

**Cause.** Workers report a newer outcome to a campaign of version 1 as `internal_error`, and the store compared that with
the real outcome.

**Fix.** From version 4 on, campaigns of version 1 are compared only with each other, also in a discard. Adding the version
to the input digest was rejected: stored campaigns keep their digests, so they would still conflict, and would no longer be
compared with their own kind. Teams are still compared, because a real mismatch concerns both. Each comparison now reads the
other campaign's row.

**Test.** `a_campaign_of_version_1_is_compared_only_with_others_of_that_version`.
