# A browser's storage, tabs and workers

## Problem

Five published web stacks each needed a faked IndexedDB, so the code that loses data went untested. Three more keep SQLite in a
worker on OPFS and elect a leader with Web Locks. The core had files, a key-value store, locks and notifications, and the
JavaScript host used none of them for a browser's APIs.

## IndexedDB

`fake-indexeddb` has the API, the keys, the indexes and the cursors. What had to be decided is where a commit goes.

| Option | Fault |
| --- | --- |
| One in-memory database for all tabs of a device | A crash applies a prefix of a handler's effects, and the host does not learn which. Memory would show commits that the disk lacks. |
| A log file with checksums, which each tab follows | Needs chained checksums against torn writes, a lock for the append, truncation after a failed sync, and compaction in step with the other tabs. Designed, not built. |
| One batch of the key-value store for each commit | Chosen. Atomic, and a power loss keeps a prefix, as with LevelDB. The cost is that `node.storage` and IndexedDB sync each other. |

Each realm caches the stores that it uses. A commit marks its keys as stale in the other realms, and they read those keys from the
disk when they next have the store's lock. So shared memory is only a hint, and a commit that a crash cut off does no harm.

The library is a bundle of its own that is evaluated in the realm on first use. As a module of the host, its classes would be shared
by all nodes, `idb` and Dexie would patch them for all, and its clones would have the host's prototypes.

Values are encoded with `devalue`. V8's serializer was rejected without a trial: it writes a number or a string as the heap
represents it, which the optimizer can change, and writes are in the trace hash.

The library differs from Chromium in ways that matter here, and each is corrected from outside:

- A transaction stays active until it ends. Once it can wait for another tab, that accepts code which a browser rejects. Its state is
  now an accessor that compares the number of the current task.
- A blocked upgrade and `close` poll with `setImmediate`, which never ends without virtual time. Locks replace both.
- `removeEventListener` of an absent listener removes the last one, `once` is ignored, an exception in a listener is swallowed, and
  `abort` in an error listener rolls back twice.

The simulated disk has no writeback, so a relaxed commit would be lost to a power loss days later. A timer syncs after 30 s.

## Locks between tabs

Byte-range locks of the core were the first idea. They have no queue, whereas Web Locks and transactions are granted in order and
Web Locks can be queried and stolen. A lock file would also vanish in an eviction and could not be created on a full disk. The queues
are instead in the host's memory, one table for each device. That is safe under a cut-off handler, because the crash releases the
tab's locks anyway. The core only had to say which processes run: `get_device_session`.

The same call has a session number. Without it a reload looks like a crash of the browser, and would lose the `localStorage` writes of
up to a minute, which is a false alarm. A message to another tab is a closure that a notification of the core delivers, so freezes,
crashes and the trace apply to it.

## Visibility

Hiding every tab but the last edited one is realistic, but an engine that syncs only while visible would then never converge. A
hidden tab is therefore shown again after a minute. Throttling starts after 10 s, as in Chromium; without that delay, a display timer
could be later than the `view` oracle allows. Chromium's throttling to once a minute starts after 5 hidden minutes, and so never does.

## Workers

A worker is a second realm in its tab's process. As a process of its own it could freeze alone, but the plan would have to know it in
advance, and the oracles would take it for a replica. The price is the shared worker, which cannot outlive its first tab. Starting it
again in another tab would silently drop its memory, so that case is `unsupported`.

## Loops of tasks

Tasks take no virtual time, and only the 50,001st of a handler waited a millisecond. A loop that posts messages until a timer of 20 ms fires
needed a million tasks, and one that gives up after 40,000 never saw the timer, although it does in Chromium. A loop of IndexedDB requests did the same.

Charging every task some microseconds was rejected: an edit that the adapter declares to be immediate would no longer be, and each
transaction would cost several events. A lower limit for all tasks would split large transactions for no reason. So messages have a limit of
1,000 and other tasks keep 50,000, and after either the tab runs 100 tasks a millisecond. Delayed tasks now wait in one queue; with a timer
for each, a later task of another handler could overtake them. Both loops are probes, which print `false` on 823fabe and `true` in Chromium and now.

## What the adapters showed

The 32 new probes agreed with Chromium at first, except two: an exception went to the wrong one of two workers with the same script,
and Chromium sets `transaction.error` after an `abort` in an error listener, against the specification. The probe now avoids the
second. The real stacks found what the probes did not:

| Stack | Symptom | Cause |
| --- | --- | --- |
| RxDB | 39 of 59 seeds failed in `ws` | Ours: a browser bundle got the variant of `ws` for Node. A real bundler gives it one without `WebSocket`, and RxDB then takes the global. |
| Evolu | "Missing required exports" | Ours: a wasm export was no `instanceof Function` in the realm. The first guess was a broken package. |
| Evolu | `difference is not a function` | Ours: every browser has the set methods, and Node 20 does not. |
| RxDB | A listed row was absent | The adapter's: it made two queries, of which one was cached. |

Three new defects of RxDB looked like ours until Chromium showed them. The duplicated row needed three attempts: an `iframe` runs on the
writer's thread, so the broadcast always won the race, and the library omits its check for a duplicate only for the first row of a
result. A direct query of the storage in the failing seed showed the row once, which cleared the host.

Evolu's three defects were at first taken for two. One seed had the log line of the full pool, but its shrunk plan had none: the
shrinker had reached another cause of the same divergence, a crash between two pages of a commit. The trace shows no rollback at the
next start, and the source of the VFS says why.

Evolu's relay ran on the third SQLite that was tried. `@evolu/sqlite-wasm` failed with the `instanceof` fault above and was given up too
early, `@sqlite.org/sqlite-wasm` needs `self`, and `node-sqlite3-wasm` writes to the simulated disk through `node:fs`.
