# The harness's undo records give a correct engine `memory_limit`

**Found by** a review of the journal and the history. Evolu's `release` seeds 29, 65, 88 and 198 exceeded the limit.

**Cause.** Each write of a handler keeps an undo record until its sync completes. Only a WebSocket yields after 32 blocking syncs; a stream of `node:net` does not.

**Not fixed.** In [javascript_undo_records_exceed_memory_limit](../tests/known-issues/bugs/javascript_undo_records_exceed_memory_limit), 400 rewrites of 1 MiB in one handler exceed 256 MiB.
A yield in `node:net` would not help, because the engine handles all messages of one chunk in one callback. The handler ends before the virtual time of its syncs has passed, and a fault can
fall between any two of them, so each version of the file is needed until then. The records would have to be left out of the measured memory.
See [Campaigns on the web stacks](web-stack-campaigns.md).
