# SQLite's process-wide state and locks

## Problem

All nodes run in one process, and SQLite shares a cache between connections with the same path. With `cache=shared`,
every client used the first one's database. And `wal_checkpoint(TRUNCATE)` could succeed where the `unix` VFS is busy.

## Shared caches

A prefix for each node in `xFullPathname` was the first idea. It misses `mode=memory`, for which SQLite never asks the
VFS for a path, and it would show in `PRAGMA database_list`. But SQLite also compares the VFS's address, so each start of
a node now has its own copy of the VFS object, which becomes the default when the node runs. The copy is never freed, so that
a later node cannot get its address. The `memdb` VFS has its own table of names, and gets a suffix, which SQLite never shows.

## Locks

Reading the lock code did not find the difference. A differential test did: random statements on three connections,
on the simulated VFS and on `unix`, with equal results and extended error codes. It found five, in this order:

| First seed | Difference |
| --- | --- |
| Below 200 | A failed step from the shared to the exclusive lock left a pending lock, which kept new readers out. |
| Below 200, once connections could be read-only | A read-only connection's checkpoint wrote to the database. |
| 518 | A connection's own read lock did not make its checkpoint busy. This happens in its first statement after another connection has switched to WAL. |
| 2,079 | A lock on a WAL index that is not mapped is an error. |
| 6,970 | A write to a file that another connection had deleted failed the engine. Unix allows it. |

The first 10,000 seeds now agree. The first version of the test passed after one fix, although the reported fault was
still there. It had no read-only connections and no unfinished queries, and it ran a pragma on each new connection,
which hid the first statement.
