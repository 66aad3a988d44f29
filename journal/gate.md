# The gate of known failures

The presumptions below were later removed; see [the gate that fails closed](gate-fails-closed.md).

One saved failure made its whole cluster known, and clusters depend on fitted weights, a time limit and failed attempts. A new bug
exited with 0 in 3 of 59 pairs, and the known bug alone with 1 in 18 of 78. Now each seed is judged by executions on a baseline.

All figures are from `scripts/benchmark-gate` with a development build on a loaded machine. Each row has other seeds and several
changes, so no change was measured by itself.

| Version | Known bug alone exits with 0 | Pairs with a regression |
| --- | --- | --- |
| Variants with shifted counts and times; an unbounded shrink among plans that the baseline passes; files of 200 seeds | 23 of 32 | 32 of 32 |
| That shrink bounded and followed by an ordinary one; scaled gaps; a masked failure with a known variant is known; files of 500 seeds | 47 of 60 | not run |
| That shrink only if the builds share a trace; simpler faults; a longer search for fragile plans; a masked failure with just the known faults is known | 58 of 60 | 60 of 60 |

Wrong guesses:

- Shrinking among the plans that the baseline passes looked cheap. After a protocol change it selects exactly the plans that depend on
  the change: the gate took up to 87 s beside 1 s of verdicts, and reported false regressions. The price of skipping it is that a new bug
  with a known symptom can stay masked in a seed when every trace has changed.
- Removing single steps was meant to expose other bugs. It mostly exposed rare symptoms of the same one, so committing every problem's
  file did not make the same campaign succeed. Hence the exception for masked failures. A seed's own failure has none.
- Shifted counts cannot explain a crash that waits for a message which the baseline never sends. A simpler crash can.

Only the first 32 failing seeds and the multiples of 16 are judged thoroughly. The others have a budget of about five
executions.

## Masked failures after a change of the protocol

The whole plan was shrunk among the plans that the baseline passes only if the builds shared a trace. Six pairs of bugs with
`protocol_change=initial_heartbeat`, 100 seeds each, showed the price. The second bugs fail 96 seeds alone.

| A plan that only the baseline passes | Seeds with a regression |
| --- | --- |
| is shrunk again only if the builds share a trace | 91 |
| is always shrunk again, in the ordinary way | 93 |
| is always shrunk among the plans that the baseline passes (chosen) | 95 |

A seventh pair, whose known bug fails most seeds, showed 2 of its 9 with the first two rules, and was too slow for the third.
The last also gave one false regression in its first 31 campaigns of a known bug alone, whose search had run for many budgets. Such a
plan now stays known unless its search is conclusive within two. The cost stays: after a change of the protocol the gate takes up to 90
times as long as the verdicts and shrinks of a linked engine, where the known bug fails most seeds.

False regressions of a seed's own shrunk plan came from two kinds of plan, and each got a variant:

- **A crash after the next sent message.** With an added heartbeat that message is another one. The baseline has the bug only if the
  crash comes before its reply, which no count expresses. The variant takes the crash's time from a trace on the current build. Among the
  first 3,171 of 10,237 known failures, it removed all 15 false regressions.
- **Drops aimed at retries,** whose period has changed. The variant lets all faults after the last edit wait from that edit on. Making
  only the drops start together did not help.

Without a baseline, a masked failure needed the edit kinds of a known one too. A lost deletion of text was then new although the
same bug's lost insertions were committed. Now its faults and a variant with a known symptom suffice.

A returned Rust error had only its file and line, so two errors of one file were equal across builds. Taking a backtrace in
`EngineError::new` would allocate in the engine's heap. The executor looks the line up in the build's line tables instead.

What remains are rare symptoms of the known bug that no committed file covers. They are old bugs, newly found, and exit with 1 by
design: 4 of 10,237 failures had one, although the files came from 8,210 others. One masked failure of that symptom was a false regression.

With these rules, the known bug alone exited with 0 in 57 of 60 campaigns, and 59 of 60 pairs had a regression. The next section corrects both explanations below. The other pair's bugs both
need a closed connection, and the known one's assertion ends the execution, so no remainder separates them.

A variant can run into a storm of messages that lasts until the event limit. A search checks its budget only after each batch of 16, so
one such seed held a gate for several minutes. If a runner is killed five times a second, such an execution never ends, and the gate exits
with 4.

