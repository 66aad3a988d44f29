# Campaigns on the web stacks

The four web adapters had run 27 to 259 `quick` seeds each. [Larger campaigns](../docs/reference/adapters.md#web-stacks), in two rounds of 63 and 46 core-hours, found three
faults of the memory use, three false alarms and seven more defects of the libraries.

## Memory

**Evolu with 200 clients exceeded 3 GiB with 1 GiB resident.** Node inherited the runner's `RLIMIT_DATA`, which counts the untouched pages of each wasm memory.

| Option | Result |
| --- | --- |
| Raise that limit for every stdio child, and check the resident memory of its descendants | Its test failed: a kernel may lack `/proc/PID/task/TID/children`, so a program behind a shell had no limit. |
| Raise it only for the JavaScript host, which starts no process | Chosen. The seed passes with 1.2 GiB. |

**Hocuspocus's `release` seed 599 exceeded 3 GiB.** The first guess was that contexts of crashed nodes leak. An early heap snapshot had 162 contexts
for 160 running nodes, and what grew was Yjs's items, in each replica of one document. V8 adds garbage of up to three times the live size.

| Growth between two full collections | Peak resident memory |
| --- | --- |
| V8's factor | Above the limit of 3,072 MiB |
| At most 384 MiB | 3,102 MiB |
| Half of the distance to 2 GiB, and at least 128 MiB | 3,002 MiB. It passes in 1,070 s, in one execution with `--handler-timeout 60s` on an overloaded machine. |

The last was chosen. It changes nothing below a heap of 512 MiB. Its cost in CPU time above that was not measured. The margin is small, and a plan with
200 such replicas may need a higher `--memory-limit`. The least growth [is now 64 MiB](javascript-warm-up.md).

**Four of Evolu's `release` seeds exceeded 3 GiB,** seed 88 after 97 virtual seconds. The first guess was the endless query, and the second a leak in the
sandbox's allocator. But Node stayed near 0.8 GiB, and the runner grew. Evolu commits one transaction for each WebSocket message. The messages that arrive during its blocking
syncs reach the next handler together, and each write of a handler keeps an undo record until its sync completes. So memory grew with the backlog of all clients.

| Option | Why not |
| --- | --- |
| Compress the undo records | Memory would still grow with the backlog. |
| Suspend the whole task queue after many syncs | A read or an edit must run in its own handler, and would overtake the queued tasks. |
| Leave a WebSocket's remaining events to a later handler after 32 blocking syncs | Chosen. A trace with fewer syncs in each handler is unchanged. |

Seeds 88, 198 and 29 had exceeded the limit after 119, 457 and 816 s of CPU time. With the change they were still running after about 800 s, with 1.7 to 2.8 GiB in both
processes, when the machines' time ended. So it is not shown that they finish. Seed 65 was not repeated. A stream of `node:net` has no such limit.

**RxDB's `release` seed 65** exceeded the limit by 11 MiB near its end, and finished on a later build.

## Evolu's handler timeouts

`quick` seeds 708 and 1548 and `release` seed 170 hang in the query of `fingerprintRanges`. In a copy with `pragma integrity_check` and a progress handler, each of those
clients had a corrupt database, and the query exceeded 20 million steps. Its recursion ends only if the counts of a skip list add up exactly. `reproduce.js endless_query` causes that in Chromium.
Its first version hung in only some runs, because the list's levels are random; they are now seeded.

These seeds stay harness errors. Only a count of instructions could make them a deterministic `fail`, and that [fails slow but correct handlers](hangs.md#location). The adapter cannot
install a progress handler without patching the worker. Excluding crashes from the contract would hide the defect.

## False alarms

**A wait for a frozen tab's lock.** The oracles excuse a whole freeze if the tab holds a lock, but knew only file locks. The host keeps Web Locks and
IndexedDB's transactions itself. So 9 RxDB seeds were `unsupported`, and Evolu seeds failed `view` and `late_acknowledgement`.

| Option | Why not |
| --- | --- |
| Excuse every process that has called `watch_locks` | A follower in a leader election always has, also while a tab without any lock is frozen. |
| Mirror the host's locks in a file lock | A round trip for each transaction, and a file that storage faults hit. |
| The effect `report_lock_use` | Chosen. A queued request counts, because it can be granted during the freeze. An open database does not. |

**PouchDB's `resurrected_item`,** 4 `quick` and 7 `release` seeds. The adapter deleted only the winning revision, so a conflicting one reappeared, as PouchDB documents.

**RxDB's `unreadable_item`,** 1 and 4 seeds. To avoid a quadratic read, the adapter had just been changed to list with `find` and read with `findOne`. Those
are cached separately, and disagree until another tab's broadcast arrives. It now indexes the result of `find`.

After these fixes, all 9 `unsupported` seeds pass or fail, both examined Evolu plans pass, and so do the 5 PouchDB seeds that were executed again. The 3 `unreadable_item`
seeds that were executed again fail in other ways. RxDB's `quick` seeds 2,000 to 2,399 have 147 passes, 253 failures and no harness error. Without the faults
that break a connection, restart a node or open a tab, its first 100 seeds pass.

## Attributing the failures

Shrinking 1,947 failures was too expensive, so 21 `quick` seeds of different failure groups were shrunk. Then the known defects were patched in
scratch copies, and the seeds were executed again. A failure that remained was shrunk or read in its trace, and got the next patch.

| Copy | `quick` seeds that fail | `release` seeds that fail | Cause |
| --- | --- | --- | --- |
| Evolu without its three defects | 2 of 402 | 1 of 2 | With a working rollback, a stale journal is replayed: the pool does not sync its truncation of a released file. |
| And with that sync | 0 of those 2 | 0 of that 1 | |
| PouchDB without `rollback_skips_changes` and `stuck_backoff` | 2 of 642 | 1 of 5 | `unsynced_manifest` |
| And with a server that deletes such a database | 0 of those 2 | 0 of that 1 | |
| RxDB without its first seven defects | 7 of 100 | | `lost_resync`, which was new |
| And without `lost_resync` | 6 of 628 | 5 of 33 | The races below, and a case of `own_write` that the patch had missed |
| And without those | 0 of 1,484, among them all 1,214 that fail unpatched | 0 of those 5 | |

None was a false alarm. A patch also changes a seed's timing, so one pass proves little; the evidence is that no failure remains among so many seeds.
In all four failures of Hocuspocus a row lacks a column, which is the symptom of `erased_value`.

RxDB's races were seen only in patched copies, where retried requests make them more likely. They follow from its source, and were not reproduced without syncsim:

- A write gets its timestamp before its transaction starts. If another tab commits a later one first, the push checkpoint passes the row, and a resync discards its event.
- A streamed change waits while a push is active, and is then applied over a later write that the server has accepted.
- A push reads a row, and later the server's assumed state. If a pull writes both in between, the push replaces the server's row by the old one.

## Scheduling

A campaign starts its longest seeds first, so one that ends at a timeout has few verdicts. In the first round each `release` seed was therefore its own campaign, smallest first,
which left 140. The second ran those longest first for 42 minutes, by an estimate from the other stacks' times. It underrated some seeds of Evolu, whose cost is the edits times the members.

## Shorter adapters

automerge-repo went from 160 to 111 lines with its own storage adapters. They do not sync, so its contract lost `local`. Of 100 seeds of its scenario, 2 fail by `clock`
and 1 by `timeout`; with `announce=none`, 4 more fail `endless_messages`. The saved plan of `timeout` depended on the timing of the old storage, and was found and shrunk again.

Yjs went from 243 to 120 lines, but kept a relay. y-websocket was not tried: it needs an ordered connection and exchanges state vectors, and the defect of 13.5.10 needs an update
with a gap. The relay no longer compacts, and merges when it serves. 32 of 300 seeds now fail on 13.5.10, against 45; none of them fails on 13.5.11, and the saved plan still fails.

## The versions behind the manual's table

These notes belong to the table of [web stacks](../docs/reference/adapters.md#web-stacks).

- Each seed was executed once, without shrinking, with the presets of commit fcb74147, which have smaller clock jumps. `quick` and 128 of the largest
  `release` seeds ran on that commit, and the other `release` seeds on earlier ones, so a few of their failures are false alarms of those commits. RxDB's seed 65 has the verdict of a later build.
- Three of Evolu's harness errors are `handler_timeout`, from its defect `endless_query`. Four are `memory_limit`, and have not been run to their end with a later build.
