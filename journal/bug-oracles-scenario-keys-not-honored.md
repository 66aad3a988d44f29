# Three counts are not reached, and a misspelled weight is ignored by `run`

An independent test of the oracles found it.

**Trigger (plain use):** the keys below, with 6 clients and 60 edits.

**Expected:** the stated counts, as for the crashes, wipes and outages, which are the control. An error or a warning for the
unknown name.

**Actual, in every seed that was traced (2 to 5 for each key); the causes are inferred from the code** in
crates/syncsim-generator/src/generator:

| Key | The plan has | Cause |
| --- | --- | --- |
| `large_insert_count = 10` | 5 to 8 on the reference engine; 2 to 4 on a row engine | workload.rs searches without wrapping, and may select an edit twice. |
| `grant_count = 5` | 3 on average | faults/access.rs drops a repeated draw. |
| `read_only_count = 5` | 3.5 on average | faults/access.rs does the same. |
| `custom_edit_weights.recreate_itme` | The default weights | edit_kinds.rs looks up only the contract's names. |

`syncsim check` and `summary.json` list the misspelled name as "never generated". The output of `run`, `report.html` and `junit.xml` do not.

**Not fixed.** `tests/known-issues/bugs/oracles_scenario_keys_not_honored` is expected to fail.
