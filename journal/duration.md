# Running for a duration

## Problem

A night is a time budget, and a team does not know how many seeds fit into it. The only time limit was `--timeout`, which ends
the command with status 4, leaves seeds pending and skips the gate. A campaign that simply stopped at a deadline would be worse: the seeds that
are unfinished at any moment are the long ones and the hangs, so dropping them biases the result towards passing.

## Options

| Option | Why it lost or won |
| --- | --- |
| Submit 10 million seeds, and cut the range at the deadline to the highest leased seed | Leases are soft state. A new leader does not know what an earlier one has leased, and grants the highest seeds first while workers re-announce theirs. It would also reserve 1.6 GB of disk. Not built. |
| The client submits one campaign after another | It needs a client all night, and gives many gates and summaries, each with its own tail. Not built. |
| **The range only grows, by a log entry, and the scheduler leases only committed seeds** | The final range contains every leased seed by construction. The price is that every committed seed must run, so the lead over the workers is the overshoot. |

## The lead

The leader keeps two seconds of executions, and at least one, unleased for each job slot that the campaign holds. Two other rules were rejected on paper:

- One seed for each slot that has the build. With 40 of 2,000 slots and executions of 15 s, the lead would last 25 minutes.
- A multiple of the recent rate of leases. When 1,000 idle workers take a seed each within one tick, that rate is 20,000 a second, whatever a seed takes.

Three rules of the scheduler assumed that few unleased seeds mean the end of a campaign: leases shrink, prefetching stops, and triage loses its share.
They now apply only to a final range. The rank of a campaign counts its remaining time, or a night would look like the team's shortest campaign.

Triage has a quarter of the slots while seeds are left. On a red night its backlog would outlast the duration by hours, so no seed is appended while the
estimated triage needs the rest of the time.

## The clock

The remaining time is part of the campaign's row, and the leader counts it down on its monotonic clock, with an entry at least once a second. A
deadline in wall time would depend on clocks that the farm does not trust, and would leave nothing for a local run that is resumed the next day.

## Measurements

The reference engine on `quick`, with 4 jobs of a debug build on a loaded machine, once each:

| Options | Seeds | Complete after |
| --- | --- | --- |
| `--duration 10s --seed-count 1` | 5,552 | 12.3 s |
| `--seed-count 5552` | 5,552 | 12.1 s |
| `--duration 15s --seed-count 1`, with a bug that fails 75% | 1,803 | 26.9 s |

In the last row, seeds stopped after 3.8 s, because the shrinks were estimated to need the rest. They took twice as long. The
estimate is repeated until the end, so a low one is corrected only by not appending further seeds.

## What the growth touched

- The index of blocks marks the last block as decided when all its seeds so far are. An extension rewrites that mark, or a new leader would skip the new seeds.
- The cursor of `--max-shrink-count` can overtake an open range, and must wait there.
- A command that recomputes lost result files submits the saved range with no time left. Otherwise the counts would differ, which it reports as nondeterminism.
