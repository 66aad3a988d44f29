# Sectors, the writeback, mappings and TCP timeouts

PostgreSQL with `fsync=on` failed 12 of 150 seeds, because we tore its control file within a sector. A server without any
`fsync` failed only 11 of 100 `quick` seeds, because the writeback preceded the recovery stage's power loss. Probes on Linux showed
further differences in range syncs, shared mappings and sockets. Only the chosen options were built.

| Problem | Chosen | Rejected |
| --- | --- | --- |
| Torn sectors | A separate write call for the hosts and SQLite. A sector holds what it held at some time. | Sectors for all writes weaken the SDK's documented fault. Aligning only the cut can keep a sector's later write without its earlier one. |
| The writeback hides a missing sync | The recovery stage's power loss sees the writeback as of the last `backend` acknowledgement. Half of the crashes after an acknowledgement are made power losses. | No writeback blames LevelDB. A real power loss at that time is a fault that the plan does not show. An extra edit needs every model's support. |
| Stores into shared mappings | Compare the mappings with the page cache before each effect. The cost grows with their size, and is not measured. | Copying at the crash includes stores from after the crash point. Copying only after each handler loses those before a send. |
| A write on a dead connection | 938 s, or `TCP_USER_TIMEOUT`, in the process host. Keepalives pause meanwhile, which follows TCP's design and was not probed. | Changing the default of released SDKs. |

Named files and the key-value store now have the writeback too. We expected that to hide reference bugs, but it did not:

| Failures in 3,000 `quick` seeds | Before | After |
| --- | --- | --- |
| `ack_before_sync` | 426 | 431 |
| `backend_ack_before_write` | 94 | 98 |
| `compaction_deletes_snapshot` | 114 | 112 |

examples/postgres passes 20 of 20 `quick` seeds with `fsync=on`, and fails all 20 with `fsync=off`.

The first version made every crash after an acknowledgement a power loss. That removed the process crash after a send, which is what
shows a truncated response with a clean end of data.
