# A scheduler that Raft never waits for

## Problem

Without any fault, the leader lost its term when 50 nights started together, when a thousand campaigns were queued, or when 50 gates waited
for their builds. The next leader rebuilt the same state and was deposed in turn. With 4,950 campaigns, 1,000 workers got 56 of 3,333 results
a second, with 46 elections in two minutes. All scheduling ran under one lock, on the threads that also sent heartbeats. Timers inside that
lock, at commit 2cd748d4 and in single runs, showed three causes:

| Cause | Cost | What removing it gained by itself |
| --- | --- | --- |
| A campaign's first leases estimated 4,096 plan sizes each, again in every term | 11 ms a lease; 6.7 of 9.2 s of lock time with 50 nights | The full rate for 50 nights, and no election |
| Each lease sorted all campaigns | 1.4 ms at 2,000 campaigns | With the first, 3,247 results a second instead of 73 |
| Each use of the lock tried 64 idle workers while a task waited for a build | The lock was held 90% of the time | Not measured alone |

Wrapping the lock in `block_in_place` did not stop the elections.

## Decisions

**Threads.** Raft, its log and the connections between store nodes have a runtime of three threads. An accepted connection moves there
after its handshake, if its certificate is a store node's; its socket is duplicated, because a runtime polls only what it has registered. The
scheduler is a task with a queue, so applying an entry only appends its events. Keeping the lock beside a second runtime was rejected:
blocked request threads would also accept the peers' new connections late. The queue has no bound, because a request waits for its call
before it proposes anything. The simulation passes one runtime for both. What the threads gain alone was not measured.

**Ranking.** Campaigns with unleased tasks are indexed by build and team, in three orders. A lease starts from the builds of its worker. An offer
visits each team's builds until their tasks fill its share, which is mostly two. Any mutable access marks a campaign, and the index is
updated before the next search, so no caller can forget it. A fixed shortlist for each team was rejected on paper: campaigns that one kind of
worker cannot run would hide the others from it. New tasks wake the waiting holders of their build, and each tick tries 64 others in turn.

**Plan sizes.** Every node estimates them in the background and keeps them across terms. Saving them through Raft would add about 1 MB
to each night and a stored format, for a pure function. The price is 0.14 s of CPU a night on each follower (calculated). The order of seeds is a heap,
which is rebuilt in linear time when the model changes. The fitted model itself is lost with the leader.

## Result

`syncsim-farm-load`, 1,000 workers, executions of 0.3 s, three alternating runs on a quiet machine of 32 cores. Seven cases ran at once.

| Case | Before: a second; commit p99; elections | After |
| --- | --- | --- |
| `backlog`, 3,333 offered | 2,097-2,604; 2.4-3.3 s; 1-3 | 3,309-3,329; 19-29 ms; 0 |
| The same under the next leader | 2,310-2,521; 2.2-2.5 s; 0 | 3,320-3,328; 12-13 ms; 0 |
| `backlog --campaign-count 100` | No figure within 88 s | 3,271-3,279; 19-24 ms; 0 |
| `gates`, 667 offered | 165-209; 0.6-1.0 s; 1-5 | 653-665; 4-5 ms; 0 |

In the first 3 s, the p99 was 39-71 ms for the nights and 69-109 ms for the backlog.

## What went wrong

- The survey of the fleet became a search that ends at the first match. It omitted the worker that was asking, so the only untested machine
  left a last attempt to the machines that waited for it. The simulation found that deadlock in one seed of 100.
- Another seed timed out with permanently slow disks and one job slot. The guess was a livelock. In fact each lease of a resumed campaign's lowest
  seed cost a further commit, one after another. Now only the seed that the leader inherited as the lowest is saved, and concurrently.

The leader's knee beyond 1,000 workers has not been measured. A tick still visits every worker.
