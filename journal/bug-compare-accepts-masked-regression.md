# `compare` called a masked regression persisting

**Found by** a reading of `compare`, and reproduced with the TypeScript template. One line threw `HTTP 404` for updates and deletions, and then `HTTP 500` for deletions, which an earlier update masked in every seed.
The gate reported a masked regression. `compare` of the same two campaigns printed "0 new, 2 persisting" and exited with 0.

**Cause.** The old build fails the masked plan with the same kind, so the match was not refuted. The gate's evidence, which compares messages, was asked only about the seeds' own failures.

**Fix.** If the gate of `NEW` had the build of `OLD` as its baseline, each of its regressions is new. With another baseline, the gate's evidence is asked about each masked example.

**Test.** `masked_crash_with_another_code_is_new_in_compare`, written after the fix. The campaigns above gave 0 before it and 1 after it, and those of the test give 0 on the earlier program.

**Not a bug:** if only `NEW` was gated, its masked problems are new even on an equal build. `new` means that no saved plan of `OLD` shows the problem, as for one that only other seeds find.
Ten gated campaigns with masked problems, each compared with itself, had no new problem.
