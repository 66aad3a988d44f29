# The search for masked failures

## Problem

An execution ends at its first violation, so a known bug hides every other bug of its seed. [The first search](gate.md) ran each known seed without its trigger until it passed, and then
returned the removed steps. That cost 13 to 50 **W** for each failure, where W is the mean CPU time of one execution of the campaign. It was two thirds of a red night.
It did find bugs, but at about seven times the price of new seeds. The budget was 3 W.

## Method

A program linked both versions of the gate and the shrinker, and summed the runners' CPU time for each seed. The engine was the reference engine, and the files came from 500 `quick` seeds.
A *finding* is a known seed with a masked failure that differs from the baseline. The pairs are six frequent known bugs with four rare added ones, and four with four others.
The tables show a long night's steady state: the old gate treats the multiples of 16 thoroughly, and the new one has no samples. Each is one run on a machine with a load of 50 to 150.

## Which plans

Each generator made 5,440 `quick` plans from new seeds, for the 24 pairs. A failing plan also runs on the baseline, which is in its cost.

| The plan of a new seed | Passes | W | Differs from the baseline |
| --- | --- | --- | --- |
| Unchanged | 35% | 1.7 | 111 |
| Without the kinds of the seed's shrunk plan | 43% | 1.7 | 138 |
| Also without one fault kind of each known signature with that symptom | 66% | 1.7 | 180 |
| Also without the edits that resemble a file without faults | 69% | 1.7 | 169 |
| Instead without every fault kind that is a signature by itself | 69% | 1.7 | 182 |
| Instead without every fault kind of any signature | 68% | 1.6 | 158 |

The last four are equal within their noise. We took the fourth, and let it remove a kind of edit for a signature without faults. It takes turns with the first two, because avoidance
alone misses bugs: `compaction_deletes_snapshot` had 28 and 33 findings with the first two, and 13 to 22 with the others. `recreated_item_stays_deleted` needs the very trigger of `echo_resurrects_note`.

Only files with the seed's own symptom choose the plans. Otherwise committing a masked failure would change the next run's plans, and find another one.
Without a baseline, a file of another build is no evidence for another seed's plan, so such a gate keeps the remainders. A test of the scripted engine found that.

## How many

A judgement cannot know the campaign's share f of failing seeds, but the share of its own plans that fail stands in for it. These are whole judgements after a harmless change, with the baseline's 1.3 W.

| Plans of a seed | f = 0.28 | 0.47 | 0.57 | 0.75 | 0.92 |
| --- | --- | --- | --- | --- | --- |
| Remainders | 17 | 16 | 37 | 62 | 33 |
| Until two pass, at most 12 | 3.6 | 5.9 | 7.9 | 14.2 | 14.0 |
| At least two, until one passes, at most nine (chosen) | 3.5 | 4.2 | 5.0 | 8.7 | 8.3 |

The last row also has the removal of edits. Our first guess, two passes, bought more findings than the old search had, at a price that grows with f twice as fast.

## Result, on other seeds

| | Remainders: findings; W of a known seed | Extra plans |
| --- | --- | --- |
| `quick`, 40 pairs, 11,179 seeds, f = 0.54 | 250; 25.5 | 368; 5.5 |
| `release`, 12 pairs, 194 seeds, f = 0.68 | 13; 14.9 | 23; 4.7 |

| Added bug on `quick` | Remainders | Extra plans |
| --- | --- | --- |
| `skipped_batch_item` | 45 | 116 |
| `ack_before_sync` | 36 | 68 |
| `recreated_item_stays_deleted` | 11 | 60 |
| `stale_response_hides_note` | 2 | 4 |
| `read_error_overwrites` | 11 | 10 |
| `backend_ack_before_write` | 93 | 78 |
| `compaction_deletes_snapshot` | 39 | 30 |
| `move_cycle` | 13 | **2** |

Every bug is found, but three have under 90% of their findings, and 6 of the 37 pairs with an old finding have none. Five of those had at most three. The sixth is `compaction_deletes_snapshot` behind `retry_after_close`, with 6.
We suspected a fault behind the 2. But 7,200 further seeds gave `move_cycle` 35 findings, or 0.85% of the failures against 1.3%.
`timestamp_cursor` fails three quarters of the seeds and most plans of each generator. Behind it the findings fall from 69 to 43.

Seeds that count as not tested fell from 945 to 10. A seed without a passing extra plan still runs remainders, so that "tested too little" cannot become more frequent.
On `release`, `long_insertion_dropped` fails 13 of 14 seeds, and costs 25 W that way.

## The remainders stay, for 32 seeds

New plans find a bug by its frequency. In a campaign of 50 seeds, a bug that fails one of them is found only from that seed's own steps. So the lowest known seeds keep the old search.
The store has one sample count for all keys, and 8 suits the costlier variants. So known seeds have four keys, by their residue modulo 4.

A passing remainder with a long gap ran twice, once with a lower event limit. It now does only if it has lost a long step.

## The tail

With 1,000 `release` seeds on 32 workers, three samples took 46, 35 and 23 s, where W was 0.14 s. Their first judgements took under a second. A log of each execution showed three causes:

- The budget was a multiple of the longest execution, and did not count the attempts with a lower event limit.
- A remainder differed from the baseline, and its shrink among such plans ended with 6,382 steps. The variants then ran on that plan, where the budget allows too few to decide anything.
- Such a plan was then shrunk again without a budget, although it only needed review.

Now a plan of over 1,000 steps has budgets of twice the longest execution, only its shrunk plans get variants, and only a regression is shrunk completely.
Its seed runs no remainders if an extra plan has differed. The three judgements fell from 37, 27 and 8 s of CPU time to 1.1, 2.5 and 0.6 s, with other files than that night's.
The price: a regression whose shrink moves to a known bug, and that no short plan shows, needs review instead of failing the night.
A later night had an extra plan whose ordinary shrink took 22 s, so that has a budget too if the symptom is known. Its effect on that seed is not measured, because another change of the shrinker gave it other extra plans.
What remains is a small plan that ends as `exact_timing`, after up to 2,500 variants of a few milliseconds.
