# `farm status` failed if the first team had expired

**Found:** by an independent test of the operator's procedures. It called a healthy farm unreachable.

**Cause:** The command chose the first team that was not revoked.

**Fix:** It prefers a team that has not expired.

**Cost:** None.

**Test:** `status_of_a_directory_uses_a_team_that_has_not_expired` in `syncsim-cli/tests/end_to_end/certificates.rs`.
