# `isolation` took binary integers for a value

**Found by** campaigns of 20,000 `quick` seeds from 94,000,000 on each correct design. `client_reset` and `state_reupload` of the row model fail seed 94,007,948.

**Cause.** A message has the column name `comment`, then the integers 45 and 54 as single bytes. That spells `comment-6`, the value of an edit in a notebook that the receiver may not read.

**Not fixed,** and no fix was tried. [oracles_isolation_matches_binary_integers](../tests/known-issues/bugs/oracles_isolation_matches_binary_integers) runs that seed.
