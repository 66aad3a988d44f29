# An upload that ended hours after the deadline passed

**Found.** An independent test. An engine resent its outbox every 2 s on a link of 8,000 bit/s. Its settlement timeout expired at 1 h 07 min, and
the drain ended at 3 h 12 min. With two clients it failed `state_changed`, and with one it passed.

**Cause.** The drain stops timers and waits for every message. Without bandwidth limits that takes about one latency, but a link's queue can take
hours. Settlement compares the states before and after the drain, and an only member's state does not change. The acknowledgements were judged only after it.

**Fix.** In a plan with a bandwidth limit, an acknowledgement or rejection after the start of that drain does not count for `unacknowledged_edit`
and `resumed_acknowledgement`. No event changes, and neither does the verdict of a plan without a limit.

**Test.** `bandwidth::acknowledgement_that_a_queue_delays_until_the_drain_fails` and its `resumed_` counterpart in the core's simulator tests.
Both tests fail without the fix.

**False alarms.** The 29 designs of `tests/correct-engines` that do not poll fast ran with `bandwidth=true`, once each.

| Scenario | Result with the fix |
| --- | --- |
| `quick`, 150 seeds each | All pass. |
| `slow_links.toml` with 1 to 3 clients, 60 seeds each | 22 designs pass. The other 7 fail `state_changed` without the fix too. Of those, `gossip` fails 52 seeds instead of 51, and `lazy_loading` 4 instead of 3. |

Why those 7 are late was not examined: `gossip`, `lazy_loading`, `partial_replication`, `peer_to_peer`, `shape_refetch`, `update_wins` and `whole_records`.

**Other options,** rejected by argument:

- The settlement timeout as the deadline. An answer in the quiescence period counts without limits, so an idle limit could change a verdict for that whole period.
- No drain while a link has a queue, as in recovery. A queued message that damages a converged state would no longer fail `state_changed`.
- A limit on the drain's duration. It would fail an engine that has converged and acknowledged in time, and has only copies queued.

**Still open.** Without the level `backend`, nothing shows when an only member's upload has ended. That is the known issue
`oracles_late_upload_without_acknowledgement_passes`. The sync status, and the edits of probes, are still judged after a drain.
