# A new client's gate waited for workers of an earlier release

Found by an independent test of an upgrade. An old worker that held the build for an old campaign counted as ready for the new client's queue too, so the client never executed the plans itself.

The store now counts a worker that is too old, or whose machine is discarded, only as rejecting. The client also falls back if a store of an earlier release refuses task queues altogether. A store that is not upgraded
yet still has the first fault. The cost is that those plans run on the client's cores.

Test: `older_worker_gets_only_campaigns_of_its_version`.
