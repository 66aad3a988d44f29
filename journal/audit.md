# A black-box audit of the farm

## Problem

The farm's other fault tests share code and assumptions with the farm. The audit was written from the
promises, the user documentation and `--help` alone, so it also tests whether those are enough.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How to read and submit | The JSON protocol, one record for each attempt at each node | The command hides which node answered, and one submission took 0.38 s against a median of 7 ms |
| How to order a worker's confirmation and a client's read | By log index | Clocks of separate machines cannot be compared |
| How to check linearizability | Every observed value is monotonic, so each read is compared with the running maximum before it | A general search is not needed |
| How to partition | A TCP proxy for each ordered pair of nodes, which holds bytes and later delivers them or resets | Packet filters need root |
| How to force a refusal on any machine | Workers start after the first flood | Submitting faster than workers finish depends on the machine |
| How to bound the history | Rate limits, and a costlier scenario for the flood | At 2.3 ms an execution, six jobs could record over 2,000 results a second |

## Does it detect anything?

Unit tests doctor a correct history for every check. In addition, a one-off run rolled back all three
disks by 3 s, which is beyond the documented limits. The checks for lost campaigns, counts, verdicts,
results, log IDs and reused campaign IDs all failed, and a worker stopped with an error, as documented.

## Wrong guesses

- The first check for lost results required a seed's `execution_count` to include every confirmed result.
  It failed in all three runs of 150 s, always on a surplus result after the verdict. That field
  counts only the results that the verdict rests on, and the campaign's `result_count` had the others.
  The replacement bounds `result_count` by the confirmed results from below and the sent ones from above,
  and requires a verdict once a seed has enough confirmed results. The same three records pass it.
- One rollback seemed to stop saving for 12 s. The next fault, a 7 s outage of all nodes, had begun before
  any write. Such faults are now reported separately.

## Finding

With only the traffic into the leader blocked for 20 s, saving stopped for 8.3 s on the first such fault
and 2.6 s on the second, with 3 and with 5 nodes. A killed leader costs about 1.5 s. The leader gave up its
role after 1.5 s, but no other node was elected. No answer was wrong.

## Second version: engines, disks, commands and roles

A second auditor, who also read no Rust code, listed every documented promise and added what the first version left out.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How to check promise 3 | An engine whose clients share one copy, so exactly one final state is right. It damages that state in one of 11 ways, or diverges, keeps changing, omits acknowledgements or forgets at a restart. The audit applies the trace's edits to its own model and requires a pass if and only if the logged states match. | The reference engine's trace has digests but no content, so it shows agreement only. A model of concurrent edits would be a second copy of the oracles. |
| How to make the lost-result check exact | Resend the confirmed batches as a worker: `result_count` must not grow. One new execution ID, which must add 1, is the control. | Tighter bounds cannot tell a lost confirmed result from a saved unconfirmed one. That affects 20 of 7,206 campaigns in 30 minutes, and deleted ones are still only bounded. |
| How to judge nondeterministic engines without a baseline | The documented verdict function over the workers' records, and agreement between retained campaigns. Half of these campaigns reuse seeds. | With random seeds a 40 s run revised no verdict. With reuse, 4 minutes revise 39 to 84. |
| How to fill a disk | A file size limit of 0, with the log on a pipe | A small file system needs root |
| How to see a write that was confirmed but not made | Fill a majority, then lose the other disks | Reads during the fault are legal, so the majority check does not apply |
| How to keep the check fast | Parse the history once, with the garbage collector off. Replays, resends and checks of a 30-minute run take 28 s. | Each of 30 checks parsing the file again |

### Wrong guesses

- The reader of worker histories looked for `{"version"` to find a line that was appended to a torn one. Workers
  write sorted keys, so it would have dropped that line and reported its results as invented.
- An engine whose state depends only on the clock did not fail `settlement`, but `model`: without an event, nobody
  reads it again. It now sets a timer.
- The engine first wrote its states to stderr, which `trace` does not show for a child process. It uses `log` effects.
- An execution of the Python engine cost 115 ms, most of it in a version manager's `python3` shim. The audit puts its
  own interpreter first on `PATH`.
- The store counts at most 16 equal results of a seed, so the control cannot be repeated without limit. A different
  17th result still gave `nondeterminism`.

