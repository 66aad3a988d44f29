# A deletion removed a build that a command was using

An independent test of the store deleted a campaign while `replay --farm` waited with the same build. The blobs were deleted,
and the replay waited until its timeout.

**Cause.** Confirming an existing build took no reference, and neither did a task queue.

**Fix.** The leader knows the builds of queues, and keeps a claim for a minute from each confirmation until the submission or
queue that follows. A deletion first adds a build in use to the team's unused ones, from which the leader removes it when the
use ends. A new leader knows no uses, and 64 later uploads still displace a build, so the leader also drops a queue whose
build is gone, and clients upload again on `not_found`.

A durable reference for each confirmation was rejected: nearly every `run` has a queue, so no deletion would free its build
at once. Deletions now take a linearizable read each, and run one at a time.

**Tests.** `build_retention.rs` of the store's tests.
