# Distributing builds

## Problem

A 50 MB build on 1,000 workers is 50 GB. From five store nodes at 1 Gbit/s each that takes 80 s
(calculated), which is more than the whole campaign should, and it shares the links with replication.

## Options

| Option | Calculated time at 1 Gbit/s | Notes |
| --- | --- | --- |
| Direct download | 80 s | Kept as `scheduler.chunk_tree_fanout = 0`, and as every worker's last resort. |
| A tree of whole files, fan-out 3 | 7 s | Each of 6 levels waits for the whole file. |
| **A tree of 512 KiB chunks, fan-out 3** | 1.3 s | Levels overlap, so the time is one worker's upload of three copies. |
| A chain | 0.4 s + 1,000 hops of 4 ms | One slow worker stalls all behind it. |
| A swarm with rarest-first exchange | About 0.5 s | Needs chunk maps and many more TLS handshakes, to gain under a second. |

## Decisions

- The leader places workers in the tree in the order of their offers and sends each its list of ancestors.
  Changing parent therefore needs no request to the leader, and works during an election.
- Leases are granted only after a worker reports the build as started. Granting them with the offer would
  save one round trip, but a slow download would hold seeds that others could run.
- With one timeout for "no chunk", a dead worker makes its whole subtree time out together and climb to the
  store nodes. So a parent that is itself waiting answers "ask again" every 2 s. Its children leave after
  6 s of silence, but only after 20 s of such answers, by which time it has found another parent.
- Chunks are forwarded as received, so only the store nodes compress. Each worker verifies a chunk before
  it forwards it, and the whole file before it runs it.
- The worker runs the bytes that it verified, not the cached file, so the cache needs no fsync and no lock.

## Measured on separate machines

A 50 MB build (the runner plus random bytes, so that compression does not help), five store nodes of 4 cores,
single-core workers, one run each.

| Workers | Chunk tree | Direct download |
| --- | --- | --- |
| 50 | 3.5 s | 3.2 s |
| 994 | 4.6 s | Not obtained |

At 50 workers the tree gains nothing: five nodes serve 2.5 GB about as fast as single-core workers verify and forward
it. Twenty times the workers cost the tree 1.1 s more. The calculated 1.3 s was too low by a factor of 3.5; the
calculation had only the link in it, and no CPU. The direct run at 994 workers was lost: one store node did not
come back, and restarting the other four to change the setting left the farm waiting for it, as the recovery rule
demands (see [fleet-campaign.md](fleet-campaign.md)).

A second fleet gave the tree 4.8, 4.9 and 4.8 s. Direct download had reached 523 of the 994 workers after 60 s, when those had finished
the campaign. Its traffic also made the leader miss its heartbeats and lose its term.

That run logged "no store node has a valid copy" for a build that a majority had. The likely cause, from reading the code: a node asks
all peers at once and copies from the first that has the build. The copy timed out under the load, and the other answers, given before
those peers had received it, then counted as a majority without it. The repair loop retried, so nothing was lost. A build that any peer
has is now never absent.