### Finding

A node whose build file had one flipped bit reported that it had recovered 0.3 to 0.8 s before it noticed the damage.
Damaging the three nodes in turn, each after all had recovered, lost the build, and its campaign stayed queued. With 3 s
between the nodes it was repaired. Random faults never hit this, because they are at least 0.1 s apart and rarely repeat,
so it has a probe of its own. A log line in a passing run, which named a damaged build after the recovery, gave it away.

## The fix for damaged builds

Recovery fetched only the builds whose file was missing, and left verification to the repair loop a second later. It now verifies
every build first, four at a time. A restart so reads all builds once, which a node with many large builds will notice.

After that fix, 30 minutes with 5 and with 3 store nodes (seeds 88006 and 88007, commit `7bc8012`) and 4 minutes on separate machines
found no violation. Fuzzing and the fleet then led to three more fixes, and the audit was repeated after them (see the last section).

## Third version: upgrades, certificates, replacements and restores

### Repairs

| Broken | Repair |
| --- | --- |
| The probe of the document limit sent 256 KiB, which is now valid | It sends one byte more than 4 MiB. Exactly 4 MiB must get past that check. The protocol page still had the old limit. |
| Two probes used the campaign ID 1 | They use the ID that the submission prints |
| The engine's shared copy fails `leaked_state` and `impossible_acknowledgement` | The workloads that compare states keep both off, as they judge what they judged before. Two new workloads each switch one on, and must fail with it. |
| No workload reached `view` or `handler_timeout` | Both verdicts are now required |

Confinement needed no change: the engine writes no file.

### Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where the procedures run | A second mode with its own farm, which reuses the teams, faults and checks | As more faults of the first mode: a replaced node's address is in the signed registry, so all peers would bypass the proxies and the majority check would be wrong. A 15 s run would also draw few of them. |
| Which files a node has | Its own directory, with only what a recipe copies | In one shared directory the commands rewrite every holder's files, which hides whether a change travels over the network |
| How to check a revocation | A thread keeps using every revoked certificate on random nodes, and each reply is compared with the time since which that node must refuse it | One request after the command misses a node that forgets during its next start |
| How to tell a refusal from a dead node | The same client must get an answer with a valid certificate | |
| How to check across a restore | The monotonic checks run on each side. Verdicts and the uniqueness of IDs are checked on the whole. Everything is read once before the workers start. | With workers, a lost verdict is recomputed before it is read |
| How to provoke a mix-up | Passing campaigns of the same team and seeds take exactly the lost sequence numbers | With other seeds the released `run` only exited with 4. With the same seeds it printed a pass. |

### Does it detect anything?

Unit tests doctor a correct history for each new check. Two one-off runs used real programs:

- The released `syncsim`, as the audited program, exited with 0 for a failing engine after a restore, with the other campaign's hashes.
- A wrapper whose `farm revoke --team` and `farm rotate-authority` only claimed success failed the checks of revoked certificates, idle
  connections, the waiting request and the exit status. Its idle connections stayed open, so no idle timeout passes for a revocation.

### Findings

`farm revoke` exited with 0 although no store node had answered, whenever all addresses were on loopback. It assumed that
such nodes are stopped and read the operator's directory at their next start. A paused node does not, and kept serving the revoked
team after it resumed. Nor does a node that runs from a copy. The status is now 0 only if every port refuses connections and
a node has run from that directory. A renewal needs only the first, so that a new farm can be renewed before its first start.

An old client could not export a failure that an upgraded worker had shrunk, and exited with 2. Plans had gained the fields `process` and
`topology`. The worker wrote them as `null`, and the released client rejects unknown fields. The load hit this once, in the seconds between the upgrade of
the workers and that of the clients, so an old client now always runs a failing campaign there. The worker omits the null
members of a plan for a campaign of version 1, and a unit test fails for any other new field. `skip_serializing_if` was no option,
because the same types are encoded with postcard.

### Wrong guesses

- The completion check took the overview that was recorded last for the newest. Two overlapping reads of one campaign returned `complete`
  at log index 12661 and `running` at 12653, were recorded in that order, and the campaign was then deleted. The check now takes the
  highest log index. A state that goes back in real time still fails the check of counts.
