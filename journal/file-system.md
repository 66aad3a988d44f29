# Directories, handles and locks

## Problem

The disk was a flat map from names to files, and no call could fail. A host for unmodified programs has to answer
`mkdir`, `unlink` of an open file and `fcntl`, with Linux's errors. The SQLite VFS already had to keep its own copy of
each deleted file. The released calls accept any text as a name, and their trace hashes had to stay.

## Names and paths

| Option | Result |
| --- | --- |
| Treat released names as paths, and create parents implicitly | Rejected: `a` and `a/b`, or `a` and `/a`, are two files today, and each implicit directory would be one more effect. |
| A second disk for paths | Rejected: two crash models, and no order between a key-value batch and a file. |
| One tree, in which a released name is one entry of the root unless its parent is an existing subdirectory | Chosen. An engine that creates no directory pays one flag test, and the pinned trace hashes are unchanged. |

Both kinds of call end in the same five functions that change the disk and emit the effect.

## The crash model of directory entries

POSIX makes an entry durable only with a sync of its directory. We keep one journal for all directories: a power loss
keeps a prefix, and any sync commits what precedes it. The released calls promise that, and a journal for each directory
would need a rule for a rename between two that leaves neither a cycle nor a lost file. The price is a miss: an engine
that omits the sync of a directory passes if it syncs any file afterwards. That miss is now
limited to the released calls; see [storage faults](storage-faults.md#directory-syncs).

## Order of syncs

Released engines may rely on the documented order of `start_sync`, and the async runtime did: it compared the latest
completed ID with its own. So only syncs of handles overtake others, and the runtime now keeps a set of running syncs.

## Locks

Locks are byte ranges that belong to a handle, as with `F_OFD_SETLK`. `flock` is a lock of the whole range, and a host
can give a process one hidden handle for each file to get `F_SETLK`. There is no waiting call: a process that
finds a range locked retries on a timer, as SQLite does.

The SQLite VFS now uses handles, which deleted its copy of removed files. It keeps its own lock table: SQLite also
unlocks where no context is ambient, such as in the destructor of a statement, and a lock on the disk would leak there.

## Comparison with Linux

`seeded_calls_have_the_results_that_they_have_on_linux` makes 60,000 calls of 14 kinds on both, and requires that ten
different error numbers occur. One difference appeared: for a rename with a trailing slash we expected `ENOTDIR`, and the
test machine gave `ENOTEMPTY`. Such a call can have two defects, and we take their order to be unspecified, so for a rename with
a trailing slash the test compares only whether it fails.
