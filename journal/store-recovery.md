# Starting a store node whose disk may be old

## Problem

Raft assumes that a node remembers its vote and its log. A node that returns with an empty disk, or
one restored from a backup, has forgotten promises that a leader still counts, and it cannot tell.
In a prototype, openraft lost a confirmed write in 267 of 500 seeds with such disks. In this
project's simulation, `--defect skip-recovery` breaks 23 of 100 seeds.

## Options

| Option | Result |
| --- | --- |
| Trust the disk unless it is empty | Misses a rolled-back disk, which looks like any other |
| `allow_log_reversion` in openraft | Keeps the leader from panicking, but the node still votes with a short log |
| Remove the node and add it again | Needs a quorum, so it cannot recover from a power loss of all nodes, and needs the node to know that it lost data |
| Ask f+1 peers for a floor | Unsafe at n=5: the leader may not be among them, and still counts the node's old acknowledgement. 21 of 150,000 seeds of a Raft model failed. |
| Ask all peers once | 27 of 5 million seeds of the model failed: a promise moves from a peer that answers late, after losing its own disk, to one that answered early |
| **A blank entry committed without the node, or all peers twice** | None of 5 million. Chosen. |

The model's figures are from before this implementation. It covered neither snapshots, unflushed
writes nor two live processes with one node ID.

## Boot IDs: random IDs were not enough

The design was a random `boot_id` that each peer registers, rejecting the earlier ones. Working
through it before writing code showed two holes:

- A peer that never saw an ID cannot tell whether it is newer or older than the one it knows. It must
  accept unknown IDs, because it may have been down during the registration. So a delayed message of a
  dead run would supersede the live one.
- A peer that loses its own disk forgets the registry.

So boot IDs are ordered (a sequence number, then a random nonce), and every peer message carries the
greatest known ID of every node. A receiver merges that vector and makes it durable before it acts.
This removed the separate registration step: whoever accepts the blank entry has learned the new ID
from the message that carried it, and a candidate whose log has that entry rejects the old run's vote.

The sequence number starts from the wall clock. Safety does not depend on that: a node that hears of a
greater ID while it recovers takes a still greater one and starts over. The clock only makes it unlikely
that a recovered node later hears of a dead run with a greater ID, which stops it until it is restarted.
Restarting Raft inside the process was considered for that case and dropped: tasks of the old Raft
instance would have sent messages under the new ID. The process now [opens a whole new node](bug-recovered-node-superseded.md) instead.

## The second snapshot

The leader does not know what a follower copied during recovery. Its match index is still the old one,
that part of the log is purged, so it sends a snapshot: the whole state a second time. The snapshot
sender therefore first asks for the follower's last log ID, and sends log entries if they reach the
checkpoint.

## Builds

A build is saved on a majority before its manifest commits. That alone has a gap: a node can save the
file, lose its disk and finish recovery before the manifest is in the log, so it does not know to fetch
the file. The leader therefore checks for a majority a second time after the commit.

## A single node whose log has lost its end

After a one-phase commit, redb 5.0.1 cannot tell a damaged last commit from an interrupted one, and opens
the commit before it without an error (`Database::do_repair`). With one flipped bit in the last confirmed
submission, a single node started and listed one campaign instead of two. A deleted `log.redb` was also
created anew. For a node with peers, both are an old disk.

| Option | Result |
| --- | --- |
| redb's two-phase commit | Also a second fsync. It would miss a deleted file, and a flip of the header bit that selects the commit, which has no checksum. |
| Stop whenever redb falls back | A power loss during an unconfirmed commit would stop the node too |
| **A second file with the end of the confirmed log, synced before the confirmation** | Chosen, for farms of one node only |

`syncsim-farm-load throughput --store-count 1`, alternately on a loaded machine: 218,000 results a second
(all that was offered) with and without it. Commit p99 was 29, 40 and 55 ms with it and 31, 34 and 45 ms without,
which is within the noise of that machine; the expected cost is one fsync of 0.25 ms.

The test that continues after a deleted log found a second defect: the vote was gone with the log, so the
node never became the leader. It now takes the vote of its last applied entry.

## Start-up time

A restarted follower waits out a leader lease, and then an election timeout: 1.2 to 1.6 s with these
settings. No read uses leases, so the stored vote is loaded as uncommitted, which skips the first. After
the all-peers path node 1 starts a pre-vote at once, and its peers hold that request for up to 500 ms
while they finish their own recovery, which skips the second.
