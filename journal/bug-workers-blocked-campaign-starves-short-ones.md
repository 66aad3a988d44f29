# A blocked campaign starved short ones

An independent test of the workers left one campaign that no worker could run. The team's short campaigns and replays then
waited for the whole of a long one.

**Cause.** Short work gets as many leases as the oldest campaign holds, which was none.

**Fix.** A campaign without a lease is marked as blocked when a later one gets a lease, whatever the reason, until its own
next lease. It keeps its rank, but is not the reference. Taking the first campaign with a lease as the oldest was rejected:
two queues could then keep a long campaign from ever getting one.

A related lead was real too: after tasks of minutes, all teams' recent usage had decayed to the same value, and the oldest
campaign always won. Ties now go to the team that has waited longest.

**Tests.** `campaign_that_no_worker_can_run_holds_back_no_short_one` and
`teams_take_turns_although_each_task_outlasts_their_recent_usage`.
