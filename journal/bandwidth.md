# Bandwidth limits

## Problem

A public bug report describes a catch-up that is one message. It outlasts the liveness timeout, so the client reconnects and starts again,
forever. A reconstruction passed 10 of 10 seeds, and failed 10 of 10 with a delay for 50 kbit/s added by hand. A message's size never cost time, and
every fault ended at the barrier, so even a slow plan would have been repaired before any oracle looked.

## Decisions

The rejected options were rejected by argument, unless a number is given.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where a plan states a limit | A step `limit_bandwidth` for each client and direction. The world builds its links from these steps before time 0, so a limit is as static as the topology. | A field of `DevicePlan`, which was the first design. The shrinker's passes, a failure's signature and description, the gate's triggers and the check of a plan against a contract all read steps. Each would have needed a second path, and a shrunk failure would not have listed its cause. |
| The queue | One event for each packet of 1,460 bytes. Connections take turns. | An arrival time computed when a message is sent. It needs no event, but cannot take the bytes of a closed connection back, so an engine that reconnects would wait behind dead data. One FIFO queue for a link would make a heartbeat on a second connection wait for a whole download. |
| A close | An orderly one waits in the queue, and a reset discards the queue. An orderly close whose data is lost becomes a reset. | Delivering what is queued on a broken connection, like a message in flight. A download of minutes would then survive an outage. |
| Streams | On a limited link a write is cut into packets. | Whole segments of up to 128 KiB, which take 131 s at 8,000 bit/s. A correct timeout on progress would have fired. |
| The deadline | 8 times the JSON of a client's notebooks, with 128 bytes more for each edit, for each of its processes. | Waiting until the queues are empty, which never ends for the bug that this is for. The size of the final state, which is too small for an engine that downloads a log. The factor 8 is a first guess that was not tuned. |
| The presets | A scenario with `swarm` has a default range. | A key in each preset. Their digests would change, and every saved build would report a key that it ignores. |
| The reference engine | It declares the fault only with `bandwidth=true`. | Declaring it always, which changes the plans of half of its seeds and every recorded measurement. |

## The drain helped the engine

Each stage of recovery ended with a drain, which stops timers, and then read the clients. Without its timeout, a download that restarts forever
completes, so a new client passed. Settlement is safe, because it reads before the drain too. Recovery now skips the drain while a link has a queue;
`download_that_restarts_forever_only_on_a_new_client_fails_recovery` fails without that. A client whose links are idle at that moment, with a
request in flight, is still drained, and may pass that seed.

## Results

Test builds, each figure from one run.

| Engine | Seeds | With a limit | Failures |
| --- | --- | --- | --- |
| Reference, `bandwidth=true` | 20,000 `quick`, from 100,000 | 9,639 | 0 |
| The same | 1,000 `release`, from 100,000 | 495 | 0 |
| `download_restarts_forever` | 2,000 `quick`, from 0 | 934 | 29 |
| The same | 1,500 `quick`, from 500,000 | Not counted | 19 |
| 29 designs of `tests/correct-engines`, all but the two that poll fast | 150 `quick` each | Not counted | 0 |
| The same, at 8,000 to 20,000 bit/s and with up to two large insertions | 150 each | Not counted | 2 of `client_reset`, at least 3 of `state_reupload` |

The 19 failures shrank to 4 to 11 steps, with a median of 5, and each shrunk plan passes without the bug. The rate is low because the bug needs a
message of 6 kB or more, and only a quarter of the `quick` plans have a large insertion.

The two failing designs share a client that repeated its request every 45 s, and the designs were wrong, not the simulator. Three failures of `state_reupload` shrank to
one limit, one creation and one large insertion. In the trace of one, a response of 78,924 bytes takes 63 s at 10,000 bit/s. Each poll gave the request a new ID, so every
response arrived for a replaced request and was discarded, and the queue grew by 18 s a poll. The client got the note only when the drain stopped its timer, after 29 minutes.
That is the bug that the fault is for. The first guess, that only the growing queue fails them, missed the discarded responses.

The client now sends an empty ping in place of the repetition, and repeats a request only if the ping's answer arrives first. A doubling interval was rejected: the backend
ignores a request of a client whose membership it does not know yet, and that client would then wait without a bound. `polling_designs_with_deltas_pass_on_slow_links` keeps the case.

The reference engine has both weaknesses without its option: a fixed heartbeat timeout of 120 s, and a retry after 2 s. With it, the timeout doubles,
and a request is repeated only after a later heartbeat has been answered.

Of nine mutations of the queues and deadlines, the first tests missed one: a broken connection that keeps its queue. The test of a reset passed
because both ends were closed at once. A test with a half-open connection was added for it.

## Cost for other engines

They pay one branch for each message and each write to a stream, and two scans of the plan's steps. `syncsim-benchmark false-alarms --scenario release
--seed-count 1500 --jobs 16`, built for release and run alternately on a quiet machine, gave a mean of 114.4 and 112.9 ms of CPU time for an execution before, and
111.3 and 107.3 ms after. Two more runs of each exceeded a timeout of 15 s, which was too tight. So no cost is visible, but the evidence is two runs each.