## Shared triggers, rare symptoms and killed probes

**The missed pair was not masked.** With `retry_after_close`, the surviving timer sent the stale request again, so `stale_connection_state` failed 0 of 3,000 seeds
of that engine. With the injections made independent it fails 9 of 1,000, beside 819 assertions. That is the case which the earlier explanation had in mind, and 50 seeds
would mostly miss it. Eight random variants of each thorough seed's shrunk plan found it in 3 of 19 failing seeds.

**Rare symptoms.** Files of 8,210 failures lacked a symptom that 4 of the next 10,237 had, so "commit more files" does not end.

| An uncovered symptom that the baseline has too is known if | Result |
| --- | --- |
| Always | Not built: an old bug, newly found, would never fail a night. |
| Any variant has a known symptom | Not built: shifted faults reach any frequent bug. |
| A subsequence of its steps has one | It explained 2 of those 4, and all four such seeds of three small campaigns. |
| Or the plan with an idle peer, or with a last read and edit (chosen) | 4 of 4. Of 46 old bugs with another symptom, all still exited with 1. |

A read alone did not expose a cycle of parents, which `view` notices at the next move. So the added edit copies the plan's last or first one.

**Each set of new seeds had new false regressions.** Known bugs alone exited with 0 in 57, 57, 58 and 57 of 60 campaigns for the seeds 4, 21, 22 and 26, each run after the
fixes for the previous one.

| Plan | Remedy |
| --- | --- |
| Two crashes that wait at the same time | Each step gets each later crash time of the trace. |
| A read after a message that only one build sends | Copies of the read after each later step. Shifting its count did not help. |
| A drop aimed at a reconnection | The fault starts at the previous step, with up to six more skipped messages. |
| 16 steps of exact delays, whose variants rarely fail on either build | After a change of the protocol it is judged as without a baseline. A fragile new bug with a known symptom and known step kinds is then missed. |

`compaction_deletes_snapshot` causes most of what remains: its 500 seeds have only 27 failures, and it has symptoms whose plans contain no known one.

**Status 4 under kills had two causes.** Long executions got event limits. That alone left 2 of 8, because a killed probe of a runner's self-test read as an
incompatible host, which nothing retries. The limits were first 100,000 and 500,000 events above ten times the plan's. A remainder of TinyBase then ran 437,000 events, so both
are 20,000, as in the shrinker. The other long judgements of that stack are up to 20 consecutive remainders. Those stay, since removing more steps at once would test less.

**A worse run.** Before the reference engine had more kinds of fault, and with the higher event limits, 60 of 60 pairs had a regression (seed 22) and 10,089 known failures
exited with 0 (seed 24). The run with seed 31 was worse, and the two changes were not measured apart:

- Two pairs exit with 0. `compaction_deletes_snapshot` alone fails the seeds 849501926849 and 858647947734. Beside `long_insertion_dropped` and `retry_after_close`, they fail for
  the known bug, as on the baseline, and no remainder shows the new one.
- Seed 122276925688 of `stale_connection_state` with `initial_heartbeat` is a false regression. Its masked plan has a half-open connection and a crash after the backend's next message.

For that seed we first guessed that the crash has another time on the baseline, and timed it from the baseline's trace too. Both traces have the same time, so
that was reverted. The plan also needs a race of two reconnections after the crash, and a timed crash was never combined with another change. Now 128 random variants of the
timed ones are, and the seed is known. With new seeds (41), 60 of 60 pairs had a regression, 60 of 60 known bugs alone exited with 0, and so did 11,478 known failures.

In both missed seeds the known bug's violation is the result, and the second even has the same trace with and without the new bug.

## Returning the removed steps

Sixty statuses hide how well a masked seed is tested, because most second bugs fail many seeds. The benchmark now counts the seeds with a known
failure that the second bug fails alone, and those in which the gate finds a masked regression. With `--seed 31` they were 226 and 174.

An assertion names no edit, so its seed lost every fault that resembles the trigger, including the crashes that the second bug needed. In the other missed seed the known bug
drops a long insertion, and with it the compaction that the second bug needed. Only other plans can replace such a seed.

These are 23 campaigns of 50 seeds: six frequent known bugs, each with four rare ones, which alone fail 38 of the masked seeds. Work is the mean
for a failing seed in thousands of events, with 2,000 added for each execution, and without shrinks.

