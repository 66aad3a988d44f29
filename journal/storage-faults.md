# Storage errors, evictions and tabs

## Problem

Five of 85 public sync bugs need a storage error or an eviction, and several need two tabs on one store. No storage call could
fail, the released calls return no `Result`, and `Event` is an enum that released engines match exhaustively. Topologies could hold
several processes on a device, but nothing generated them, and the oracles had been tested with one.

## Errors in calls without a `Result`

| Option | Result |
| --- | --- |
| Change the signatures | Breaks every released engine. Not built. |
| Such calls never fail | An engine could declare the fault and meet none of it. Not built. |
| The write is skipped, and a flag tells the engine later | No real storage behaves so, and `open_file` has no value to return. Not built. |
| The process exits before the effect, as after an `unwrap`; `try_` calls return the error | Chosen. |

An exit is an effect, so it waits behind a blocking sync, and a crash needs no unwinding. With one line of the contract, every design
of `tests/correct-engines` and the SQLite example survive the fault. Reads without a `Result` never fail: exiting there would only
be another process crash. New events go to `Node::handle_device_event`, which has a default.

A constant downtime would restart a process once a second for as long as its disk is full, and a pause can stretch that to months. So the
downtime grows by a quarter of the error's age.

## What a failed sync does

Linux marks the pages clean: they stay readable, and vanish at some later time. An engine that restarts then reads and trusts data that
is not on the disk, and SQLite does so too, so that model would fail engines that nobody calls incorrect. We undo the writes at once, when
the process learns of the failure, and fail its other running syncs. That still catches a repeated sync that is taken for a success.
With another process running, nothing is undone, because that process would need its own report of the error.

## The oracles

A process that loses stored data keeps running, but the oracles took a running process to keep every edit. Instead of a rule in each
oracle, an eviction or a dropped write begins a *logical start*: the activity log ends the process's start and begins another, with the same
memory. Timers and syncs keep the real start number. A failed call stops the device's timeouts for `persistence_delay`, and a freeze
for its length, through the log of stalls that suspensions already use.

- **Missed at first:** the rule for restores of the backend compared real start numbers, so it required the edits of closed tabs and of
  evicted processes. 77 of 5,000 `quick` seeds failed on the correct engine.
- **Missed at first:** a read that waits was accepted once two attempts agreed. Another tab can write during the third, and the edit's
  offsets were then stale. Writes of other processes now force up to 32 attempts.
- **Missed at first:** the `view` oracle took every earlier start of a device for one that had ended, so a tab had to hide an edit that
  another tab would reject only later. The SQLite example showed it in 1 of 300 seeds. Likewise, the rule that an update may be applied on top
  of one that its read lacked held only within a process; `live_query_server_wins` failed 4 of 600 seeds. So the log-based designs now
  run in tabs too.

## Closed tabs

| Option | Result |
| --- | --- |
| A close is a crash whose downtime ends at the barrier | Needs no new state, but the new start uploads the outbox and takes the lock again. That hides the two usual bugs: nobody adopts a closed tab's edits, and nobody succeeds a closed leader. Not built. |
| A closed process stays closed, and its steps go to an open one | Chosen. Every subsequence of a plan is still a plan, and removing the `open` step removes the tab. |

## The reference engine

Its tabs share each log file, and so the outbox. Handlers of one device never overlap, so it needs no lock: a process compares the
file's length before it uses a replica. A file for each process, with adoption of orphaned ones, was not built; it needs locks, and a reloaded
tab would lack its own edits until it had merged them. The pinned trace hashes of the earlier plans did not change.

**Wrong guess:** `tabs_share_sequence` first left the duplicate in the outbox for ever. The loop was found, but each failing `release`
seed took seconds to reach the limit on causal depth. Now the echo confirms both entries, and the edit is lost in silence.

## SQLite

Its locks and WAL index were local to one process, so two tabs would have corrupted a database. They are now shared by the device. A
crash undoes the rest of its handler's writes, but not what SQLite has put into the index, so the destructor of a crashed process clears the
index's header and the others rebuild it. For that, a stopped process is dropped before any other of its device runs.

The fault also found a defect of the example: `pragma_update` stops at the first row of `PRAGMA journal_mode`, so a failed commit went
unnoticed, and a second process found the database in another mode.

## Results

500 `release` seeds from 700,000. Every shrunk plan passes on the correct engine.

| Bug | Failing seeds | Shrunk steps: median, maximum |
| --- | --- | --- |
| `read_error_overwrites` | 50 | 4, 6 |
| `write_error_acknowledged` | 165 | 2, 10 |
| `tabs_share_sequence` | 205 | 3, 8 |

## Directory syncs

One journal for all directories let any sync commit everything before it, so an omitted directory sync passed if another sync followed.

| Option | Result |
| --- | --- |
| A stricter model for all calls | Fails released engines, whose docs promise the old rule. |
| A declared fault | A wrong pass under default settings remains. |
| Strict POSIX for the calls on paths | Fails programs that sync a new file but not its directory, which ext4, XFS and btrfs all make durable. |
| The calls on paths need a sync of the directory, except that a new file's sync covers its creation | Chosen. |

A sync takes the changes that it covers out of the journal, with the earlier ones on the same entries and the creations of their
directories. A move or removal of a directory is a barrier, so that no power loss leaves a cycle. A property test checks the tree after 3,000
random histories. At most 256 changes stay unsynced, which keeps a sync's cost bounded.

LevelDB renames `CURRENT` without a sync of the directory. On this model it failed `recovery` in every seed, because the rename was
still lost 18 minutes later, which no Linux file system does. Committing only old changes of directories would keep a renamed file and lose its
content. So every change through paths and handles is written back after 35 s, as Linux does by default. A power loss within that time still finds the omitted sync.
