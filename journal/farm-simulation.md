# The seeded simulation of the farm

## Problem

Tests with real processes inject a few faults a second and cannot repeat a failure. The dangerous
cases need two or three faults within milliseconds, such as a power loss between two writes of a node
that is recovering from an empty disk.

## Design

The node takes a `Disk`, a `PeerTransport` and a wall clock, and otherwise uses only tokio's timer. The
simulation runs real nodes (openraft and redb included), the real scheduler, worker loop and client on
one paused tokio runtime.

| Choice | Alternative | Why |
| --- | --- | --- |
| Simulate the disk below redb, by sector | A log store in memory | It would not test group commit, checkpoints or the rename of the state file |
| A killed process loses its disk and network at once, and its tasks end later | One runtime for each node, as in turmoil | Stepping runtimes costs time in every idle tick. Fencing also allows a crash between two writes of one redb commit. |
| Check each reply against a record of requests | Compare only the final state | Workers rerun lost seeds, so a lost confirmed result leaves the final state right |
| Small random sizes for checkpoints, log retention and caches | The production sizes | A seed writes kilobytes, so it would never take a snapshot or read the log from disk |

A pause holds back a process's messages and disk operations, but not its timers. HTTP and TLS are not
simulated; `crates/syncsim-store/tests` and the load generator cover them.

## Repeatability

openraft's `DeterministicRng` seeds its election timeouts. That leaves tokio's watch channel, which
spreads its waiters over eight lists with the runtime's random generator, and seeding that needs
`--cfg tokio_unstable` for the whole build. So openraft gets a watch channel that waits on one `Notify`
(`raft/runtime.rs`), in production too. A test runs seeds twice and compares a hash of every reply and
its virtual time.

## Does it find anything?

Its first 2,600 seeds found no violation. Later, 2 of 5,000 found a panic in a request that reached
the scheduler just after its leader had stepped down. Its strength was also measured by breaking the
store. The first three rows are tests. The others were temporary edits.

| Removed | Seeds with a violation |
| --- | --- |
| The recovery rule | 23 of 100 |
| fsync of files | 48 of 100 |
| The duplicate check | 43 of 100 |
| fsync of a build | 87 of 400 |
| Revision of other campaigns after a mismatch | 45 of 400 |
| Rejection of superseded boot IDs | 11 of 400 |
| Refetching builds during recovery | 5 of 400 |
| Asking all peers, rather than f+1 once | 1 of 400 |
| Copying the vote during recovery | 1 of 400 |
| The second round over all peers | 0 of 400 |
| The quorum check before a read | 0 of 400 |

Random faults miss the last two at this seed count. The second round mattered in 27 of 5 million seeds of
a much faster model. A stale read needs a deposed leader that still answers, but a leader stops after
1.5 s without a majority and an election takes at least 1.2 s, so the window is short.

More seeds would not have helped, so `src/race` scripts both orders of events, and the seed only decides
latencies and settings. They are tests, and find no violation with the safeguards in place.

| Race | Script | Seeds with a violation without the safeguard |
| --- | --- | --- |
| Stale read | Partition the leader, submit to its successor at once, and read from the old one | 39 of 40 |
| Late status | A follower acknowledges an entry and loses its disk. Its status request to the leader is held until the entry is confirmed and the leader has lost its disk too. | 40 of 40 |

A seed costs about 0.2 CPU seconds, for 5 to 25 virtual seconds of faults.

## What it missed

It checked progress only after the faults had stopped. The history checker with real processes then
found that a leader which could send but not receive stalled saving for 8 s. A test that measures
failover in virtual time reproduced it: 28 of 40 seeds took over 3 s, some over 60 s.

openraft's `quorum_loss_probe_interval` was meant to cover this, but it pauses a leader's messages for
1.6 s at a time, and followers need 1.2 to 1.6 s of silence, or more if their log is behind. Now a
leader whose append went unanswered sends only status requests, which reset no election timer, until
one is answered. All 40 seeds take under 3 s.

## The excuses for shared code and expiry

The checker first excused whole classes: each verdict that shared code could have changed, each shared result after a failed audit, and the counts of an expired campaign. It now derives each
excuse from the recorded results. Four faults were planted in the store, one at a time:

| Fault | Seeds | Violations before | Now |
| --- | --- | --- | --- |
| An audit fails although both results are equal | 60 | 0 | 28 |
| Two different shared results count as a failed audit, not as `nondeterminism` | 60 | 0 | 8 |
| A discard revises every expired campaign | 30 | 0 | 2 |
| After a failed audit, a result from separate contexts also removes equal shared ones | 60; now 260 | 0 | **0** |

Whether a seed reaches the last fault was not examined. Without a fault, 500 seeds of each workload pass.