| Plans after the first passing remainder | Masked regressions | Work | Of the two missed pairs |
| --- | --- | --- | --- |
| None | 36 | 105 | 0 |
| Up to 16 that return the removed steps by kind, then by halves | 54 | 172 | 1 |
| The same, each group by itself | not run | | 1 |
| The same, and the rest of the 16 with other latencies | not run | | 1 |
| The same, and those also lack one step in 16 (chosen) | 83 | 213 | 2 |
| The same, after only two removals of single steps | 70 | 174 | 2 |
| No seed is thorough; none | 32 | 65 | 0 |
| No seed is thorough; four, after only two removals of single steps | 49 | 91 | 1 |

A seed that is not thorough gets two, which was not measured by itself. The remedy is statistical: no search of similar plans finds a bug that needs one exact plan.

## Presumed failures

**The old bug that exited with 0 had been found.** A remainder failed its assertion, and was accepted because a file had its step kinds. That rule
cannot simply go: it alone explains `unacknowledged_edit` behind the divergence of `stale_connection_state`. Which oracle notices a wrong state depends on
the observer, but an `engine_error` is a location in the code. So the rule no longer applies to that oracle.

**Without a baseline,** a masked failure had to have known step kinds, although no file of the campaign can list those of a failure that it
masks. The rules for masked failures are now the same with and without a baseline. Repeating 100 seeds with their own files then exited with 0 for 14 of 16 bugs.
It is 16 of 16 since the step kinds need not include a fault, and a variant may have any known symptom. With other seeds it is 16 of 16 too, and was 7 of 16. Of the 24 campaigns with a rare second bug, 23 exit with 1 without a baseline. All did before, some
of them also by a false alarm. A remainder with its seed's own symptom is no
longer shrunk without a baseline, because the result could not differ; those shrinks were half of the work. We did not take the files' own build as an implicit
baseline: it would end with the next compilation, and would accept a second bug that is masked in every seed.

**Returned triggers reach rare symptoms of the known bug.** Known bugs alone exited with 0 in 57 of 60 campaigns: two had a new symptom, and one a regression.
For those plans, the faults of a known failure now suffice.

**Exact timing.** A plan with fewer than 150 failing variants was judged as without a baseline. The 72 searches of those campaigns that found the bug on the
baseline all did so in the first of eight rounds, so the other rounds were useless. Each now starts from the end of a random walk among the plans that
fail on the current build. In 811 failures of the six bugs that depend most on timing, later rounds found 7 of 11 remaining plans on the baseline. So a
seed's own failure now needs a failure on the baseline, and the comparison of the committed plans' traces is gone. A test of the two failure rates
was not built: the variants resemble a plan that was selected on the current build, so they are no independent samples.

The other four were masked failures. Two are accepted now that such a search needs 600 failures. The other two fail robustly on the current build and
never on the baseline; the change seems to give the known bug a new trigger. The earlier gate reported one of them too.

No rule of this kind is sound, so every seed that needs one is now counted and named, with a file.

## New seeds

The three missed campaigns now exit with 1, and with `--seed 41` all 60 known bugs alone exit with 0. The rules were fitted on those. The release
build with `--seed 57` has 59 of 60 pairs, 47 of 48 old bugs and 58 of 60 known bugs alone. It finds 188 masked regressions where the second bugs alone fail 187 seeds.

- `move_cycle` alone fails only seed 632929106181 of its 50. Beside `retry_after_close`, that seed has no passing remainder, like 15 others, so no
  steps return. We tried to start such a seed from its edits without any fault. That did not find the bug in any of the 41 seeds, and reported another error of the
  known bug as new, so it was dropped.
- Both false alarms are `missing_edit` of `echo_resurrects_note` after a re-creation, which its 500 committed seeds lack.
- The large campaign exits with 1, for one masked `read_regressed` among 11,199 failing seeds. The correct engine failed that plan too: `view` ordered an edit and
  a later read of the same instant by time. It now compares edit counts. A smaller campaign with 5,505 failing seeds had exited with 0.
- Repeating 200 seeds without a baseline exits with 0 for 15 of 16 bugs. Behind seed 23, `stale_connection_state` fails `syncing_after_settlement` after a partition of
  services, and no file has that symptom or that fault.

After the fix of that false alarm of `view`, `large` with seed 57 exited with 0.
