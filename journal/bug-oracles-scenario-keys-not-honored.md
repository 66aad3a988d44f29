# Three counts were not reached, and `run` ignored a misspelled weight

**Found.** An independent test of the oracles. With 6 clients and 60 edits, `large_insert_count = 10` gave 5 to 8 large insertions, and
`grant_count = 5` and `read_only_count = 5` about 3. Only `syncsim check` and summary.json mentioned `custom_edit_weights.recreate_itme`.

**Cause.** The search for an insertion did not wrap and could select one twice. A repeated draw of a member was dropped, as was a revocation
in a notebook of one member. The list of untested features had only the model's own edit kinds.

**Fix.** A draw that is not available takes another insertion or member. An unknown weight is an untested scenario key in every output.

**Cost.** The seeds that had such a draw get another plan.

**Test.** `plans_reach_the_stated_counts_of_large_insertions_and_access_changes` in the generator, and
`each_feature_without_an_effect_is_listed_with_its_reason` in the report. They were not run without the fix; the case above was run with both.

**Other options and limits.** An unknown weight is no error, because one scenario may serve several engines. A count is still bounded by the
plan's insertions or members. Taking another member in swarm seeds too left more edits to the owner, and a defect after a new grant then failed
2 of 2,000 `quick` seeds, below its test's minimum of 3. So a swarm seed still skips such a draw.
