# The report pages misstated counts and hid regressions

Found by an independent test of the reports.

| Fault | Fix | Test |
| --- | --- | --- |
| A problem of 82 seeds had "380 seeds", because unshrunk failures are guessed | "82 seeds and up to 298 more", also in the terminal and junit.xml | `seeds_that_were_not_shrunk_are_no_certain_part_of_a_problem` |
| The list of seeds named only the known problem of a masked regression | It names the masked problem | `shrink_keeps_the_failure_of_a_masked_file` |
| "1 problem with 1 variant, 2 new" | Variants are not counted as new | `headline_counts_no_variant_as_a_new_problem` |
| The filter "new" hid a regression | Its badge is "new regression" | `regression_has_the_text_that_the_filter_for_new_problems_matches` |
| The last update moved the open problem by 1,668 pixels in the test | The page scrolls with it | `last_update_keeps_the_open_problem_where_the_reader_has_it` |
| compare.html repeated one old count on several entries | Only a single successor shows it | `comparison_shows_an_old_count_only_for_the_single_problem_that_continues_it` |
| "Untested" said that a partial check never took effect | The sentence allows for that | None |

`failure_count` in `summary.json` at first kept the guess, which is now `estimated_failure_count`. Test: `failure_count_has_no_estimated_seed`.
