# The gate fails closed

[The first gate](gate.md) was tuned until 95% of the campaigns with a known bug exited with 0, and each false alarm gained a rule. Independent tests then made it exit with 0 for a defective
build in six ways. That target is withdrawn. A failure is known only on evidence that the baseline has it, and the false alarms are the price.

## What counts as evidence

The old evidence was any variant that fails alike on the baseline with another trace. A 241-step plan of a new bug had 175 such variants among 253, because it contained a known bug's trigger too.

| Evidence, if the baseline passes the plan itself | Result |
| --- | --- |
| A variant fails on both builds (old) | It accepts the new bug above. |
| Most variants fail on both builds | Not built. Plans of a known bug after a harmless change had 149 of 150, but so would a fragile new bug beside a known one. |
| A variant fails on the baseline and passes on the current build (chosen at first, and withdrawn in the last section) | A change that only adds a bug has no such variant. A change of timing mostly has one among the first few. |
| The same, with a random walk on the baseline to find one | Not built. After any change of timing it would find one near every known bug. |

This is no proof. If one commit changes the timing and adds a bug with a known symptom whose plans are close to the known bug's, some of its seeds can be accepted. For a whole plan, other timings
on both builds are a second test that no shrink influences.

A harmless change can also widen a bug's window, as a longer backoff does. Then no variant fails only on the baseline, and the failure is undecided. That is most of the cost.

## No presumptions

`related_plan` with a baseline accepted only old bugs, so it could have stayed. We removed it too: it hid old bugs that nobody had seen, and symptoms are few, so committing their files ends.

That needs one judgement to list every masked symptom, and the next to take the same path. So the files no longer choose which steps are removed. Where they did, the remainder is now shrunk for its
own trigger, up to four times.

`problem_members` still lets the file of a merged problem cover a second old bug. It cannot cover a new one unless that build is made the baseline.

## Measurements

All are from `scripts/benchmark-gate` with a development build at a load near 110, with `--seed 202` unless they say otherwise.

| Campaigns | Exit status 1 |
| --- | --- |
| Reference engine, the known bug alone, unchanged | 5 of 60 |
| The same after a harmless change | 31 of 60; 9 of 16 with `--seed 101` and files of 300 seeds. The first gate had 2 of 60, on other seeds. |
| Reference engine, pairs | 27 of 27 before the run was stopped; 24 of 24 with `--seed 101` |
| The engine of the independent test, 12 of its bugs, pairs of 60 seeds | 60 of 60. In 58 the added bug fails a seed that passes without it. |

These runs precede two small changes: the early end of the search for a plain regression, which only chooses between `regression` and `new`, and the real event limit for leaks.
The parts `large`, `old`, `repeated` and `disturbed` were not run again, so the manual no longer has their figures.

After the evidence of crash messages and prefixes was added, we ran it again with `--seed 303`, at a load near 80. The runs precede the rule for recurring messages, and that for `line: N`.

| Engine | Unchanged | Harmless change | Pairs |
| --- | --- | --- | --- |
| Reference | 11 of 60, all for a symptom without a file; 7 of those only for a masked one | 30 of 60 | 60 of 60; in 51 the added bug fails a seed that passes without it |
| That of the independent test, 12 bugs, files of 200 seeds | 8 of 60 | 15 of 60 | 60 of 60; 59 |

We ran it again with `--seed 404` once a moved trigger needed a changed trace. These runs precede the messages of reported errors, the repeated check of files after a discard, and the shrinker's use of samples with another failure.

| Engine | Unchanged | Harmless change | Pairs |
| --- | --- | --- | --- |
| Reference | 6 of 60 | 26 of 60 | 60 of 60; 51 |
| That of the independent test | 9 of 60 | 15 of 60 | 60 of 60; 56 |

The last figure has `--seed 405`, and `recreated_parent_ignored` instead of `plain_snapshot_leak`, whose failures take about 13,000 executions to shrink and stay near 50 steps.

## `move_cycle` behind `retry_after_close`

Seed 632929106181 had no passing remainder, because its trigger's kinds were removed only once. With a shrink for each further trigger, all 15 failing seeds of its campaign have one. The gate still exits
with 0 there. The seed's cycle comes from two moves that stay concurrent because one author is disconnected with a pending edit, which is the known bug's trigger. With both bugs the plan ends in the known
assertion after 11 of 154 edits, 21 minutes before the first of those moves. So the seed's own plan shows nothing of the new bug, and a remainder without disconnections lacks that concurrency. Only other seeds can
find it. A seed that has no passing remainder is reported as not tested; this one now counts as cleared.

## A known symptom in a commit that changes the timing

The evidence was a variant that fails alike on the baseline and passes on the current build. A harmless change that moves a known bug from one set of plans to another has exactly the results of a change that
moves it elsewhere and adds a second bug on that set. Executions cannot tell the two apart, so refusing the second means refusing the first.
We considered comparing how many timings fail on only one build. A plan that drops the third message fails only on the current build in all its timings after a harmless change too, so that ratio decides nothing.

We first kept the rule for that reason. But what the evidence does not decide must be `new`, so we now refuse both. The variant only selects the reason `moved_trigger`, which tells the reviewer that a harmless change is likely.
A seed that the baseline passes can then never be known, by construction and not only in the measured pairs. The workflow is unchanged, because the first night after a change of the protocol already needed a review.
Such a plan's shrink stays within its budget, since many seeds have one.

The same argument shows that the false alarms have no fix: any rule that accepts the harmless commit accepts the other one too.

These runs have the new rule, on a development build at a load of 100 to 300. They precede the comparison of every line of a crash's message.

| Engine | Unchanged | Harmless change | Pairs |
| --- | --- | --- | --- |
| Reference, `--seed 506` | 10 of 60 | 43 of 60, for 141 seeds. The earlier rule had 28 of 60, for 56 seeds, in the same campaigns. | 59 of 60; all 49 in which the added bug fails a seed that passes without it |
| That of the independent test, `--seed 507` | 5 of 60 | 17 of 60 | 60 of 60 |

In the pair that exits with 0, `move_cycle` alone fails seed 980985457792. The build that also has `stale_connection_state` fails only seeds that the baseline fails too, and passes that one. The earlier rule gave 0 too.
The second engine had the 12 bugs that failed most of 100 `quick` seeds, without its two leaks of snapshots, and `correct_extra_traffic` as its change.
