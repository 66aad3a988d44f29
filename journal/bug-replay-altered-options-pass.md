# `replay` passed a failure file with edited options

An independent test found it. The cause, the fix and the test are in [the entry on the guards of an output directory](bug-gate-result-files-unprotected.md).
