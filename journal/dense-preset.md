# A preset with denser faults

## Problem

A scenario with 2 to 16 clients, 100 to 400 edits and five times the fault counts of `wide` had found the bugs that it was chosen on 2.3 times as fast as `quick`, and three
others 0.9 to 1.8 times as fast. The question was whether such a preset, `dense`, gains on bugs that it was not tuned on. It does not, so there is none.

## Method

The reference engine's 38 bugs of commit 6c178437 were sorted by name and split alternately into a tuning half and a held-out half. Mutants were not measured, because each needs a build of its own.
`syncsim-benchmark detection`, built for release, ran each bug until 60 failures (tuning, from seed 700,000) or 120 (held out, from 3,000,000).

The gain is the geometric mean of the ratios of failure rates, divided by the ratio of CPU time for a seed. That time is the mean of three alternating runs of `false-alarms`, because the machine's load
changed between the runs of `detection`. A bug is *hard* if `quick` fails fewer than 5% of its seeds. Each half has 5 hard bugs, and one that both scenarios almost never find, which is left out.

## Tuning half

| Variant | Rate, all | Gain, all | Gain, hard |
| --- | --- | --- | --- |
| As proposed, in two sets of timings | 1.43 | 0.97, 1.02 | 1.27, 1.33 |
| 15 minutes to 2 hours of device time | 1.20 | 0.91 | 1.06 |
| 2 to 5 clients | 1.10 | 0.95 | 1.18 |
| Both | 0.88 | 0.83 | 0.77 |
| Both, and 40 to 200 edits | 0.69 | 1.00 | 0.77 |
| Both, and 200 to 800 edits | 1.03 | 0.59 | 0.63 |
| 3 to 8 clients, 40 to 200 edits | 1.06 | 1.10 | 1.32 |
| 3 to 8 clients, 60 to 250 edits, 80% to 100% aimed | 1.13 | 1.04 | 1.33 |
| 3 to 8 clients, 60 to 250 edits, twice the faults | 1.05 | 0.96 | 1.07 |

The first guess was that idle time wastes most of a seed's cost. Removing it lost more failures than it saved time. No variant beat the proposal on the hard bugs, which decide a
night's result, so only the proposal went on.

## Held-out half

It failed 1.20 times as many seeds as `quick`, at 1.53 times the cost: a gain of 0.78, on all bugs and on the hard ones. The CPU times of the `detection` runs themselves give 0.96 and 1.01.

| Hard bug | Gain |
| --- | --- |
| `move_cycle` | 1.91 |
| `stale_response_hides_note` | 0.90 |
| `download_restarts_forever` | 0.73 |
| `compaction_deletes_snapshot` | 0.72 |
| `portal_page_skips_backoff` | 0.32 |

A probable cause, which was not traced: a bug that needs an undisturbed period loses it to the other faults.
