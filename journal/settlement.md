# Deciding that the system has settled

## Problem

With heartbeats the queue never empties, and an engine's own "idle" is exactly what is under test.

## Rejected before this implementation

| Idea | Why it was dropped |
| --- | --- |
| Pass as soon as digests agree and a round of timers has drained | A later timer, such as compaction, can still destroy data. Running to the timeout was measured at about 15 ms in a prototype. |
| `convergence` if idle at the timeout, `settlement` if busy | With heartbeats, 200 clients look busy 78% of the time and two clients 1.5%, so shrinking changes the oracle. |

## Chosen

Run to the timeout, read all clients, run a quiescence period, stop the timers, drain, and read all
clients again. The timeout starts when the last delayed message, close or sync has arrived, not at
the barrier: otherwise a 2-hour delay step would be a false alarm.

## A wrong guess: three probes are enough

Two reads miss a state that oscillates. Reading all 200 clients often is too costly, so the first
version read 8 sampled clients at 13%, 41% and 73% of the period, on the theory that uneven times
cannot all align. The first test, an item that toggles every 30 s, passed settlement: all three times
and the end had the same parity. Any k fixed times miss a 50% duty cycle for about one period in 2^k.
Now one sampled client is read at each of 16 random times. That is fewer reads (16 for 24), and the
miss rate is 2^-16 if all clients oscillate. An oscillation on one unsampled client of 200 is seen only
by the two full reads, so in half of the seeds.

## Message loops

A retry loop that starts on day one would hit the event limit long before the barrier and become a
harness error, which is neither shrunk nor grouped. Each event carries the length of its causal chain
since the last step or delayed timer; past 5,000, or 20 an edit, it is a `settlement` failure at once.
The limit was 50,000 at first, but automerge-repo takes about 10 ms an event, so 3 of 2,000 seeds with
a real message loop reached the 5-minute CPU timeout instead of failing `settlement`. The drain
limit reports the same kind, because shrinking moves a loop from one limit to the other. A flood that
doubles at each hop before the barrier is found by the messages in flight. Their count alone would fail the retries
that pile up during a delay of hours, so only those at a depth of 6 or more count: a retry, its sync, its broadcast and their
acknowledgements stay below that. That alone missed 50 replies to each message, which are 6 million at depth 4, so depth 3 has higher limits. The queue is scanned only when the backlog has grown by a quarter, from 8 MiB on.

## Recovery

Restarting all 200 clients would apply every edit a second time and about double an execution (an
estimate, not measured). Eight are restarted, chosen by a keyed hash so that removing other clients
never removes one from the sample. They keep their unsynced writes, while the backend loses its own:
if every copy lost them at once, an unacknowledged edit could vanish from a correct engine.

## "No edit took effect"

First idea: the final state is empty. But the shrunk plan of `ack_before_sync` is one edit and one
crash, and on a correct engine that edit is legitimately lost, so the regression test would be a
harness error. The rule is now that no client ever showed an item; the author is read after each edit
until one has.

## The new client was a member that never answered

It was listed from time 0, so "every member has confirmed" was never true and no log truncation ever ran.

| Option | Result |
| --- | --- |
| Add it when the backend restarts for the oracle | No engine was promised that members change. One that truncates correctly, or stores its members once, would fail. |
| List it in half of the seeds | The backend still waits for a client that the scenario does not have. |
| Wipe a member in the same stage as the restarts | A plan with one client would lose the check of restarts. |
| Wipe members in a second stage, if the contract survives wipes | Chosen. |

Wiping one member of each of 100 notebooks would download a large shared notebook 100 times, so the stage stops at 8 clients
or the plan's number of edits. A second stage costs the heartbeats of all clients, 3% of the events of full_scale.toml, so
with more than 32 clients the wiped ones are others than the restarted ones, and both share a stage. An engine without wipes gets late joiners at the barrier instead. The saved yjs failure needs the
extra member and has no wipes, and it would have passed on the defective version. So plans of version 1 keep that member.

## Dead connections

The timeout started after the last queued event, and that included a transport timeout of 300 days. Transport timeouts are
now treated as timers. Removing the keepalive was rejected: the default of 60 s is documented, and the template relies on it.
An end that sends is told within 60 s. Linux needs about 15 minutes, which would fail a correct heartbeat under the default contract.

