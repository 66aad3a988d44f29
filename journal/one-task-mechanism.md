# One task mechanism

## Problem

A candidate of a shrink took one of four routes: `Executor::resume_shrink` with its own prefetching threads, a task queue for
`shrink --farm`, the gate's queue, and a session for hangs. They had two predictors, each with a copy of the threshold of 10 ms, and three
pools of runners. `replay`, `trace` and `shrink` had a local and a farm branch for each operation. The gate's executor was in the
command, so no worker could run it.

The duplication hid a fault. Three retry loops were nested: the search's (10 attempts), the queue's (10) and the leader's (3).
Executions of one plan whose engine is always killed, counted with `strace` on one worker:

| Command | Before | Now |
| --- | --- | --- |
| `run --farm` | 3 | 3 |
| `replay --farm` | 30 | 9, by the rule below |
| `run --farm --known-failures`, one committed file | 303, and it printed "10 attempts" | 12, of which 3 are the campaign's |

The last figure is from the test `gate_spends_at_most_ten_attempts_on_a_plan_that_is_always_killed`, which counts the worker's log lines.

## Design

- **One loop,** `repeat_rounds` of `syncsim-runner`. It is there because the SDK's test helper needs it and must stay light. A *round* is one submission to a backend, and
  reports how many attempts it has spent. A leader's round has three, so a farm gets 3, 6 and 9, and no fourth round that would exceed 10.
- **A handle says what is repeated.** Faults of a host always are. Exceeded limits are for the searches and for `replay`, and not for
  the analysis, which has a minute, or for a plan that has had a result before.
- **A backend may lend an executor** to the calling thread. That is the whole inline path: a task that is awaited at once runs there, without a
  thread switch, and a trace streams instead of being paged. Predicted candidates go to a pool. One that has not started when it is needed is taken back.
- **A worker's shrink** is an inline backend on its slot's executor, whose pool gets the cores that the worker's other jobs leave.

| Option | Verdict |
| --- | --- |
| Only pools, also for a worker's own job | Not built. Each candidate of a millisecond would cross two threads, and a slot's runner is pinned to its core. |
| A queue that borrows `&mut Executor` | Not built. Every user of a queue would get a lifetime. A slot keeps its executor behind an uncontended mutex instead. |
| The leader makes one attempt and the client all ten | Not built. Only the leader can choose another machine, and leaders of the previous release make three. |
| Page a local trace too | Rejected. Each page of 10 MiB is one execution, so a long trace would cost its square. |
| Candidates of a hang as tasks | Rejected. That search compares real times of one machine, so the whole search is one task. |

The gate keeps a small adapter for the shrinker. It executes nothing: it rejects the candidates that the baseline fails.

A slot still replaces a dead *runner* up to three times before it reports a killed attempt, because only a new runner's self-test tells a broken
machine from a bad plan. A plan cannot kill its runner, which is confined apart from the execution.

## Checks

The previous release and this change ran the same two campaigns on one runner: 60 `quick` seeds of three bugs with the gate, and 8 `release` seeds of two. All 41 failure files, the masked failure, the verdicts and the
gate's results were equal. The coverage samples differed, as they may. A campaign of 24 `release` seeds took 9.9 to 12.8 CPU seconds before, and 10.1 to 11.1 s afterwards with a less optimized command
(three alternating runs on a loaded machine).

## The word *task*

It should mean only a queue's task. Two other meanings remain, because renaming them touches most files of the farm and the hosts. The farm's `Task`, `TaskKind` and `TaskOutcome` are the
kinds and outcomes of a lease's work. The runner's `TaskRequest`, `TaskSettings`, `TaskMessage` and `TaskRunner` are one request to a runner, and its layout is frozen by name.

## The next step: a seed's triage under one lease

`seed_is_shrunk_and_judged_on_the_executors_of_two_builds` runs the whole chain without the command's code. A worker would do the same:

1. Make an `InlineBackend` of the slot's executor for each build. A slot already keeps two. Share the spare job count between them.
2. `queue.resolve_plan`, then `resume_shrink` with the verdict's failure as its first state, then `judge_failure` of `syncsim-triage`.
3. `check_saved_failures` runs once for each campaign and worker. Its result is a function of the builds, so it can be cached by their digests.

What is missing:

- A lease has one build, and the store has neither the known failures nor the baseline.
- Only the shrink has a saved state. `judge_seed` is a function of its results, so the same list of results would resume it.
- Spreading a long search needs a backend that gives the *prefetched* tasks to a farm and keeps the inline executor. `InlineBackend` has a `LocalPool`
  where it would have `backend/farm.rs`. That needs a worker's permission to open a queue, and a `TaskPlan` that is a difference from a seed's plan.
- The gate's own shrinks (`syncsim-gate/src/shrinking.rs`) repeat their first plan, and assume the fixed cost of a linked engine.
- The command's `gate/{threads,feed,progress_file,farm_conclusions}.rs` only schedule and save judgements, and can then go.
