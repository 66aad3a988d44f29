# One campaign's memory limit made a worker reject the build for all

**Found.** An independent test of the workers. Under `ulimit -d` of 8 GiB, a campaign with `--memory-limit 8192` kept another team's
campaign of that build from running.

**Cause.** A worker could reject only a build, and canceled all of its leases.

**Fix.** If a new runner passes its self-test and refuses the task again, the worker rejects only the campaign or task queue, for 60 s. It
reports that in `rejected_campaigns`, and the leader grants it no lease of those.

**Cost.** A field of protocol version 4. An older leader keeps granting such leases until it is upgraded.

**Test.** `machine_faults::memory_limit_that_a_worker_cannot_give_*` end to end, and `scheduler::tests::rejections` in the store.

**Other options and limits.** A worker could announce its highest memory limit instead, but the leader does not see the limits of a queue's
task.
