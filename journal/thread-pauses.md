# Pausing one thread

## Problem

A guest's computation takes no virtual time, and its node runs until all threads wait. So no edit or message could arrive while a thread was between two
critical sections. `tests/conformance/process/thread-race` loses an edit in such a window, and passed 2,000 seeds, and 1,000 with a write to stderr in the window.

## Decisions

- **A step, not a probability at each call.** A keyed draw at each call has no step to delete or to read, and changes with every call before it. A step shrinks like any other.
- **It counts the calls of one kind.** Most of a runtime's calls are futexes, polls and reads of a clock, whose number differs with each order of threads. An index among all calls
  would rarely name the one write of a log line, and would name another call once the shrinker has deleted a step. Counting all calls was not measured.
- **The world counts, and the host classifies.** The armed pauses are among the ambient faults, so the barrier disarms them and a restart keeps them. A node without one pays one lookup for each handler.
- **The duration is no period of the step.** The generator stretches periods over the pauses between sessions.
- **The oracles see a stall,** as for a slow sync. The first version also treated a pause as the longest sync, which extends every timeout of every device by 8 times that. No correct
  runtime needed it, so it was removed.
- **No pause begins while the driver serves a request.** An edit has offsets into the state that was read for it. If the driver's thread were paused before it applies the edit, another thread
  could apply a remote change first, and a correct engine would fail. The price is that the thread which applies an edit is paused only after its answer.
- **A pause ends early** if another thread spins, or after 20,000 steps of the others. A runtime that waits for a thread with `sched_yield` would otherwise make 500,000 calls for each second, and
  reach the limit that reports a hang.
- **The loader's calls do not count,** because only the first start of a program in an execution makes them.
- **The host declares the fault,** in its runner. A saved build has its own runner, and so keeps its contract, plans and hashes. A composed build has the fault if any part does.

## Measurements

thread-race with `window=log` on `quick`; one campaign each:

| Generator | Seeds | Failing |
| --- | --- | --- |
| As many pauses as crashes, aimed like other faults | 0 to 299 | 2 |
| Half of the aimed ones begin at an edit and last until its author's next | 1,000 to 1,599 | 4 |
| The same, with 4 times as many (chosen) | 2,000 to 2,599 | 11 |

The wrong guess was that aiming would matter most: it gained nothing that these counts can show. The edit must also arrive after the round trip, not be overwritten, and not be uploaded
again after a restart. Pauses excuse no edit, so more of them hide no other bug.

With 120 pauses in each plan of 20 edits, the Kotlin, Swift and Rust templates, the Dart example and the PostgreSQL example each passed 20 seeds, executed twice. About 1,600 pauses fired in each campaign.
