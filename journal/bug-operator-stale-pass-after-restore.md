# `run --farm` printed a saved pass for a revised campaign

**Found:** by an independent test of the operator's procedures, with a discard, a restore and a conflicting result.

**Cause:** The command exported again only if the farm's `revision` was greater, and a restore sets that counter back.

**Fix:** It also exports if the farm has more failing seeds, or lists a revision that `revisions.jsonl` lacks. A farm that has only lost
revisions changes nothing.

**Cost:** A repeated `run` of a revised campaign lists its revisions.

**Test:** `run_exports_a_revision_that_has_the_number_of_one_that_a_restore_has_lost` in `syncsim-cli/tests/end_to_end/discard.rs`.

**Tried:** Exporting whenever the numbers differ was rejected: a restore would turn a saved `nondeterminism` into a pass.

**A revision of only the gate's tasks** has no line in `revisions.jsonl`, as a review of reused numbers noted. After a discard, a restore and another discard, `run` took it for the saved one, and
printed conclusions that could rest on the second machine. `run` now repeats its gate whenever a campaign has such a revision, and the gate of a revised campaign resumes only from the
farm's conclusions, which a restore takes back too. That costs an analysis for each repeated `run` of such a campaign. The first fix exported it again, and an independent test showed that this deleted the plans of `syncsim shrink`. Unique numbers were rejected, because the documents define `revision` as a count.
Test: `gate_runs_again_after_a_discard_that_has_the_number_of_one_that_a_restore_has_lost`.

**Limits:** A restore loses the discards since the backup, and the record of which machines have run a team's tasks since.
