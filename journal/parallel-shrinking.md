# Parallel and resumable shrinking

## Problem

One shrink of a real stack took 2 to 20 minutes on one core while 31 were idle, and a timeout or a preemption discarded it. A log of
every candidate of two RxDB failures showed 37 and 118 candidates of 0.5 to 2 s each. The smallest plans cost hardly less than
the largest, because an execution's start dominates. So the time is the number of candidates times a fixed cost.

## Options

| Design | Why not, or result |
| --- | --- |
| Passes that propose a batch of candidates at once | Not built. All 25 passes would change, and a batch after an acceptance is wasted or changes the result. |
| Passes as coroutines that can be cloned | Rust cannot clone a suspended function. |
| **Repeat the search with assumed results** | Chosen. The passes stay sequential code. |

The search is a function of its candidates' results. Running it again with the recorded results, and then with assumed ones, yields the
candidates of any branch. Known attempts are replayed without building their plans, so a prediction costs little beside a real stack's
candidate. It does cost more than a linked engine's candidate of 0.2 to 0.5 ms, hence the threshold of 10 ms.

The same list of results is the saved state, so resuming needed no serialization of any pass.

Branches are ordered by probability, with the acceptance rate of the latest 12 candidates. A candidate's event limit depends on the
events of the best plan, which a prediction does not know. Rounding the limit up to a power of two hid that, but let a candidate run
twice as long as documented, and a test caught it. It is now rounded to three binary digits.

One RxDB failure of `quick`, with a debug build of the command on a loaded machine: 30.2 s with one job and 12.1 s with 12, and equal output.

## Where the state goes

Through Raft, every search would add a write each 2 s for data that can be recomputed. So the leader keeps it in memory, as it does the
tasks of a queue. That alone loses the state of a local campaign that times out, since the leader ends too. The worker therefore also writes
a file, without a sync; a checksum rejects a torn one. Whichever state has more results wins.

## Ending candidates early

A candidate ends after the last stage in which the failing oracle judges. An invalid read fails `model` in any stage, so the first idea was to
check the stage on the original plan. That is one more full execution for every failure, so `model` runs all stages instead.

## The first failures were shrunk differently

An independent check compared campaigns with different `--jobs`, and 5 of 758 shrunk plans differed. The first three failures of each kind
got the costly passes, and "first" meant the order of arrival. Choosing them by seed would delay them until all lower seeds have a verdict, or
shrink them twice. So a campaign now runs the same search for every failure. The first ones only keep their priority.

## Fewer candidates, and warm runners

A log of candidates by pass showed that half of those of `snapshot_omits_gap` removed chunks of edits, and that each such pass began again with halves.
These are means over 73 `quick` failures. Each row adds to the second, unless it says otherwise.

| Change | Candidates | Events | Steps |
| --- | --- | --- | --- |
| Before | 217 | 109,000 | 6.2 |
| A removal starts with the chunks at which the last one ended; a gap tries the longest round duration second | 187 | 99,000 | 6.1 |
| The volume stage after eighths | 179 | 91,000 | 6.3 |
| The volume stage after quarters | 181 | 95,000 | 6.5 |
| That, and merging edits before amplifying (chosen) | 152 | 80,000 | 6.1 |
| That, and large edits before restarts | 149 | 77,000 | 6.2 |

Six other bugs lost 2 to 13% of their candidates, with equal sizes. The whole campaign went from 8.4 to 6.6 times its verdicts, in alternating runs: from 28.4 s (25.7-29.3) to 21.7 s
(20.8-22.2). That includes counting features once in the analysis, whose lookups had taken 2 s on one core. The analysis still takes 3 s, mostly in breakpoints. Five times would
need about 100 candidates, of which 42 are acceptances today.

A mispredicted candidate was aborted after 100 ms, which restarts a JavaScript engine's warm runner. It is now 5 s; that change was not measured by itself.
RxDB's shrinks take 12 to 14 s whether they have 32 or 93 executions, so the start and warm-up of runners probably dominate. Sharing one warm process among them was not tried.

Twice the verdicts' time allows 14 core-seconds for each of TinyBase's 67 failures in 400 seeds. Shrink and gate took about 26. A fifth of its candidates try a single fault at each message, which halves
many plans and therefore stays.
