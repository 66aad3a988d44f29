# Saving 200,000 results a second and keeping 100 million verdicts

Figures are from `syncsim-farm-load` with 3 nodes and the workers on one idle 32-core AMD EPYC VM,
unless a line says that the machine was shared.

## Roofline

A result takes about 95 bytes in the log, so 200,000 a second are 19 MB/s a node; the disk syncs
1.3 GB/s, or a 4 KiB write in 0.25 ms. Applying is serial at about 1 µs a result, which bounds the store
near 1 million results a second. Filling the store ran at 1,060,000.

## Layout

These were chosen by calculation, and the alternatives were not built.

| Choice | Alternative | Why |
| --- | --- | --- |
| Apply to changed rows in memory, and write a checkpoint every 2 s or 8 MiB | A redb transaction for each applied batch | The log already makes an entry durable. A second fsync would add to every commit, and a block would be written once for each execution. |
| Log and state in two files | One file | redb has one writer, so a checkpoint would delay the log's fsync |
| 64 seeds in a row | A row for each seed | One page for 64 passes: 66 bytes a verdict on disk |
| Blocks keyed by input, block and then campaign | An index of campaigns with equal inputs | One short scan finds the result that a new one must agree with, however many campaigns repeat the seeds |
| A snapshot is a read transaction, streamed by rows | A snapshot file | It would be a second copy of 6 GB at each compaction |
| A snapshot, or a state that has shrunk by half, is written to a new file and renamed | redb's `compact` | That needs exclusive access for its whole duration |
| Builds are files that peers download | Builds in the Raft log | 256 MiB would block commits for about 9 s at 1 Gbit/s |

A client uploads a build to the leader, not to a majority itself: it sends one copy instead of three,
and the upload did not move the commit p99 by more than 30 ms.

## Commit latency

The first version reached the rate, but its p99 varied between 46 and 118 ms. The guess was fsync stalls
from checkpoints. But p50 varied too, from 8 to 31 ms, the disk was far from its limit, and the profile was
flat. The workers had started together and had leases of exactly one second, so they reported in bursts.

| Change, cumulative | Steady p99 in three runs, ms | During a 256 MiB upload |
| --- | --- | --- |
| None | 96, 77, 118 | 101, 42, 115 |
| Apply 16 entries a batch instead of 256 | 115, 46, 63 | 115, 44, 54 |
| Replicate up to 4 MiB an append instead of 1 | 46, 33, 94 | 33, 29, 148 |
| Leases shorter by 0 to 30%, by worker; 32 entries a batch | 29, 16, 59 | 39, 31, 87 |

The first two steps are within the noise of three runs. Only with the last did every run meet 100 ms;
its third run waited 67 CPU seconds for the host. Pipelining appends over HTTP/2 was rejected without a
trial: streams may be handled out of order, which a follower reports as a log conflict.

## 10,000 workers reconnecting

Followers, which serve no worker, used 80 CPU seconds. Both TLS libraries default to P-384, for which ring
has no fast code. On a shared machine:

| Change, cumulative | CPU seconds of a follower | Of the leader |
| --- | --- | --- |
| None | 76 to 82 | 91 |
| P-256 certificates | 26 to 28 | 33 |
| X25519 key exchange | 16 | 24 |

Throughput still collapsed there, and the accept loop was suspected. It was the machine: the processes
waited for a core five times as long as they ran. On an idle one no lease expired.

## Restart

redb verifies page checksums only when it opens a file. With quick repair it skips that and opens in
milliseconds, but a damaged branch page could then hide a row, which checksums on values cannot detect.
So every start verifies the whole file, and quick repair, with its second fsync, is off.

With 100 million verdicts and a cold page cache, a restart and catch-up then took 100 s under load. The
guess was the check, which reads 1.6 million pages one at a time, so the file is now read in order first.
The next run took 64 s to recover and 103 s more to catch up, so the guess was at best a part of it. An
empty node needed only 63 s in all, which points to snapshots, and the code showed two causes:

- The log kept 64 MiB, 3 s of that load, so any restart needed a snapshot. It now keeps as much as the
  state's size, up to 1 GiB.
- A node could copy from a follower, while the leader purged the log that it needed next, so it got a
  second snapshot. It now copies from the leader.

After these two changes, with 100 million verdicts (6.1 GiB), 198,000 results a second of load and a shared
machine, one run took 26.6 s to recover from a cold page cache, and 8.9 s more to catch up. An empty node
took 82 s.

That run was the lucky one. Three more, beside an audit on the same disk, recovered after 44.0, 45.6 and 46.0 s and caught up 17 to 20 s later.
Sampling `/proc/PID/io` of the restarted node, with 40 million verdicts and 2.5 GiB, showed where its 22 s go:

| Seconds | Work |
| --- | --- |
| 0 to 7 | The file comes from the disk at 350 MiB/s, while the first pass runs. |
| 7 to 19 | No disk reads and one busy core. By then the process has read 14 GiB, over five times the file, which fits redb's repair followed by its integrity check. |
| 19 to 22 | The missing log is copied. |

So the passes, not the disk, are the larger part. Quick repair would skip the repair passes for a second fsync in each commit, and
splitting the state into several files would let the passes run in parallel. Neither was tried.
