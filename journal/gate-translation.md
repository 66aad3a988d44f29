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
