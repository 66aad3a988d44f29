# `shrink --output` replaced a campaign's failure file

An independent test found it. The cause, the fix and the test are in [the entry on `shrink`](bug-gate-shrink-replaces-masked-failure.md).
