# `shrink FILE --engine BUILD` ignored the file's plan

Found by an independent test of a user's workflow. Another release generates another plan from the seed, which often passes, so there was "nothing to shrink".

`shrink` now starts from the file's plan. If that passes it tries the whole plan, which must fail the same oracle. If the whole plan passes, the new file's top-level trace hash is 0, so that
`replay --original` does not report nondeterminism. The file keeps its `problem_members` on another build too. It costs one more pair of executions.

Test: `shrink_on_another_build_starts_from_the_plan_of_the_file`.

**A fault of the fix.** The farm's audit alters a campaign's failure file to a trace hash of 0, which now also meant that the whole plan has no result.
`replay --original` then verified nothing. A hash of 0 has that meaning only outside a campaign's output directory, and is reported as unverified.
