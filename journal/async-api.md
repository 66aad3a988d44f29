# The async API and the SQLite VFS

## Problem

None of the five real engines that were read is a sans-I/O state machine. They call `spawn`, `sleep`
and SQLite from deep inside their code, where no `&mut Context` is at hand. The simulator's boundary
had to stay sans-I/O, because crashes inside a handler and child-process engines depend on it.

## Reaching the context

| Option | Verdict |
| --- | --- |
| Queue commands and apply them after polling | Rejected: SQLite needs reads that return inside the call. |
| A raw pointer in a thread-local | Works, but puts `unsafe` into the SDK. |
| `scoped-tls-hkt` | Chosen. It needed one addition to the core, `Context::reborrow`. |

A crashed node is dropped outside any handler, so its destructors find no context. That turned out
to be exactly right: a dropped `Connection` sends no close, and SQLite's close cannot checkpoint or
roll back, because its I/O fails. No "is crashing" flag was needed.

Locks and the WAL index must end with their node even if a connection is leaked. They live in
`NodeScope`, a map of values for each start of a node, and not in a table keyed by node ID.

## The executor

`futures::executor::LocalPool` would do, but it cannot bound the polls of one handler, and a task that
yields in a loop would then be a CPU timeout with no explanation. The executor is 130 lines and
reports `executor_never_stalls`.

Leaf futures hold only IDs and look the reactor up at each poll. Holding an `Rc` would save the
lookup but make them `!Send`, and libraries with a pluggable runtime usually demand `Send` futures.

## Requests

Each request has its own connection. A shared connection with request IDs would save four of six
events, but would need a table against duplicates at the server, and all requests would fail together.
The server must not close after responding: a close is always prompt and could overtake a delayed
response. So the sender closes.

## SQLite's randomness

The generator is global to the process. Seeding it once is deterministic, but then every node draws
from one sequence, and deleting a step changes all later WAL salts and `random()` values, which
defeats the shrinker. It is reset before each handler, which only clears a flag; SQLite reseeds from
the VFS at its next use.

A wrong guess: the example's first failure (an acknowledged update was missing, seed 10 of `quick`)
looked like a model or engine bug. It came from `cargo test` running executions on several threads,
which reseeded each other's generator so that two mutations got one ID. Runners fork, so only
in-process tests are affected, and they now take turns.
