# Clustering failures into problems

## Problem

A failure group is an oracle, a failure kind and the step kinds of a shrunk plan. On 1,500 `quick` seeds, `duplicate_applied` made 63
groups of its first 120 shrunk failures, and mixtures of four bugs made 32 to 157. The reverse happens too: `pending_update_stuck` and
`skipped_batch_item` mostly end in one group, `different_states` with creations and a delayed message.

## Coverage

| Option | Why not, or its cost |
| --- | --- |
| `-C instrument-coverage` | It needs a second build from source. A saved build and the bundled reference runner have none. |
| SanitizerCoverage counters in every build | Every execution would pay for what 2% need. Not measured. |
| **One-shot breakpoints from the line tables** | 8 to 16 ms for a shrunk plan, nearly all in signals. Reading the tables of the reference runner takes 0.4 s. |

All 1,699 shrunk plans of 17 bugs kept their trace hash under breakpoints. The lines of an engine's start get none, and the sampler of
a campaign removes each line once it has run, so its later seeds cost what plain ones do.

One mistake led to wrong conclusions about coverage: a position-independent runner is rewritten to a fixed address, the
breakpoints lacked that offset, and so one of the two engines had no lines at all. The sign was equal scores with and without lines.

## Data

Shrunk failures of 17 reference bugs and 34 defects of `tests/verdicts`, each alone. 32 campaigns with four reference bugs, whose
failures were labelled by replay on each single bug. 40 unions of four defects' failures, with 5, 20 or 80 of each. A bug is *hidden* if
it fails some shrunk plan, but not the example of one of the first ten problems.

## Options

Each is agglomerative, with a logistic regression over pairs of clusters. Training followed the model's own merges, with the wrong ones
forbidden. These figures are on the training data. Each cell has problems per bug, and for mixtures the hidden bugs.

| Terms | Reference alone | Defects alone | Reference mixtures, of 118 | Defect mixtures, of 160 |
| --- | --- | --- | --- | --- |
| 52 terms, threshold 0.5 | 1.41 | 1.18 | 1.14, 11 | 1.09, 4 |
| The same without lines | 1.24 | 1.26 | 1.24, 10 | 1.10, 12 |
| The same with lines, threshold 1 | 1.59 | 1.29 | 1.25, 9 | 1.14, 2 |
| **13 terms, threshold 0.2** | 1.35 | 1.18 | 1.17, 10 | 1.09, 5 |
| The same without lines | 1.35 | 1.24 | 1.14, 12 | 1.07, 12 |
| The same with lines, threshold 0.6 | 1.47 | 1.21 | 1.28, 9 | 1.11, 4 |

One of the 13 had a weight of 0.01 and was dropped. Coverage reduces the hidden bugs from 24 to 15 of 278.

Wrong guesses:

- **That coverage would decide.** The best single term is the similarity of the words of the findings, which name the field and who
  lacks what. Next is how many more passing executions have the common features of the merged cluster.
- **That a line which no passing neighbour executes marks a separate bug.** Every minimal plan has a conjunction of features that its
  neighbours lack, so the variants of one bug have such lines too. Its weight came out near 0.
- **Priors on the number of steps** lowered the loss of the regression and hid more bugs: 22 instead of 13 of 118.
- **The shortest plan as the example** was often a stray failure of another bug. The shortest of the most frequent group is not.

Gradient-boosted trees had a lower loss (0.21 against 0.26), but their test pairs came from the same bugs, and nobody could read them.

## Suspects

The function with the defect was among the first five for 37 of 51 bugs with the Ochiai coefficient and a small bonus for more lines,
for 32 without the bonus, and for 35 with the difference of the shares. The misses are defects in lines that passing plans execute too.

## Known failures

Removing exactly the steps that survive shrinking is impossible, because the shrinker renumbers, weakens and adds steps. It would also
take hundreds of rounds for a bug that every tenth edit triggers. So steps are removed by kind, and edits by doubling counts.

The first version shrank every remainder. With `duplicate_applied` known, 500 `quick` seeds had not finished after 6 minutes on 8 shared
cores. Now only 200 remainders with a known symptom are shrunk; the others lose the steps of the frequent known variants instead.

## On new bugs

docs/guides/problems.md has the figures, which miss the goals of 1.25 problems and no hidden bug. `grant_skips_backfill` and
`restore_not_reuploaded` both leave a client without a note, and are merged. A penalty for two clusters whose steps have no line in common
did not separate them, and raised the problems of the reference mixtures from 1.17 to 1.29 for each bug, so it was dropped.

On an engine with vendored dependencies, serde and xxhash filled the suspects, because their paths looked like the engine's. Vendored crates
now count as dependencies, of which at most two are suspects.

## Variants

A cluster that stays just below the merge threshold is marked as a variant of the closest larger one. `scripts/fit-problems --seed-count 150`
on eight later bugs (`restore_not_reuploaded`, `read_error_overwrites`, `write_error_acknowledged`, `tabs_share_sequence`,
`grant_skips_backfill`, `error_response_drops_batch`, `recreated_item_stays_deleted`, `upgrade_skips_backfill`) gave this for the 62
bugs of 16 mixtures. With eight bugs, the mixtures are two sets of four on different seeds.

| Log odds of a variant | Problems | Variants | Bugs that lead a problem |
| --- | --- | --- | --- |
| None | 71 | 0 | 58 |
| **-0.5** | 64 | 7 | 58 |
| -1, the first guess | 58 | 13 | 54 |
| -2 | 39 | 32 | 38 |

Weights that were fitted on four of those bugs did better on the other four (65 problems, 61 leading), but eight bugs are too few to
replace the weights. The first fit on all bugs never ended: its concurrent campaigns evicted each other's line tables at every task.
