# Crashes inside handlers, blocking syncs and the plan without hidden faults

## Problem

Real bugs sit between two storage operations of one function: the cursor is saved and the data is
not. An engine in Rust, SQLite's C code or a Node child must be crashable at such a point, and SQLite
also needs `fsync` to return inside the call while taking virtual time.

## Options

| Option | Result |
| --- | --- |
| Unwind out of the handler at the crash point | Rejected on paper. It cannot cross C frames or a pipe, wasm32 has no unwinding, and destructors would emit effects that a real crash never does. |
| Run each node on a coroutine that parks in `fsync` | Rejected on paper. 200 stacks, and none of it works for wasm or a child process. |
| Buffer all effects and apply them after the handler | Rejected on paper. Reads must see the handler's own writes, which needs an overlay, and every effect pays for the buffer. |
| **Apply at once, hold back a suffix** | Chosen. |

Disk changes always apply at once, with an undo record, so reads see them. The effect is only a marker
that advances the disk's `issued_count`. After a blocking sync or a triggered crash, effects go to a
per-node queue. When the sync completes the queue is applied; at a crash it is dropped and the disk
undoes everything past `issued_count`. One mechanism gives both features, and the common path is one
branch. An append's undo record holds no bytes.

## Smaller decisions

- **Triggers count effects, not handlers.** The generator cannot know how many effects a handler has.
  "After the n-th effect of this kind from now on" needs no such knowledge, reaches rare paths (a
  `delete` happens only in compaction), and enumerates every storage operation as n = 1, 2, ...
- **Every fault is a step with its own end,** latency included. A separate restart step would double
  the size of shrunk plans and make some subsequences invalid.
- **Steps precede other events of equal time.** Only the next step is queued. With plain FIFO ties, its
  rank would depend on when the previous step ran, so deleting an unrelated step could flip an order.
- **Opening and closing connections is always prompt.** With random latency there, replacing the
  network conditions by explicit message faults would not reproduce the execution. The cost: races
  that need a slow handshake are reached only through offline periods and half-open connections.
- **The key-value store is a log in a file,** not the reverse. Appends are the hot path of most engines,
  and a checksummed log gives "a prefix of whole batches" under torn writes for free.
- **Writes that survive a crash are durable afterwards.** In reality a process kill leaves them in the
  page cache for a later power loss to take. Modeling that would flag nearly every engine, SQLite
  users included, for not syncing after recovery. Left out.
- **Ordered-mode loss mostly stalls.** If each lost packet reset the connection, 10% loss would keep a
  sync protocol from ever finishing a round, and the run would test reconnects only.
