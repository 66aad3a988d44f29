# `compare` and junit.xml accepted a campaign whose gate was unfinished

Found by an independent test of the gate. `complete` in the summary is about verdicts and shrinks, and only the exit status of `run` looked at the gate too.

`Summary::is_finished` has both, and `compare`, `replay OUT`, junit.xml and the page use it. `complete` keeps its meaning, because `run` needs it to repeat only the gate. There is no cost.

Test: `unfinished_gate_is_incomplete_and_resumes_with_equal_results`.
