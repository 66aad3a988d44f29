# When a lost machine counts against a seed

## Problem

After three lost workers a seed ran alone, and each further loss was an attempt. On preemptible machines that blames long seeds. And a
machine without a result left reruns to any machine that held a lease, so after three replacements of the fleet, 1,000 workers ran one or two.

## Options

All were judged on paper.

| Option | Verdict |
| --- | --- |
| More attempts | Changes the verdict function, and only moves the threshold. |
| Count a loss unless a share of the fleet went with it | Under steady preemption, a quarter of the losses look solitary. |
| Keep idle machines as a control group | Costs capacity, and still needs about 50 losses after an outage. |
| Sum the evidence of successive losses | Chosen. |

Each loss gets the probability *p* that a machine without the task is lost in the same time: the larger of the share that is lost at once and
what the fleet's last four losses imply. For a harmless task *p* is uniform, so the sum of -ln *p* - 1.5 drifts down, and reaches 24 about once in a
million (calculated). If no other machine was ever lost, the first isolated loss suffices, as before. Workers that are only silent count as lost,
because an idle one expires up to 3 s after a busy one.

Seeds that are all fatal explain each other. They strike after the same time, so 12 isolated losses at alike ages count too, unless an idle
worker died with them. So do 200 of any kind. Only one explained loss in four advances a task towards isolation, which would leave the other slots of a large
worker idle. An untested machine now takes any rerun but a last attempt.

## Result

`syncsim-farm-load fleet-loss --execution-time 3s` replaces 1,000 workers ten times. The campaign ends 2.9-3.0 s after the last loss, with no
failed attempt, in three runs. The earlier scheduler gave no figure within 88 s.

## What remains

- A worker that is lost together with the leader counts without this evidence, because the new leader has no history.
- A fleet that is replaced at regular intervals about 25 times during one execution, with no idle worker, looks like a fatal campaign (calculated).
