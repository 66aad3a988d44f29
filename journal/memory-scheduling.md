# Scheduling memory

## Problem

A worker ran one job a core whatever they needed. Two workers of four jobs and 8 GiB, with a correct engine that holds 2,500 MiB, had 69 executions
killed, and 10 of 24 seeds ended as `attempts_exhausted`. The message did not mention memory. Any machine with under 3 GiB a core was exposed.

## Design

Each layer covers what the one before it cannot know.

| Layer | Where | Covers |
| --- | --- | --- |
| Prediction from the plan's size and the campaign's peaks | Leader | The steady state. It chooses the worker, and the worker reserves it. |
| Measurement, and postponing the youngest job | Worker | A campaign's first executions, wrong predictions, shrinks and queue tasks, and other programs on the machine |
| A killed task runs again alone | Worker | Growth between two samples, and killers that the worker does not know of |
| A task that does not fit alone goes to a larger worker, or waits | Both | Machines that are too small |

## Measurements

The same case, once each, on a machine of 32 cores with a load average of about 100. A script kills a worker's largest process above 8 GiB; no
cgroup was used. Three jobs at a time would take about 70 s (calculated).

| Layers | Passes of 24 | Counted attempts | Kills | Seconds |
| --- | --- | --- | --- | --- |
| None (2cd748d4) | 17 | 56 | 66 | 125 |
| Only the rerun alone, because the worker does not know the limit | 24 | 0 | 12 | 160 |
| All, with `--memory 8000` | 24 | 0 | 2 | 105 |

The two kills are in the first four executions of each worker, before any peak is known: the script's limit is only 192 MiB above `--memory`, and four jobs
allocate 625 MiB at a time. The predictions were tested on synthetic peaks only.

## Options that lost

| Option | Why |
| --- | --- |
| Reserve `--memory-limit` until a peak is known | 32 cores with 64 GiB would run 20 jobs, for as long as the first seeds take, which can be 40 minutes. Postponing costs only the young job's time up to the shortage. |
| Run a killed task alone only on evidence from the kernel's `oom_kill` counter | earlyoom, systemd-oomd and the script that showed the bug leave none. The counter only decides what a kill means that happened alone. |
| Have the leader isolate a killed task | The same wait for the other jobs, one more round trip, and no effect with a leader of version 4. |
| Count kills beside others once a campaign was also killed alone | It saves waits for an engine that is always killed. But one oversized seed would then let the memory pressure exhaust the others. |
| Learn a lower capacity from a kill | One `kill -9` of a small engine would throttle the worker. |
| Count only inactive page cache as reclaimable, as the shared slots did | A cgroup whose cache is active looks full forever, and its worker would run one job. |
| Keep large tasks in the ordinary queue, and let small workers skip them | With a third of 50,000 seeds too large for most machines, each request would scan thousands of entries. They have their own table, of which a request sees 256. |
| Fit peaks with the prior of CPU times | It presumes that 95% of a cost grows with the plan. After 256 equal peaks it still predicted 1.64 times as much for a plan of 152 clients. The prior is now a constant. |
| Keep a seed pending on its prediction | A prediction that is too high would block a seed that fits. Only a try on the largest worker does that. |

## Details that matter

- Resident sizes count a shared page once for each process, as with PostgreSQL's buffers or after a fork. A sum above the capacity is therefore
  repeated with proportional sizes before a job is stopped. That walks the page tables, so it is not done otherwise.
- A canceled job's memory is freed a moment later. Without a pause of 500 ms the next sample would stop another job, or call the last one oversized.
- Running alone idles the other slots until their jobs end. Beside a job of over 10 s, a first kill is therefore retried at once, which settles a sporadic one.
- `oom_kill` counts for the whole machine, and two workers of a local farm share one. So one shortage does not prove that a seed is too large: it gets two
  more tries when its campaign is otherwise idle, and later ones at doubling intervals.
- A failed attempt of a large task always counts. The rule that the last one waits for an untried machine would wait for machines that are too small.

## What it exposed

Reporting a kill later made leases outlive their leader more often, and the farm simulation found [an endless retry](bug-queue-task-never-exhausts.md) that had been there before.
