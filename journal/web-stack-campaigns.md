# Campaigns on the web stacks

The four web adapters had run 27 to 259 `quick` seeds each. [Larger campaigns](../docs/adapters.md#web-stacks), 63 core-hours in all, found two
faults of the memory limit, three false alarms and five more defects of the libraries.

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
scratch copies of the libraries, and the lowest failing seeds were executed again. A failure that remains has another cause.

| Copy | Seeds | Pass | Remaining failures |
| --- | --- | --- | --- |
| Evolu without `hot_journal` and `interrupted_start` | 44 | 15, with both `handler_timeout` seeds | 28 have a change of the leader, and 1 a frozen leader. |
| PouchDB without `rollback_skips_changes` and `stuck_backoff` | 31 | 29 | 2 are `unsynced_manifest`, which no shrunk seed had shown. |

RxDB was not patched, so its 1,118 `convergence` failures in `quick` may hide further defects: of three shrunk ones, one was new.

A campaign starts its longest seeds first, so one that ends at a timeout has few verdicts. Each `release` seed was therefore its own campaign, smallest first.
