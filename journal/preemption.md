# Draining a worker

## Problem

A worker exited at once on SIGTERM. The leader could not tell that from a crash: it waited 6 s for the lease, and counted a lost worker against
the seed. Ten orderly stops during an execution of 20 s gave a correct seed `attempts_exhausted`. Results of the last second were lost too.

## Design

A request has always carried the worker's whole state, and a lease that it no longer lists is released without blame. So returning work needed
no new message, and works with a leader of protocol version 4. One field, `drain_millis`, lets a newer leader forget the worker at once and excuse its silence.

| Question | Choice | The other option |
| --- | --- | --- |
| Leases without a running job | Returned at once | Running them until the timeout keeps seeds from workers that could start them now. |
| An execution that is killed during the drain | Not reported | systemd's default `KillMode` and a shutdown signal every process. Reporting it would bring the bug back for them; half of the stops in the test do that. |
| An engine that handles SIGTERM and exits | Nothing special | Dropping every `engine_error` of a drain was considered. The runner above the engine has the default disposition, so it dies of the same signal, and the execution has no result. |
| No leader answers | Retry until the timeout with unsaved results, and otherwise for an eighth of it, 0.5 to 3 s | One fixed 3 s would delay each `farm down`, which stops the store nodes at the same moment. |
| SIGINT, or a second signal | Timeout 0 | Somebody is waiting at a terminal. |
| An outage under `--exit-when-idle` | Restarts the idle time | Otherwise a failover or a wrong address would end a whole fleet with status 0. |

The signal is polled before the jobs' results, in the command and in the worker's loop, because the end of an execution that it has killed arrives within microseconds.

One seed of 20 s, whose workers each get SIGTERM after 12 s, up to ten times; one run each:

| Program | Workers stopped | Counted attempts | Verdict |
| --- | --- | --- | --- |
| 2cd748d4 | 10 | 3 | `attempts_exhausted` |
| With `--drain-timeout 1s` | 10 | 0 | `pass`, on the eleventh |
| With the default | 1 | 0 | `pass`, during that drain |

## Unreachable peers

Behind NAT, each ancestor in the chunk tree cost 6 s, one after the other, for every build: 12 to 14 s with 16 workers instead of 1.1 to 5.5 s.

| Option | Why not, or why |
| --- | --- |
| Remember unreachable addresses | The ancestors differ for each build, so a fleet of 1,000 rarely repeats one. |
| Race the store against the TLS handshake | A busy parent's handshake can take longer than any short delay, and then a whole fleet starts on the store nodes. |
| Probe all ancestors at once with a bare TCP handshake | Chosen. The peer's kernel answers that, so 250 ms bound only the round trip. After a download without an answer the wait is 10 ms, and the probes continue in the background. |

The slowest download of 16 workers on one busy machine, whose advertised addresses drop every handshake; one run each. The second build has only new options, so it is nearly all waiting.

| Program | First build | Second build |
| --- | --- | --- |
| 2cd748d4 | 12.4 s | 12.0 s |
| With probes | 2.2 s | 0.30 s |
| With probes and reachable peers | 2.3 s | 0.05 s |

The last two rows are from a development build, whose runner is larger. A paused parent still accepts TCP, and costs its 6 s.

## A draining worker trusts only passes

The first version returned an execution that was *killed* during a drain, and saved every other result. An independent test sent SIGTERM to the worker and then, 50 ms
apart, to its descendants, as a service manager does by default. A correct engine that handles the signal by exiting with 0 is not killed: 12 of 12 results were
`engine_error`, and 5 seeds got the verdict `fail`. Before drains existed, the worker had exited too soon to save them.

A handler can do anything, so no list of symptoms covers this. A draining worker now returns every task but a passing execution. That loses the failing executions, shrinks
and queue tasks that end within the drain timeout; a shrink continues from its last state.
