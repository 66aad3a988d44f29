# Scheduling: soft leases, fair shares and affinity

## State

The scheduler is a state machine without I/O, rebuilt for each leader term from committed events and from
the workers' requests. Each request carries the worker's whole state, not a change. One rule, "a lease that
the worker does not list is released, and one that the leader does not know is adopted", then covers lost
replies, canceled long polls, expiry of a worker that was only paused, and leader changes.

Idle workers wait in a long poll, not on a stream, because a single request and reply is what a simulated
transport can drop, delay and duplicate. The scheduler answers waiting workers one at a time while work
remains. Waking all of them for each commit would cost 10,000 wake-ups to hand out one lease.

A new leader does not know which seeds are running. Waiting 2 s for re-announcements would idle the fleet,
and granting the lowest pending seeds would repeat exactly those in flight. For 2 s it grants the highest
untouched seeds instead.

## Fair shares

Each lease goes to the team that holds the fewest. Charging virtual time was rejected: a campaign's cost is
unknown until its first seed ends, so a team with five-minute seeds would take the whole fleet before it was
charged. Counting held leases bounds that without any estimate. It failed in three other ways.

**Prefetching starves long seeds.** Short leases are prefetched, so a busy worker is never idle, and a
campaign whose leases may not be prefetched never starts. If the best-ranked campaign cannot be prefetched,
the worker now gets nothing, and takes that campaign when its slot is free.

**Ties.** Equal counts were first broken by round robin. In the end-to-end test with 50 teams on two job
slots, each 3 ms lease of a three-seed campaign then waited for a 1 s lease of the large one. Ties now go
to the team with the least recent leased time, which decays with a time constant of 6 s.

| Tie-break | The 50-team test, 148 small campaigns (debug build, machine loaded; one run each) |
| --- | --- |
| Round robin | 227 s |
| Least recent time | 17 s |

**Affinity.** A build is offered to only as many workers as its team's share needs. A scheduler test with
three teams on 12 workers counted the leases of each; equal shares are 120.

| Rule for offering a build | Old team | New teams |
| --- | --- | --- |
| Until its holders have the share's job slots | 244 | 58, 58 |
| Also while the campaign holds fewer leases than its share, 2 s after the last holder became ready | 171 | 95, 94 |
| The same, offering the whole deficit at once | 142 | 109, 109 |
| The same, and one new build for each worker in 2 s | 110 to 130 | 110 to 130 |

The first row is counted from the submission, the others after 5 s. The cause was that both new builds went
to the first four workers that asked. The second and third rules treated the symptom, and converged too
slowly; they stay because holders can also become busy with other builds later.

## Hedging

[scheduler-tail.md](scheduler-tail.md) has the later rules for slow machines.

A lease is hedged only when its campaign has nothing else to lease and another worker is idle, so a hedge
never takes time from a task. The late lease gives up its claim but keeps running, which reuses the path of
an expired lease. A hedge is never hedged: a seed that is ten times slower than the mean would otherwise be
copied to one more worker at each interval.

## Shrink order

A failure's group is known only after shrinking, so "the costly passes on one failure per group" cannot be
scheduled in advance. The first three failures of each oracle and kind get them. A group whose failures
all come later is shrunk without them.

The other failures start when no execution is waiting, not when the last verdict is saved. One seed that
loops forever takes 35 minutes at the default limits, and the fleet would be idle meanwhile.

## Finding a new leader

A leader that lost power sends no reset. A short request timeout would notice that, but would also make
every worker resend to a leader that is merely slow, which is when it can least afford it. The client keeps
its request open for 15 s, and after 750 ms asks the other nodes whether one of them leads.
