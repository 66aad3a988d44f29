# Old bugs in plans with the new faults

**Problem.** An engine that declares subscriptions, clones and bandwidth limits should find each old bug at 0.8 times its rate per CPU second at 2cd748d4. Nobody had measured the three together.
`scripts/benchmark-detection detection --verbose --enabled-options subscriptions,clones,bandwidth` did, in three alternating runs on a quiet machine, with seeds from 6100000.

Without the options, the 33 old bugs failed exactly the same share of the seeds as at 2cd748d4, at 0.84 to 1.08 times its rate per CPU second. With them, these fell below 0.8:

| Bug | `release` | `quick` |
| --- | --- | --- |
| `retry_after_close` | 0.13 | 0.30 |
| `portal_page_skips_backoff` | 0.61 | 0.79 |
| `grant_skips_backfill` | 0.65 | 0.50 |
| `stale_response_hides_note` | 0.67 | 0.67 |
| `read_only_drops_downloads` | 0.68 | 0.50 |
| `backend_ack_before_write` | 0.70 | 0.65 |
| `read_error_overwrites` | 0.72 | 0.96 |
| `recreated_item_stays_deleted` | 0.77 | 0.86 |
| `skipped_batch_item` | 0.78 | 0.85 |
| `snapshot_omits_gap` | 0.79 | 0.99 |
| `cursor_passes_open_commit` | 0.87 | 0.79 |

## Causes

Each option then ran alone, on seeds from 1100000. A further variant had `bandwidth=true` and a scenario without limits, which separates the engine's change from the plans'.

| Cause | Effect |
| --- | --- |
| A pair of clones gets no step of access and no query. One to three pairs took all of a small plan's clients, and those steps were dropped. | Of 2,000 `quick` seeds, the bugs of grants and read-only members failed 194 and 256, instead of 309 and 521. |
| `bandwidth=true` makes the engine repeat a request only after a heartbeat. That is another engine, whatever the plan has. | `retry_after_close` fails a third as many seeds, and the bugs of portals and batches 10% to 20% fewer. |
| Slow links, which half of the seeds had | `backend_ack_before_write` fails 13% to 19% fewer seeds, and `release` costs 10% to 17% more. |
| Queries | `release` costs 14% more, and most bugs fail up to 7% fewer seeds. |

**Wrong guess.** We suspected the queries first, because they hide items from clients. The clones, which add one or two steps to a plan, had the largest effect.

## Options

| Option | Verdict |
| --- | --- |
| Give a dropped step to another member | Not built. A plan of two or three clients has no other. |
| No clones beside faults of access | Rejected. Their combination would never be tested. |
| At most one pair for 8 clients beside those faults, except in one seed of five | Chosen. With clones alone, the two bugs return to 0.91 to 0.95 of their failures. |
| Bandwidth limits in a quarter of the seeds | Chosen. It halves their cost, and also the rate of a bug that needs them. |
| Fewer seeds with queries | Rejected. An app that has queries uses them all the time. |

Engines that declare neither fault keep their plans.

## Result

356173ad, which has both changes, ran alternately with 2cd748d4 on a quiet machine, three times, with seeds from 8000000, 8100000 and 8200000. A ratio is of the summed failures per CPU second,
with 210 failures on `release` and 900 on `quick` for most bugs. **24 of the 33 old bugs reach 0.8, and these nine miss it:**

| Bug | `release` | `quick` |
| --- | --- | --- |
| `backend_ack_before_write` | 0.78 | 0.77 |
| `compaction_deletes_snapshot` | 0.76 | 0.89 |
| `move_cycle` | 0.97 | 0.73 |
| `portal_page_skips_backoff` | 0.66 | 0.73 |
| `recreated_item_stays_deleted` | 0.85 | 0.76 |
| `retry_after_close` | 0.14 | 0.10 |
| `skipped_batch_item` | 0.92 | 0.72 |
| `stale_response_hides_note` | 0.74 | 0.72 |
| `upgrade_skips_backfill` | 0.94 | 0.72 |

Without `bandwidth`, which changes the engine's retries, `retry_after_close` has 1.06 and 0.89, `portal_page_skips_backoff` 0.90 and 0.89, and `skipped_batch_item` 1.01 and 0.87.
`late_snapshot_drops_edit` failed 6 of 4,800 `release` seeds and no `quick` seed in either version, so its 0.83 says little. The runs of 2cd748d4 kept fewer cores busy on average, 14 to 23 against 24 to 28, which may favor it.
