# When triage is scheduled

## Problem

A failure was shrunk only when no execution of its team was waiting, except for the first three of each oracle and kind, on one slot in 100. The gate
ran in the client, after the shrinks. So a new bug with the symptom of a known one was not shown before the night's last verdict.

Two goals pull against each other. A bug in 1 seed of 1,000 must be shown, shrunk, in the first quarter of the night. And the night must not end
with one long triage that began last.

## Method

`scheduler/tests/red_night.rs` runs the real scheduler against scripted workers with one slot each, in steps of 0.5 s. It is deterministic, so each
figure is one run. The seeds are those of the preset `release`, with durations that follow their deliveries: the longest takes 11.7 times the mean. A third fail. A seed has two executions,
and a failure a shrink of one execution's time and a judgement of five. The *limit* is that work over the slots. There is no network, commit or download in it.

## Options

The night has 50,000 seeds on 1,000 workers. The three percentages are of all its failures, after a quarter of its duration. The last column is the duration
of a night of 1,000 seeds on 100 workers, whose longest seed alone needs 1.90 times the limit. These runs have no thorough judgements, and precede the rule for them below.

| Share of triage while seeds are left | Last verdict | End | Failed | Shrunk | Judged | Short night |
| --- | --- | --- | --- | --- | --- | --- |
| One slot in 100, and no sorting (the earlier share) | 0.51 | 1.140 | 29.7% | 1.7% | 0.0% | 2.11 |
| **A quarter** | 0.65 | 1.004 | 13.8% | **10.3%** | 1.4% | 1.94 |
| A quarter, no sorting | 0.65 | 1.005 | 13.8% | 10.3% | 1.4% | 2.17 |
| A quarter, judgements before shrinks | 0.65 | 1.005 | 13.8% | 2.9% | 1.4% | 2.21 |
| A half | 0.91 | 1.005 | 8.1% | 6.0% | 1.4% | 2.09 |
| A half, judgements before shrinks | 0.91 | 1.006 | 8.1% | 4.4% | 1.4% | 1.91 |
| All that it can use | 1.00 | 1.009 | 6.0% | 5.6% | 2.7% | 1.91 |

The rare bug has 50 seeds in that night. With 10.3% shrunk, 5 of them are expected after the first quarter, and none with a probability of 0.4%. With the earlier share that
probability was 42%. This presumes that the bug is as likely in each seed.

## Wrong guesses

- **More slots for triage show a bug sooner.** They show it later. A failure must be found before it is shrunk, and the slots come out of the executions.
- **Take each failure to its conclusion before the next.** The first version did, and had judged 1.8% of the failures after a quarter. The longest seeds start first, and their
  judgements fill the share. A shrink is a sixth of the cost and already tells whether a failure looks new. So shrinks go first, and the scheduler reads each
  shrunk failure's group: the first of each group is judged before the other shrinks. That memory is soft, and starts again with each leader.
- **A quarter of the night has a quarter of the seeds.** It has 14%, for the same reason.

## The tail

What the share leaves over is useful: it is work for the slots that the last executions do not need. Once the last seed has started, each queue is sorted by its
seeds' predicted cost, and again whenever an eighth of it is new, so a task pays for a bounded number of sorts. That gains nothing in the long night, and 11% in the short one.

## Thorough judgements

The store asks for a thorough judgement as soon as a seed is among the lowest of its key, and withdraws it when a lower one arrives. The first version gave these the highest rank, because they are the longest
tasks. A real run of 600 seeds then shrank nothing for seconds, and still ended with thorough judgements: the lowest seeds are ordinary ones, and were judged late.

Now about the 48 lowest failures go first, by the failure rate so far, so the samples of frequent keys are final early. While seeds are left, the thorough judgement of any other seed gets only a slot that
no other triage needs. With four keys of eight samples, and 20 executions' time for each:

| Night | Wasted on displaced samples, before; after | End | Shrunk after a quarter |
| --- | --- | --- | --- |
| 2,000 seeds on 8 workers | 12.0%; 0.0% | 1.124; 1.001 | 40.0%; 36.6% |
| 5,000 on 100 | 1.1%; 0.0% | 1.046; 1.004 | 10.7%; 7.1% |
| 50,000 on 1,000 | 0.0%; 0.0% | 1.005; 1.005 | 10.4%; 10.4% |

A night of 50,000 seeds on 1,000 real workers has a limit of seconds, so there a thorough judgement must start at once, and the waste is nil. One slot in 16 therefore still takes them before the shrinks. That came after
the table, and changes nothing below 16 slots.

With the lowest seeds' thorough judgements before the shrinks too, the small night had shrunk only 7.0%. A rare key's thorough judgement can still start near the end. Only its spreading over idle workers shortens that.

## Not built

Triage is not prefetched unless executions are, so a slot waits for one commit after each task. In that real run, with shrinks of 77 ms on four cores, sending and commits together took 4.7% of the slots' time.

## Pull requests

- A shrink saves its state, so it is preempted as before. Within its team, the share yields to a short campaign and to a higher priority, but not to a second night,
  which would take the slot and give it back in turns.
- A judgement saves nothing. Preempting it would lose five executions' work, and a steady flow of pull requests could keep a thorough one from ever ending. It counts as a long execution
  instead: a short campaign runs beside it, or displaces it once.
- A team expedited short campaigns only while one of its campaigns had an execution left. So a pull request's shrinks waited behind all those of a night that had its verdicts. A campaign
  with only triage left now counts as the oldest too.

## Three builds for one lease

| Option | Verdict |
| --- | --- |
| A group of the backlog for each set of builds | Not built. A lease reads the groups of its worker's builds, and would have to try their combinations. |
| Each gate as a campaign of its own | Not built. It would compete with its own campaign's executions, and need the share across two campaigns. |
| **Group by the campaign's build, and check the gate's when the search visits the campaign** | Built. The backlog has two classes of work, whatever the number of gates. |

The same visit offers the missing builds, so they download while the worker executes seeds. They are offered until their holders have one slot for each expected judgement. The
first rule also called for a holder whenever a task was waiting, and a test showed the file check of a green campaign drawing the baseline to several workers.

A gate that no worker can run blocks neither its campaign nor another gate. A machine that cannot run the baseline does not count as an untried machine, or a judgement's last attempt would wait for it forever.

## Faults of the machine

- A plan that is killed gets three attempts under one lease, and the store grants three leases. The first version nested the queue's ten attempts in the slot's three runners.
- An error that the inputs cause must recur on new runners that pass their self-tests. The seed is then unjudged at once. As a failed attempt, each such seed would have run alone
  on up to 32 machines.
- A drain's signal can make an engine exit, which looks like a failure. A draining worker already dropped every outcome but a pass, yet ran its shrinks on for 25 s and
  sent their states. It now returns all triage at once.
- If the store no longer has the file checks that a lease names, as after a discard, the worker returns the lease without an attempt.

One trial with real processes ran 200 `quick` seeds of a known and a new bug twice, on four workers. During the second run, two workers got SIGTERM together with their engines and two got SIGKILL. The 101 failure files, the problems and their statuses
were equal. `tests/farm-simulation` compares each gate's conclusions with those of a farm without faults, after lost leaders and workers, and after the discard of a machine that gives wrong checks, conclusions and sample keys.
