# `isolation` took binary integers for a value

**Found by** campaigns of 20,000 `quick` seeds from 94,000,000 on each correct design. `client_reset` and `state_reupload` of the row model fail seed 94,007,948.

**Cause.** A message has the column name `comment`, then the integers 45 and 54 as single bytes. That spells `comment-6`, the value of an edit in a notebook that the receiver may not read.

**Fix.** A control run. After a match that is not in quotes, the plan is executed again, and the engine gets every value with another last letter, while
the model keeps its own spelling. No edit then writes `comment-6`, so those bytes are a match by chance if they still arrive. The seed passes only if they do,
and no renamed value leaks. A control run that ends early leaves the failure as it is. The letter depends on the number of digits, which also separates
`title-12` from `title-1` before the byte 50.

**Rejected designs.** Both were only reasoned through. Excusing a word that follows its own length misses formats without length prefixes, and passes a real
leak whose tag byte equals that length. Requiring two leaked values passes a rare leak of one.

**Compatibility.** The runner protocol has no field for the control run's state, so it takes two bits of the mask of passed idle probes. The `syncsim` of
4280301c passes the seed with the new engine. Values and traces are unchanged.

**Cost.** A seed with such a match is executed three times, also while it is shrunk. Other seeds are not affected.

**Tests.** `isolation::binary_data_that_spells_a_value_by_chance_passes` and `isolation::leak_that_resembles_a_match_by_chance_fails_in_the_same_seeds_as_one_in_json`
in tests/verdicts, and the seed's plan in tests/correct-engines/row_regressions, which failed before the fix, as did the first test.

**A regression of the fix.** An independent test of the oracles leaked lowercased values of the field `memo`, and passed. The mapping of letters had fixed points, so
`memo-12` became `memO-12`, and its lowercased leak looked like a match by chance. The mapping has none now; the test is `renamed_value_differs_in_any_case_and_is_restored`.

**A constant message** that spells a value still failed 1 of 3 seeds in the same test. The search is cached by a message's hash, so it finds such a match only after
an eviction, and the control run evicts other entries. Its search for the old spelling is now repeated after each edit. The test is
`isolation::constant_message_that_spells_a_value_passes`, which was not run without the fix.
