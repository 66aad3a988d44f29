# One team's rejected builds stopped the farm

**Found.** An independent test of the workers. With 60 queued builds whose interpreter the worker lacked, another team's 10 seeds were still
queued after 60 s.

**Cause.** Builds were offered in the order of ranks, where a team without leases is first. A worker forgets a rejection after 10 s, so both
preparation slots were always taken.

**Fix.** The leader remembers each worker's rejections while the build has a campaign. It offers rejected builds last, the oldest rejection
first and one at a time. Among new builds, the team with the fewest rejections on that worker goes first. The status keeps the reason
between two tries.

**Cost.** After a repair, a worker recovers its rejected builds one at a time. A new leader tries each build once more.

**Test.** `scheduler::tests::rejections` in the store.

**Other options and limits.** A longer timeout on the worker only raises the number of builds that it takes, and does not help older
workers. A new build can still wait for one slow rejection.
