# `shrink` replaced a masked regression with the known bug

Found by an independent test of the gate. `shrink` started from the seed's whole plan, which for a masked file fails with the known bug, and kept whichever plan was shorter.

It now starts from the file's own plan. That is not enough if the regression has the known bug's symptom: a shrink without the baseline is exactly what moves to the known bug. The gate says so in such a file's
`details`, and `shrink` refuses it. The cost is that `shrink` no longer searches anew from the whole plan; `--seed` does. It also no longer writes into a campaign's results, except to replace the file that it read
on that file's build. `--original` of a masked file still shows the seed's own failure, which is what it asks for.

Test: `shrink_keeps_the_failure_of_a_masked_file`.
