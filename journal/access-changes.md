# Grants, revocations and isolation

## Problem

Seven of 85 public sync bugs need a change of permission. A plan's members were fixed, and every subsequence of a plan must be a plan.

## A plan lists every membership, and steps exclude

| Option | Result |
| --- | --- |
| `Grant` adds a notebook to a client | Rejected: removing that step makes the client's later edits invalid, so most shrink candidates would be. |
| `clients` lists every notebook that a client ever has. `Grant` excludes it until then, as `JoinLate` does; `Revoke` contains its own end. | Chosen. The shrinker needed only `find_membership`, to remove and renumber notebooks. Both steps shrink to 2-step plans. |

An edit of a client that knows that it is no member is skipped. So that a plan still has its 5,000 edits, the generator gives
those to the author of the notebook's first edit, who is never excluded.

Knowledge is kept for the device and for each process. With only the latter, a tab that opens a day after a revocation and a new
grant would be told both, and would delete data that another tab had stored since. A client is told every change in order, not
only the result: its backend may have dropped it in between.

## Program order ends at a revocation

A client may delete its replica, be granted access again, download part of the log and write a title. Its earlier title may
then win, although one process made both. Counting the revocation as a wipe would have weakened the client's other notebooks. So
each edit has a `replica_generation` for its notebook, and happens-before holds only within one. The `view` oracle has
`discarded_edit_count` for the same purpose.

## Isolation

| Option | Result |
| --- | --- |
| Read a notebook on a client that is no member | Rejected: a client that filters what it was sent would pass, and that is the leak. |
| Engines report what they receive | Rejected: the defective path is the one that nobody instruments. |
| Search delivered bytes for values that name their edit | Chosen. It works for every host and for byte streams, and counts what it finds, so an opaque encoding is reported as untested. |

`title-12` may be `title-1` followed by a byte that is a digit, or the start of `title-123`. The first version therefore ignored a
value that any readable one extends or starts. That was a wrong guess: the first edit of a notebook is always readable, and masks
100 to 199 and 1,000 to 1,999. A backend that ignores revocations was caught in fewer than 10 of 20 seeds of 200 edits. A value
between quotes or behind its own length is now unambiguous, and the rule applies only to the rest.

Deliveries to a member of every notebook are not searched. The oracle takes about 1.1% of the samples of 40 `release` seeds of the
reference engine (`perf`, `opt-level = 1`).

## Classes of clients

A class replaces the online and offline periods, and may add conditions for its clients' links. `release` uses only the periods,
because rules for single links take every message off the network's fast path.
