# Less idle time in the presets

Idle timers are up to half of a real stack's CPU time, and a prototype with a lower `max_device_time` had gained 1.5 times while eight bugs failed
equally often. The presets may change only if no known defect then needs more seeds. None of three designs meets that, so they are unchanged.

## What it could gain

CPU seconds from seed 9000 on, one run each, at the same time on a loaded machine. The last column is the limit: every plan has the shortest session, 5 minutes.
What remains there is edits, restarts, settlement and recovery.

| Campaign | The preset | An eighth of the device time | A thousandth |
| --- | --- | --- | --- |
| The TypeScript template, 24 `release` seeds | 170 | 135 | 129 |
| Hocuspocus, 32 `quick` seeds | 92 | 69 | 66 |

So at most 1.3 to 1.4 times.

## Only a lower `max_device_time`

`release` with a `max_device_time` of 30 minutes to 6 hours in 20 of 24 seeds, and up to 10 days in the others, keeps the long sessions. These
are failure rates of `scripts/benchmark-detection detection`, as the mean of three ranges of new seeds with 60 failures each:

| Bug | 6 hours to 10 days | Shorter |
| --- | --- | --- |
| `ack_before_sync` | 46.7% | 47.5% |
| `arrival_order_tiebreak` | 76.9% | 79.8% |
| `backend_ack_before_write` | 14.9% | 12.1% |
| `compaction_deletes_snapshot` | 13.8% | 15.2% |
| `echo_resurrects_note` | 60.1% | 60.6% |
| `move_cycle` | 12.4% | 15.8% |
| `pending_update_stuck` | 75.9% | 72.3% |
| Four bugs that fail nearly every seed | 95 to 100% | 94 to 100% |
| `late_snapshot_drops_edit`, in 18,000 seeds | 44 | 47 |

The reference engine's seeds cost 12% less. `backend_ack_before_write` was rarer in all three ranges, by about two standard errors in all. Six
reference bugs, the engines of tests/verdicts and the libraries' defects were not measured.

## Shorter offline cycles too

A shorter session has fewer offline periods, which would be fewer faults. So the online and offline durations were divided by 5 to 6 in `release`, and by 3 in `quick`.
`max_device_time` became a choice with a median of 3.5 hours and one value of 10 days among 32 (`quick`: 20 minutes, and 8 hours among 24). The median plan had as many steps as before.

The first seven bugs, on a similar scenario, failed as often as before, and so did eleven defects of tests/verdicts in 1,000 `quick` seeds. We took that for success. The other bugs showed
otherwise. These are failing seeds, before and after:

| Bug | 2,000 `quick` seeds | 600 `release` seeds |
| --- | --- | --- |
| `portal_page_skips_backoff` | 68, 33 | 59, 16 |
| `error_response_drops_batch` | 143, 119 | 136, 101 |
| `retry_loop` | 374, 333 | 253, 194 |
| `synced_before_confirmation` | 867, 749 | 312, 254 |
| `grant_skips_backfill` | 319, 279 | 177, 155 |

The rows were chosen from all 33 bugs on `quick`, so only the `release` column, with other seeds, is unbiased. Some bugs became more frequent on `quick`, such as
`stale_connection_state` (878, 993).

## Shorter faults too

We guessed that faults of unchanged length cover too much of a short session, so that clients are rarely online. Outages, loss bursts, error responses, suspensions,
revocations, frozen tabs and downtimes got medians of 2 to 20 s. Nine bugs ran 2,000 `quick` seeds:

| Bug | The preset | Shorter cycles | Shorter faults too |
| --- | --- | --- | --- |
| `duplicate_applied` | 1,536 | 1,448 | 1,541 |
| `grant_skips_backfill` | 319 | 279 | 307 |
| `batch_acknowledged_once` | 1,769 | 1,713 | 1,663 |
| `backend_ack_before_write` | 79 | 62 | 59 |

That helps some and harms others. More faults of the affected kinds could restore these bugs' rates, but not those of bugs that we do not know.

## Not built

Cutting only the gaps between steps would keep their order and overlap. But a `release` plan of 40 clients has a step about every half second, so it is the clients
that are idle, and not the plan.
