# The store's assumptions about its libraries

The storage and transport code was compared with the API documentation of openraft 0.10.2 and redb 5.0.1, and with the parts of their source and that of hyper 1.13.1 and h2 0.4.21 that the table names.
For rustls 0.23.49, only the farm's configuration was read. Their issue trackers were only searched, as noted below. One defect was found.

| Library's rule | The store |
| --- | --- |
| openraft: votes and entries are written in order, and an entry is readable when `append` returns | One queue, filled under the lock of the copy in memory |
| openraft: `save_vote` is durable on return; a purge leaves no hole | It waits. A purge does not, but only moves a marker in the same ordered transactions. |
| openraft: `try_get_log_entries` is atomic and has no hole | It reads in batches, so a concurrent purge could leave one. Its callers read one entry, run at the start, or read entries that are committed but not applied, and `Command::PurgeLog` waits for a snapshot that covers them. |
| openraft: `limited_get_log_entries` is never empty | It is after a concurrent truncation. `replication/stream_state.rs` discards such a read, or sends a heartbeat. |
| openraft: without `save_committed`, the state can go back at a restart | A leader answers reads only after `ensure_linearizable` |
| openraft: a follower's log never goes back | Recovery ends before the node joins Raft |
| openraft: a restarted leader must not reuse a log ID | The vote is loaded as uncommitted, so it needs an election |
| redb: after a crash or a damaged last commit, it opens the commit before | Recovery from the peers, or `confirmed-log-end` in a farm of one node |
| redb: checksums are verified only on opening | `VerifiedFile` |
| redb: dropping the database closes the file | Each checkpoint holds the database |
| rustls: a resumed session skips the verifier | The server issues no tickets, and admits each connection after its handshake |
| hyper: 200 streams on a connection; h2: 20 resets before they are accepted | Further requests wait, or the connection closes, and callers retry |
| hyper: keep-alive pings exist only in HTTP/2 | **A dead peer of HTTP/1, such as Prometheus, kept a descriptor until its certificate expired.** The listener now sets `SO_KEEPALIVE`, so the kernel ends it, by default after about two hours. `kernel_probes_the_peer_of_an_accepted_connection` checks the option on an accepted socket. |

**A power loss during a snapshot install or a rewrite of the state file** was another lead. Both sync a new file, rename it and sync the directory, and the next start aligns the log with the state. The farm's
simulation reaches both with its small sizes, and its `PowerLossInWrite` ends a node at a random write and drops unsynced data and names. It has found no violation. A real disk was not tried.

**Issue trackers.** One later search each for lost data in openraft and redb gave only closed issues: about changes of membership, which a farm never makes, a purge marker that this store saves, failed fsyncs, and older versions.
