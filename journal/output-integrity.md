# Trusting an output directory, and saying what was not tested

## Problem

A rerun over an edited `summary.json` printed PASS without reading `verdicts.jsonl`, and left truncated files as they
were. `--overwrite` deleted `failures/`, `builds/` and `farm/` whole. A fault or fault point that never fired was left out of
every output, because zero counts were dropped.

## Integrity

| Option | Catches | Misses | Decision |
| --- | --- | --- | --- |
| Recount `verdicts.jsonl` | An edited count, a truncated list | An edited or truncated report | Used; it is all that a directory of release 0.1 allows |
| Digests of all files in `campaign.json` | Any accidental change | Nothing, but `shrink` rewrites failure files on purpose | Used for the six fixed files |
| Compare each failure file with its verdict line | Truncation, another seed's or build's file | An edited shrunk plan, which `replay` catches | Used for failure files |
| Sign the directory | Deliberate edits | Needs a key that outlives the local farm | Rejected |

`run` writes damaged results again instead of refusing, because every verdict can be recomputed (a wrong guess; see
[the bug](bug-gate-missing-report-discards-verdicts.md)). For the same reason a local
farm that has lost the data of a majority starts anew; before, its node waited for peers that do not exist. `replay` cannot
recompute, so it exits with 3 for an altered directory and 4 for a missing file.

`--overwrite` deletes `failures/SEED.json` only for seeds of the saved campaign, and only that campaign's build. If another
file has the name of a failure that the new campaign could write, it refuses before deleting anything.

## Log commands

The first guess was that indenting an engine's lines is enough. It is not safe: a CI runner may trim a line before it looks for `::`,
and the `##[`, `##vso[` and `##teamcity[` forms need not start one. So the escape function replaces the first character of each form.

## Paths in failure kinds

`--remap-path-prefix` would have to reach every dependency through `RUSTFLAGS`, and would not cover saved builds, `cargo test`
or other languages. The executor rewrites the text instead, after the trace hash of a crash has been computed from the
original kind, so saved failures keep their hashes.

## Untested

The list is computed from the contract, the scenario and the summed coverage, so the store needed no change. An edit counts
for its kind only if the model did not substitute another one and the engine did not reject it.

A small plan in which every edit is rejected or lost is legitimate, so a single execution cannot be called vacuous. A
campaign can: if all seeds pass and `checked_edit_count` is 0, it exits with 3. Coverage is summed over first executions only,
and a farm may lose one and keep two second executions, so a campaign with no coverage at all is not called vacuous.