## Livelocks through timers

An echo through a 20 ms timer passed, or ended as `memory_limit` in a long plan.

| Option | Result |
| --- | --- |
| Messages and writes for each connection | A poll each second that the backend relays to two clients makes more of both than a 500 ms echo. |
| Timer firings that send or write | Separates those two. A 100 ms poll still looks like a livelock. |
| The same, with ten times the budget for a timer that descends from no edit and causes no write | Chosen. |

The budget scales with a client's notebooks, because each may have its own timer. That would excuse one fast loop on a client
with 50 notebooks, so a causal path that has alternated 255 times between a message and a short timer gets no scaling.
Sends on broken connections are not counted, or retries during a half-open period would be.

Rate and descent still failed a 500 ms poll whose timer an edit restarts or that writes, and passed a resend on a timer that had run
since the start. See "Control runs" below.

A busy plan never has 10 quiet minutes before its barrier, and retries under faults can reach any rate, so no threshold can
judge it there. Moving the barrier forward can, but an engine that then calms down needs the rest of its plan. Executing
it again from the start would keep the statics and child processes of the first attempt. So the probe interrupts the plan,
and the later steps are delayed. Each probe that finds nothing doubles the threshold of the next.

Four executions of full_scale.toml took 6,964 million instructions before these changes and 7,382 million with their first
version. One recovery stage and a `Cause` of two words gave 7,196. Not metering slow timers that descend from no edit gave
7,082, which is 1.7% more than before.

## Control runs

A poll and a livelock can have the same rate, descent and writes. They differ in whether the activity needs an edit.

| Option | Result |
| --- | --- |
| Excuse a timer that was active before the first edit | The first edit may come at once, and shrinking moves it there. Kept only to spare such timers the probe. |
| Excuse a timer that was ever set outside an edit's causal path | An echo that a reconnect restarts would pass. |
| A second simulation without edits | It would share statics and the child process with the first. |
| Restart everything on empty disks, and compare the timer's rate | Chosen. |

Gossip that skips empty notebooks is silent in that run, so a second one keeps the backend's disk. At settlement the runs follow the
other oracles, because restarts would repair what those look for. A probe cannot wait, since an echo would fill the memory: it restores
the disks afterwards, which the oracles see as a crash and a restore of every device.

Failing every resend that needs an edit, at any rate, was rejected: sending one's own operations again every few seconds is a correct
design without acknowledgements. Endless writes have no such excuse, and fail from one in 17 s on.

The same restart finds a backend that reads its storage and serves a static: its clients show items that no disk holds.

## The forms of the recovery stage

The backend loses power and up to 8 clients restart. Once they show the agreed state again, up to
8 clients are wiped, one for each of the busiest notebooks, and must download it. Each stage lasts `max_convergence_time`
and uses only the contract's faults; with more than 32 clients they run at once. Without `backend` acknowledgements, one member of each notebook keeps its disk.
With them, one seed in 4 wipes all clients of a plan with up to 8. Half of those restart the backend again. The others have the wipe first, together
with the power loss, so that no client can upload what the backend's disk lacks. In a larger plan, one seed in 8 wipes up to 8 clients
at the power loss and keeps the others stopped meanwhile.

That power loss acts like one right after the last `backend` acknowledgement: the background writeback does not save what the backend
wrote for that edit, or later. So a backend that acknowledges without a sync fails even in a plan without crashes.
If the wipe comes first, that holds only if every edit was acknowledged `backend` or rejected, and the backend was never restored.

A backend must also sync what it has recovered from the page cache. So 1 seed in 4 ends with further edits; 3 in 8 do if the power loss has destroyed a write.
The backend's process crashes at its first sync for the first edit, at its second sync for the second, and so on, up to 4. If the backend acknowledges such an edit beside an unsynced write, it loses power
after another `max_convergence_time`, and wiped clients must download the state while the others are stopped. If that acknowledgement takes longer than the writeback, up to two more edits
are timed for a periodic resend of the client.

With the fault `tab`, another seed in 8 ends with an edit in a tab that has just reloaded, and that closes at its first acknowledgement. The other tabs must upload it, although they do not reconnect.

`convergence`, `durability` and the check for missing acknowledgements judge the state after each of these two probes, and the message of a failure says so. A custom model's own checks are not repeated.
