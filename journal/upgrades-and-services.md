# Upgrades and faults of services

## Problem

The topology table had a version for each process, but nothing generated one, and no step changed it.

## Decisions

**Steps alone make a device old.** The first design kept the initial version in the topology. It was replaced, because a
shrunk plan would have had a cause that no step shows, and the shrinker would have needed a pass for it. Now an `upgrade` step makes
its device one version older from time 0, as a late join keeps its client away. Removing the step makes the device new, the step kinds
name the cause in the failure group, and a plan without services needs no topology.

**Versions count backwards.** Age 0 is the engine under test, so every saved plan keeps its meaning when an engine gains a version.

**The simulator enforces `backend_first`,** not the generator. Otherwise removing the backend's step, or one client's, would give a
plan that a correct engine may fail.

**An edit that a version lacks is replaced, not skipped.** Swarm variation may leave one edit kind, and a plan of skipped edits is a
vacuous execution.

**A new register of a schema begins empty.** A creation writes every register. An old client would then read a value that nobody
wrote, which the `view` oracle rightly reports.

**A version that hides a field cannot be judged by its reads of it.** Under `update_wins`, its deletion would look concurrent with an
update that it had received, so it makes none. Under `per_row` the version of an item that it writes is undefined, so that contract is
refused. Both were found by reading the oracle, not by a failing seed.

**Optional services.** The reference engine must keep its single backend for saved plans and benchmarks, and API instances double its
messages. So the presets have them in one plan of five, and a scenario file without the key has none.

**The reference engine's old version keeps what it does not know.** Fetching the field again after the upgrade would need a second
cursor, because the `view` oracle forbids discarding the document meanwhile. Storing unknown operations is the simpler correct design.

## Detection

500 `release` seeds from 9,150,000, which no earlier run had used. Every shrunk plan passes on the correct engine.

| Bug | Failing seeds | Median steps | Most steps |
| --- | --- | --- | --- |
| `cursor_passes_open_commit` | 86 | 2 | 8 |
| `upgrade_skips_backfill` | 107 | 3 | 4 |

Before the faults of access and storage joined the preset, 500 other seeds gave 91 and 163 failures, with at most 24 and 3 steps.