- The probe of a waiting request was recorded only if the request outlived the command. A correct farm ends it sooner, so it never was.

### Changed tests

Several tests had been changed together with the code, and were compared with their released versions.

| Test | Result |
| --- | --- |
| `assert_view_fails` | Looser for every defect, to suit one. It has 150 seeds again. Late checkpoints must be found within 150 seeds of a scenario with restarts, and within 1,000 of `quick`. |
| `change_large_block` | It no longer freed its block. The old action ends the reuse of a process by design, as its heap fragments. One new action frees one block, and the old one must still give the results of a fork. |
| The CPU time and memory limit of a reused process | Unchanged, but weakened by the second fork server, which took half of the executions and the one with the lower limit. Both reach the reused process again. |
| The scripts of the async runtime | Accepted a pass or `vacuous_execution` for any plan. The plan now decides. |
| `long_insertion_dropped` | Accepted any failure of `view`, and now only `own_edit_missing` |
| An unknown oracle, a small rejected plan, a shrunk hang, a replay with an option | Each regained an assertion |
| The others | As strict as before |

The late checkpoints were measured again on 5,000 `quick` seeds: the two designs fail 35 and 27, first at seed 226, and every failure has the expected kind. At those rates, 150 seeds find them with a probability
of 65% and 56%, and 1,000 with over 99%. The defect needs an offline restart minutes after a received edit, so the limit of 150 stays with the scenario that has such restarts.

### Cost

On 32 cores with a load average of 100 to 180, the three audits of `audit.sh` take 88 s together, and 230 s of CPU time. The audit of an upgrade
from the unoptimized release takes 118 s and 219 s of CPU time, beside the other upgrade tests. With the first two in sequence, `audit.sh` took 189 s.

## Commit 5c77a946

Two runs of 20 minutes, and one on separate machines with 7 power losses and 5 partitions, had one violation: for an engine that leaks addresses,
`syncsim trace` gave another hash than the campaign. Two new fields of the trace had copied a name onto the heap. They now borrow it.

`--operations` failed because an idle team knew no address after all five store nodes had been replaced. The audit had omitted a step of the
documented recipe. The last section has the runs after both fixes, which were on one machine.

## Fourth version: other hosts and concurrent edits

The audit had run no JavaScript or process engine, and its model knew only sequential edits.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Which engines | One small log engine in TypeScript and in Python, with one protocol, so that they also compose | The templates have the row model and log no state. Compiling the process template takes minutes, so it and wasm are `--extra-build`. |
| How to get wrong states that all clients agree on | After the barrier, each client omits, repeats or postpones one edit, chosen by a checksum of the log. About half of the results are still right. | A defect during the plan also fails `view`, so a right final state would not imply a pass. One such defect, a missing sync, is checked in the other direction only. |
| How to model happens-before | Two bounds: what the author read for that edit, and all that its replica had | The documentation does not say which other items the harness reads before an edit |
| When the baselines run | Beside the load, in runs of a minute or more | Before it they took 11 minutes, at a load average of 130 |

### Does it detect anything?

| 1,473 executions on commit fcb74147 | The model allows | It forbids | Undecided |
| --- | --- | --- | --- |
| Pass | 879 | 0 | 9 |
| Fail | 13, all `view` with the missing sync | 568 | 4 |

An engine that logged the altered state but returned the right one gave 10 violations in 20 seeds, and so did the reverse. Unit tests
cover each rule and excuse in both directions, and show that an unconfined process can do all four operations of the confinement probe.

### Review of the restore step

An earlier repair gave the registry to all three idle teams, so none had to learn an address or authority. Commit fcb74147 gives it only to a
team that knows no current address, which is the documented condition. The registry has its addresses in plain text with their ports, so the
substring search is exact. A run of 15 minutes with 5 nodes and six rotations reached the restore and passed. The longer the run, the more likely
that every node is replaced, and then only the command team must learn addresses.

### Wrong guesses

- That step seemed to lack the case of more than six missed rotations. But a client that still had the address of a node
  reached it after 12 rotations and a restart. An exception would only have loosened the test.
- The first long run was refused during its uploads: 29 workloads exceeded the team's limit of 20 campaigns before any worker ran. The uploads
  of costly workloads are now canceled. The limit, seed and duration stayed.
