# Separating the world from its checkers

## Problem

`simulator/` had 56 entries. `World` had 31 fields, among them the ledger, the activity log, the isolation oracle and five meters, and
any of 25 files could reach any of them. Applying an acknowledgement wrote the ledger and asked the classification of faults. The
phases were nested calls, so a shrink candidate ran recovery and the probes even for a failure of `convergence`.

## Enforcing the two directions

| Option | Result |
| --- | --- |
| Four crates: types, world, checkers, execution | Not built. It is the only option that also hides `Model` and `Ledger`. But `pub(crate)` items of the types become public API, matches of `#[non_exhaustive]` enums lose their exhaustiveness check, and the lock file of every engine changes. |
| `world` private to the execution, checkers at the root | Not built. The world could still name a checker, which is the direction that had gone wrong. |
| `checkers` private to the execution | Chosen. `use crate::execution::checkers` in the world fails with E0603. A checker could still name the world's types, and a review found that only a convention kept it from receiving one. |
| clippy's `disallowed-types` | Not built. It lists types one by one, and `cargo build` ignores it. |
| A Cargo feature that leaves the world out, checked by a linter script | Not built. `engine` names `Context`, so the condition would spread. |
| `#[deprecated]` on `world` and `simulation`, and `#[forbid(deprecated)]` on `checkers` | Chosen for the second direction. Every item, field and method inherits the attribute, and no `allow` overrides `forbid`. In exchange, `boundary` and the rest of `execution` get no warning for a deprecated function of a library. |

Module privacy cannot hide two siblings from each other while a third sees both: the scopes of two visibilities are nested or disjoint.

These lines were added for a trial, and `cargo check` refused each:

| In | Line | Error |
| --- | --- | --- |
| `world/tracer.rs` | `use crate::execution::checkers::Checkers;` | E0603, the module is private |
| `checkers/oracle/recovery.rs` | `fn a(world: &mut crate::world::World) { world.event_count = 0; }` | "a checker or a model must not use the world", for the struct and for the field |
| The same | A parameter `&mut Simulation<E>` | "a checker must not use the simulation, which owns the world" |
| `model/record.rs` | A parameter `&mut crate::world::World` | As in the second row |

A checker can still name the public `Context`, as any engine can. It cannot create one for the world.

## How observations travel

| Option | Result |
| --- | --- |
| `World<O: Observer>` | Not built. `Context` is a concrete type of the SDK, so it would name the checkers again. |
| `dyn Observer` in the world | Not built. The world would own the checkers, and every query of the execution would need a downcast. |
| A vector of `Observation` that the execution empties after each handler | Chosen. |

The test for an empty vector replaced the test for a violation, since a misuse of `Context` is now an observation too. A delivery is
observed by the event loop itself, with a constant variant that is inlined, so it never passes through the vector.

The world asked a checker in three places. `set_timer` asked the meter for the idle budget, which is in the contract. A revocation asked
`Memberships` whether it changes anything; the count of overlapping exclusions moved to the execution. A frame had the ledger's
length, and now counts the edit handlers.

Million instructions under cachegrind, with glibc's allocator. The whole results, with hashes and coverage, are equal in all rows.

| Version | full_scale.toml, seed 1 | 200 `quick` seeds | 6 `release` seeds |
| --- | --- | --- | --- |
| Before | 2,705 | 2,537 | 2,622 |
| Separated | 2,749 | 2,585 | 2,654 |
| With [the changes for speed](cost-of-an-execution.md) | 2,513 | 2,538 | 2,517 |

So the separation by itself costs 1.2% to 1.9%. It did not make the core smaller either: it added about 740 lines, and the state machine
170. Each observation is named where it is declared, emitted and matched, where a direct call was named twice.

## Stages

A candidate could skip more if `History` preceded `Recovery`, or if `FinalState` preceded quiescence. Both would change which oracle
fails first, so a shortened execution could disagree with the complete one. Stages therefore only cut off a suffix.

## The faults of an idle probe

A probe suspended all clients for 25 hours and restarted every process for each timer that lasted, in the middle of the plan. A restart
can hide a defect, and the restored disks excuse edits.

| Option | Result |
| --- | --- |
| A control run in a second world | Rejected before (settlement.md): it would share statics and child processes. |
| No control run before the barrier | Not built. An echo would run through days of a plan and fill the memory, which turns a failure into a harness error. |
| A control run that ends the execution | Not built. A correct engine with a request loop would get no verdict. |
| Only a loop of messages and timers gets one; any other timer waits for `Probes` | Chosen. Such a timer is within the budget of a poll, so it costs what a correct engine may cost. |

At first such a timer still started a probe, which lifted the plan's faults only to put it on a list of deferred timers. Now it starts none,
and the list is gone.

The probe itself stays. An engine that is busy for 8 minutes after each edit, with an edit every 5 minutes, looks like an echo until the edits stop.

| Option without a probe | Why it was not built |
| --- | --- |
| Judge only the plan's own quiet periods | Latency and loss last for the whole plan, and may keep a correct engine's retries above the budget. |
| End the plan early, and settle | A correct engine would be tested on a prefix. With a threshold near the event limit of 50 million, an echo would need over 1,000 times the events to fail. |
| After a probe passes, execute the plan again in a new process without it | Built in the end; see below. |

With those options, an engine whose response sets its next fast timer still got the restarts, and every probe lifted the plan's faults and
delayed its steps. Executing again is the only exact option. It was put off on a **wrong guess**: that every caller of a runner would need
the loop. All of them call `Session`, so the loop is there, and in `execute_plan` for a test without a runner.

A probe now always ends its execution. If it passes, the runner returns `PassedProbes`, and the session starts a new task with them. That
task repeats the messages before the probe, so the session skips as many as it has delivered. It withholds a probe's own messages, and runs
the task once more if the probe fails and someone observes it. Buffering them instead would hold a control run's whole trace in memory.

This deleted what resumed a plan: its delay in the scheduler and in every send, saved conditions and armed crashes, and repeated outages.
An engine that passes probes pays for the repeated prefixes. The threshold doubles, so for steady activity they sum to less than twice the plan.
A loop that proves to be a poll is probed once. An execution without a probe, or with a failing one, costs the same.
Probes are rare: none of 38 traces of the reference engine, eight JavaScript builds and two process builds had one (seeds 1 to 3 of `quick`, and
seed 1 of `release` for the five builds that reached its barrier within 100 s).

## Pairs and chains of faults

Three pairs and three chains were functions that each built their own steps. They are now lists of `Element`, which one function turns
into steps. The plans of 6,000 `quick` and 200 `release` seeds are unchanged, half of them under contracts that lack some faults. The first
version differed: it took a chain's edits from `FaultTargeting`, whose copy predates the step that gives some edits to another author.
The source grew by 70 lines, and a further chain takes about 10.
