# Showing the state at an event

**Problem.** A trace has digests of states and hashes of writes, but not the states. The simulator knows timers, connections and disks. Items exist only in the engine, and a read is a handler:
it changes the trace hash and a linked engine's addresses, and it may wait for timers and storage. So an execution that has been read is no longer the saved one.

## Options

| Option | Verdict |
| --- | --- |
| Derive the state from the trace, on the client | It would serve saved builds of earlier releases. But the trace has no items, no content of writes and no canceled timers. |
| Add a `read` step to the plan | It selects a time and not an event, reaches no suspended client, and its own effects change what follows. |
| Fork at the event, and read in the child | One execution, but a child process or a guest does not fork with the simulator. |
| **Execute twice: once to the end, and once up to the event** | Chosen. The first gives the result that is compared with the saved one. The frame of the event, with its trace hash, must be equal in both. |

## Where the execution stops

The top of the event loop is the natural point, but the oracles read outside that loop. A stop for an event among their reads would then come only after the recovery stage has wiped the clients.
So the stop is in `finish_handler`, which costs each handler one comparison. The price is that a process can be stopped between a deferred call and its continuation. A host expects that same call again, so such a process is reported as unreadable.

## Reads that wait

All pending events are removed first. A read that waits gets back the timers, syncs and device events of its own device, and whatever else it causes is dropped. Otherwise the wait of client 0 would deliver
the messages that are in flight to client 1, and the output would show a state that never existed.

In a sample of random events, with every process of each:

| Engine | Events | Stopped later than requested | Running, blocked or suspended processes | Whose read waited | Unreadable |
| --- | --- | --- | --- | --- | --- |
| Reference, `quick` | 240 | 12 | 1,255 | 0 | 0 |
| RxDB | 24 | 0 | 96 | 4 | 0 |
| Evolu | 24 | 1 | 107 | 0 | 0 |
| The process host's template | 24 | 0 | 107 | 4 | 2 |

## What-if

`--drop-message` adds the shrinker's own step, a `message_fault` with a key, so it works on saved builds of every release. The changed plan is traced to confirm the loss. Without that, a message after the barrier
would give "passes without this message" for a loss that never happened.

**Wrong guess.** We expected that steps need an ID beside their number in every listing. The shrinker renumbers its plans, so the two differ only in a seed's whole plan.
