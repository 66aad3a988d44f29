# Failed attempts: when a lost execution counts against a seed

## Problem

Two requirements pull against each other. A seed that hangs or kills its machine must end with a verdict,
or the campaign never completes. A correct engine must never get one from worker faults alone. The verdict
function ends a seed after three counted attempts, so everything depends on what is counted.

## Concurrent executions

The scheduler leases both executions of a seed at once, so that 32 seeds of a slow engine use 64 workers
and not 32. That breaks the simple rule "each failed execution is an attempt":

- A seed that needs three times the CPU limit times out twice at 1x. Its reruns get 2x and 4x. The 2x run
  times out first, and the seed is exhausted while the 4x run would have finished. With one worker the
  same seed passes. The verdict would depend on the fleet size, and a hedge would make it worse.
- A signal to all processes of a fleet kills both executions, so two such signals exhaust a correct seed.

Neither was seen in a run; both came from reading the rule against the scheduler.

| Option | Result |
| --- | --- |
| Start the second execution only after the first is saved | Fixes both, but not hedges, and doubles the wall time of a campaign with fewer seeds than workers. |
| The store compares each attempt's limit with the saved ones | Fixes timeouts only, and adds a rule to the replicated state machine. |
| Timeouts at one limit share an execution ID | The first version. It reuses the duplicate check, but left the second case open. |
| **All attempts leased at one saved attempt count share an ID** | Chosen. An attempt counts only if it was leased after the previous one was saved. |

The ID for count `n` cannot already be saved while the count is `n`, because saving it raises the count
past `n`. So the duplicate check never stops a seed from reaching three.

## Lost workers

A lost worker held up to thousands of seeds, and at most one is to blame. The scheduler keeps a loss count
for each seed, in memory: after one loss the seed is leased as usual, after two it gets its own lease, and
after three it runs alone on its worker. Only a loss in that state is an attempt.

Isolating after the first loss was the first plan. An ordinary preemption of one 32-slot worker with
millisecond seeds would then send up to 64,000 seeds through a path that drains a worker for each.
Leases that are lost together raise the count once, for the same reason as above.

The design first called for a committed "attempt started" record before an isolated run. It is not needed
for safety. The worker announces the start, waits for the answer, and runs; if it then goes silent, the
leader commits the failed attempt. A leader change in between forgets an attempt, which costs one more
run, and never invents one. That saves a record type and a commit. The price is that a seed which also
takes down the leader each time is never counted, so store nodes should not share machines with workers
that run such an engine.

## Faults of the host

When the runner process dies, the executor cannot say whether the seed or the host is at fault. Reporting
an attempt would let one broken worker exhaust seeds at the speed of its failures. Only releasing the lease
would retry forever a seed that kills its runner. The worker tries three new runners, each of which must
pass its self-test. If one does not start, the worker rejects the build for 10 s and reports nothing about
the seed. If all start and die on this seed, that is one attempt.

## Which machine reruns a task

A review of the scheduler found that one machine which kills every execution (for example, for lack of
memory) could use up a seed's three attempts. The 5 s preference for another machine belonged to a queue
entry, and the event of a saved attempt added a second entry without it. In a test with one faulty worker
beside one that needs 10 s an execution, the faulty one got the same seed 199 times.

| Option | Result |
| --- | --- |
| Keep the 5 s preference, but on the task | Not built: it expires whenever the other machines' executions take longer than 5 s. |
| Wait for twice the mean execution time | Not built: the mean is unknown at first, and fast failures lower it. |
| **Avoid the machine of the last failure while another machine holds a lease of the campaign** | Chosen. That machine will ask again, and reruns come before new seeds. No seed of the test has more than one attempt. |

Only the last machine is remembered, so two faulty machines can still take turns with one seed. Avoiding
all earlier ones would leave a slow seed waiting in a farm of two machines.

## Timeouts while shrinking

A code review found one path from a host fault to a verdict. Candidates run under a short timeout, 20 times
the original's CPU time plus 5 s, which also lowers the limit for a blocked process to 2 s. A candidate that
times out is rejected. But the two executions that verify the shrunk plan took the same path, and a missing
result there counted as a mismatch. A stall of 2 s at that moment would have changed a `fail` to
`nondeterminism`, in every retained campaign with that seed. It was not seen in a run.

Treating every timeout as a failed attempt would keep an engine with hanging candidates from being shrunk.
So the shrinker now tells its executor which plans have failed before. Those run under the full limits,
and their timeout is a failed attempt.

The short timeout was then removed. A candidate that a stall had ended was rejected, which changed the shrunk plan, and so did a
slow machine for a candidate near 20 times the original's CPU time. Candidates already have an event limit, which is deterministic. They now get the
campaign's timeouts and are retried as seeds are. A hanging candidate costs 30 s instead of 5 s, and the budget allows few of them.
