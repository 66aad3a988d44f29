# Translating a plan for the baseline

## Problem

After [the scaled variants](gate-review.md#false-regressions), a harmless commit still gave false regressions: 3 in a night of 50,000 seeds. The traces of two such plans on both builds showed why.

| Change | The plan on the current build | On the baseline |
| --- | --- | --- |
| An added heartbeat | It drops a response, which it names by its key. | That response has another key, so nothing is dropped. No variant ever changed a key, so all of them passed. |
| A longer backoff | An outage ends at 11.763 s, and the client reconnects at 12.126 s. | The client reconnects at 10.109 s, inside the outage, and backs off for 11.6 s more. |

Both have one cause. A shrunk plan is written in the keys, counts and times of one build, and on another build it is another experiment. "150 variants fail only on the current build" then says nothing about a bug.

## Options

| Option | Result |
| --- | --- |
| More random variants | Not built. They cannot guess a key of 64 bits. |
| A piecewise linear map of time, with the timers as anchors | Not built. It also scales the small gaps, which are latencies and thresholds of the engine. |
| Read both traces, and correct one difference at a time (chosen) | See below. |

Timers correspond by node, name and ordinal. The earliest one that fired on either build and has another position among the plan's times gets one shift of all later times, which comes out of the largest gap since
the timer was set. Messages correspond by link, payload and repetition, or else by time. A correction changes later events, so the baseline is traced again, up to 32 times.
A translation only ever turns a regression into a review. It makes nothing known.

It does not restore effect counts of crashes or the order among timers; 128 close variants of the translation cover a part of that. If a change adds a timer with the name of another, later ordinals do not correspond.

## Results

`scripts/benchmark-gate alone pairs --seed 4302 --known-seed-count 200` ran on 6c178437 and with translations. A timeout ended both runs early. No constant was chosen on them.

| | 6c178437 | With translations |
| --- | --- | --- |
| A harmless change: exit status 1 | 1 of 31 | 0 of 32 |
| An added bug: exit status 1 | 12 of 12 | 11 of 11 |

The campaign with the false regression also had it with the later shrinker and without translations. Both plans of the first table now need review.
With `pairs --seed 4303 --known-seed-count 60`, 23 of the 24 campaigns that ended before a timeout exited with 1. The other one exits with 5, also without translations.

`scripts/benchmark-problems --seed 4301 --seed-count 300` gave 23 problems for 16 single bugs on 6c178437, and 25 with [subsearches](subsearches.md). The two further ones have 1 and 2 seeds.
The only mixture that both runs completed had 9 and 8 problems, and the same hidden bug.

## What it misses

Two gated nights of 50,000 `release` seeds ran with translations and the commands of [the second table](night-second-table.md). The harmless change still gave 2 regressions among 16,450 failures,
and 1 among 16,536. The night at 8742fc0b, without translations and with other known files, had 3 among 16,536. So the 32 small campaigns above were too few to show that the false regressions had ended.
Each of the three recurs in a campaign of its one seed, in a few CPU seconds. [The known issue](../tests/known-issues/bugs/gate_longer_backoff_gives_regression) uses the first.

| Seed | The plan on the current build | On the baseline |
| --- | --- | --- |
| 9617495 | A request is delayed by 2.96 s, and arrives before the retry, which is due after 3.51 s. A crash during the next compaction loses the edits that followed it. | The retry comes after 2.80 s and pushes those edits. With a delay of 2.0, 2.4 or 2.79 s, both builds fail. |
| 9601500 | The client reconnects at 14.137 s. Its pull is delayed by 1 s, and a read during that delay lacks an own edit, 10.7 s after a restart. | It reconnects at 12.122 s. Moving the last two steps with that timer restores the order, but the read is then 8.7 s after the restart, and `view` allows 10 s. With a delay of 2.5 s and the read at 14.1 s, it fails. |
| 9402058, a masked failure | A rule of random delays makes a response arrive at 15.019 s, before the retry at 16.617 s. | The retry fires at 14.694 s, before that response. No time of the plan lies between the two retries. |

We read the traces of both builds and edited the plans by hand, but did not log the gate's own translations. There are two causes.

- **All three plans delay a message, and no correction knows such a delay.** The translation and the scaled variants take a step's periods from `Action::list_durations_mut`, which has none for a message fault.
  So the arrival of a delayed message is not among the times that keep their order with the timers, and no scaled variant changes the delay. Scaled by 0.5 to 0.9 *with* its delay, the first plan fails on the baseline in 5 of 5 cases.
- **An oracle's deadline is no timer.** Moving a read with a timer can move it before the deadline. The second plan then needs a delay of about twice its length, which scaling by up to 1.5 would not reach.

| Option, not built | Expected effect |
| --- | --- |
| Scale the delays of messages too | It should make the first a review, through the rule of 10 variants that fail on both builds. |
| Take the arrivals of delayed messages from the trace, and keep their order with the timers | The first, and perhaps the third, whose random rule would have to become single delays. |
| Try a second translation that keeps the times of the steps, and lengthens a delay by the timer's difference | The second |

Each can also turn true regressions into reviews, so it needs `scripts/benchmark-gate` and a full night.

**Wrong guess.** We first assumed that the translation placed the end of a delay at the step's time plus the delay, instead of at the arrival. It has no such point at all.