- One `trace` exited with 3, and passed when repeated. The audit had dropped its message. The change times of `node` and its libraries were in that
  minute, and a changed runtime is documented to give no result. The audit now prints that message.

### Cost

Run at the same time as their predecessors, at a load average of 130, the two audits of 15 s took 297 and 302 s of CPU time instead of 257 and 266 s,
and 12% and 13% more wall time.

### Runs

No run had a violation: 10 minutes on commit fcb74147 (seed 710901, 905 campaigns), 6 minutes with 5 nodes on cf2b0688 (seed 710904, 400 campaigns),
and those of docs/farm/guarantees.md on f54e5a99.

## Runs of earlier versions

| Run | Result |
| --- | --- |
| 30 minutes, 5 store nodes (seed 88302, release 0.1, 7,956 campaigns) | No violation |
| 30 minutes, 3 store nodes (seed 88201, a preview of release 0.1, 8,434 campaigns) | No violation |
| 7 minutes each, 3 and 5 store nodes (seeds 640917 and 640918, 2,463 campaigns) | No violation |
| `--operations`, 8 minutes, 5 store nodes (seed 640920, 1,385 campaigns) | No violation |

Five store nodes and 40 workers (a preview of release 0.1) ran two campaigns in a loop: one of the correct engine, and one that
fails a third of its seeds, so that shrink tasks were hit too. All 57 campaigns had the verdicts and hashes of the first,
undisturbed ones, both when they completed and when they were exported again at the end.

| Fault | Saving, as seen by two workers |
| --- | --- |
| Power loss of the leader | Resumed after 1.7 s, with a further gap of 1.9 s |
| Power loss of two nodes | No gap over 2 s |
| Power loss of all five | Resumed 1.3 s after they were started |
| One-way partitions of two nodes, in either direction | No gap over 2 s |
| A three-way partition without a majority | Nothing confirmed; resumed within 1 s of healing |
| Disks capped at 100 operations a second; a full disk; clock jumps of 2 days; a node destroyed and replaced | No gap over 2 s. The node with the full disk stopped with its message. |

Afterwards one of 50 teams submitted 2,000 campaigns in 51 s. Each submission was answered within 0.3 s. 1,870 of that
team's were refused and none of another's, and every accepted campaign ran all its seeds.

`scripts/audit --farm` (release 0.1, 5 store nodes, 6 workers, 150 s, 1,032 campaigns, with the workers' histories)
found no violation under power loss of one, two and all store nodes and of a worker, the loss of two disks, and one-way,
two-way and three-way partitions.

The probe's edit follows the recovery, after which the audit ignored acknowledgements, so it rejected correct traces. It now requires that edit's acknowledgement, and compares
the states before and after that edit separately.

## Durations, expiry and drains

Campaigns with a duration are in the ordinary history, and the undisturbed run is extended to their appended seeds, so no check needs an exemption. Those that expire have a log of their own, because
every other check expects that nothing does. **Wrong guess:** a summary's problems and `unclassified_count` add up to its failures. An unshrunk failure is in both.

| Run, on an overloaded machine | Result |
| --- | --- |
| 10 minutes, seed 52102, 5 store nodes: 156 faults, 342 expiries, 31 durations, 16 drained workers | No violation |
| 10 minutes, seed 52101, 3 store nodes: 157 faults, 333 expiries, 31 durations, 17 drained workers | It stopped, because one campaign's counts did not change for 300 s. The replays and resends did not run, and the other checks held. |
| 15 s, seeds 1 and 2, once each beside the earlier audit | 183 s and 183 s in all, against 180 s and 176 s |

That campaign's shrink was still saving its state. Alone it takes 234 s of CPU time, for a seed of `composed_altered_log` whose execution takes 0.27 s. The limit is unchanged.

After a probe's edits, the rule for `altered_log` accepted any failure if a later read was forbidden. Of 94 passing traces with an allowed state, 4 were accepted with a planted `engine_error`.
It now needs a failure of `durability` in the probe itself, which leaves none, and still accepts every real failure of those 240 traces. A planted failure of `durability` is accepted in 2 instead of 4:
their states are forbidden, but by the `model` oracle, which a probe omits.
