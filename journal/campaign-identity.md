# Campaign identity

## Problem

A restored farm assigned the IDs of lost campaigns again. An interrupted `run --farm` of a failing engine then resumed
another campaign and printed PASS. The client's highest confirmed log ID does not help once the log has grown past it.
The same number reaches `campaign wait` in a CI script, `cancel`, `delete`, a worker's resent records and its cached specification.

## Options

| Option | Protects |
| --- | --- |
| Compare the specification when resuming | Only `run`: a script holds nothing but the ID |
| A key beside the number, in every message | New clients and workers, and only if users pass it along |
| The key inside the number | Everyone, released clients and workers too, with no change in any message |

The third was chosen: an ID is a sequence number times 10^9 plus a random key. IDs still ascend, which listing and the
scheduler rely on, and stay exact as JSON numbers for nine million campaigns. A reused sequence number gives the same ID
once in 10^9 times. The price is a longer ID. A bare sequence number is not accepted as a shorthand, because that is what
a script of the released farm holds.

IDs that a released farm assigned have no key, so `run`, `wait` and `export` also compare the specification, with the scenario
parsed: a newer release writes more keys. For the same reason, a repeated idempotency key matches across versions.

A restore can also lose a revision. `run` used to export again whenever the farm's revision differed from the saved
summary's, which would have replaced `nondeterminism` with the earlier pass. It now does so only for a higher one.
