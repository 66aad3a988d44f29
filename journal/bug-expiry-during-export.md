# A campaign expired during its export, which had deleted the only other copy

**Found.** An independent test of retention. `campaign export --overwrite --baseline PROJECT` was building its baseline when a new night made the
campaign due. 6 s after its start, with a `min_idle_time` of 10 s, it deleted the complete output directory and exited with 2.

**Causes.**

- The command checked the campaign with `GetCampaign`, which is no use of it. Its first read of results came after the download of the build, the
  gate's builds and the deletion.
- The leader checks the last use before it proposes an expiry. A read between that check and the apply succeeded and postponed nothing.

**Fix.** `export` and `accept` begin with a read of results, and `export` repeats it just before it claims the directory. On the leader, a read records its use,
waits for a removal that is in progress, and then checks the campaign again. So a read that succeeds keeps its campaign for `min_idle_time`.

| Other option | Why it lost |
| --- | --- |
| `GetCampaign` counts as a use | A dashboard that polls every campaign would stop all expiry. |
| Hold the removal lock during the read | A waiting removal would block all task exchanges for the round trip of that read. |
| Renew the use periodically | The client does not know `min_idle_time`. A build of more than an hour now fails the export, and deletes nothing. |

**Tests.** `retention::export_keeps_the_only_copy_*` in the conformance suite, and `retention::read_that_coincides_with_an_expiry_*` of the store.
Both failed before the fix. The first read has no regular test, because one would depend on real time; with it, the original case exits with 0.

**The simulated client.** The added read shifted the simulation's draws, and seed 11 of the workload with expiry failed with `build not found`. Its log showed an upload to one leader, and a submission that
reached the next one only after that had expired the build's last campaign. The commands then upload again, as did the simulated submissions with a gate. Those without one now do so too, but only under a
policy and after a change of the term. No seed checks that a claim survives an expiry under the same leader: 120 seeds pass if the expiry ignores claims. The store's tests check that
for a deletion, which uses the same function.

## The rest of that test

It ran 365 nights on three real store nodes with a shifted date, each on an ext4 image of 700 MB, keeping 7 nights in full and 60 as summaries. Each night also had a pull request
with 4 MiB of new files. It had 34 power losses of one node and 21 of all, 13 kills and 19 pauses of a node and 15 kills of a worker, each timed by an expiry in the log, and a restore that lost 20 nights.

- In 383 exports, every verdict, failure file and problem equaled that of the night's own `run`. 130 had other costs and 70 another sample of line coverage, which are not reproducible.
- 119 expired campaigns kept their exit status, and all 76 examples that were tried replayed.
- From night 160 on, `state.redb` had 2.0 MB. The blobs had 25 to 29 MB in the samples, and `log.redb` ended at 7.3 MB.
