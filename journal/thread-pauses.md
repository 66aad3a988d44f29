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
- **An edit during a pause becomes a creation** if another author's edit could arrive first. The rule above was not enough: an independent test's correct text engine failed `misordered_text`. Its edit waited for a
  logger's lock, which the read had not needed, and the paused thread then applied a download. A writer of SQLite in WAL mode has the same order. Ending the pause early does not change that order, and postponing the edit would hide
  the races that the fault is for.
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

## Windows without a system call

With `window=none`, the thread unlocks and locks again at once. A pause must then begin between two instructions, and at the same one on every machine.

| Option | Result |
| --- | --- |
| Step from a counted system call to a counted atomic instruction | Not built. It must guess the call and then one of about 12 instructions, which we estimated as 70 times rarer than a pause at the log line. |
| Breakpoints at a share of a program's atomic instructions | Not built. It needs a table of them from the build, and changes of code pages that forked processes share. It is probably the cheapest at run time. |
| Step after each call on the disk or a socket, to a third atomic instruction on one address | Chosen. It needs no knowledge of a runtime's mutexes, and only a few instructions of a round of syncing qualify. |

The first version made it a seventh kind among the default pauses. `window=none` then failed in 2 of 186 `quick` seeds, which pass with `fixed=true`, and each second execution had the same hash.
But an execution cost 2.4 s of CPU time instead of 0.22 s; one campaign each, on a busy virtual machine. We had expected a trap to take 3 µs, and the whole to cost half as much again. The search traps twice
for each instruction, because it decodes outside the signal handler; one trap would still leave a factor of about 5. So `relock_pause_count` is 0 unless a scenario sets it.

With about 4 such pauses in each plan, the Python, Node, Swift and Kotlin clients each passed 6 seeds, executed twice.

With `relock_pause_count = { uniform = [2, 6] }` added to `quick`, `window=none` passed all of the seeds 4,000 to 4,299, at 3.0 s each. Both campaigns together thus found it in 2 of 486 seeds, which is about
15 CPU minutes for one failure. A plan that arms the pause at the right edit finds it at once. Breakpoints are the next thing to try.
