# Summaries, and problems across nights

A team could not see since when a problem occurs, and its CI carried the baseline in a cache. A history must answer within a second on a farm
with 225 million verdicts, and must outlast them. So it needs a small record of each campaign, with problems that have the same identity each night.

## Who computes the summary

| Option | Result |
| --- | --- |
| The client, at its export | It has the best problems, because it executes neighbors. But a detached campaign may never be exported, and a discard revises a campaign when no client runs. |
| The state machine | Clustering is neither bounded nor fixed between versions, and all nodes must apply an entry alike. |
| A worker's task | It could execute plans. It needs a new kind of lease, the right to read all failures of a campaign, and a worker for every campaign of an upgraded store. Not built. |
| The store keeps groups, and `history` clusters them | An example for each of up to 1,000 groups a night, and IDs that depend on the selected nights. Not built. |
| **The leader, in the background** | It reads pages as an export does, and proposes one entry with a digest of what it has read. The entry is void if the campaign has changed. |

The leader summarized 1,248 shrunk failures of three bugs in 0.46 s (one run, a debug build, a loaded machine). Its memory is bounded by 4,096 groups with 64 MiB of examples.
The conclusions are read twice, because a sample decides the status of other seeds and they need not fit into memory.

Two first attempts were wrong:

- The store depended on all of `syncsim-problems`, and so on the executor. That added 940 lines to the fuzz targets' lock file, with wasmtime. The feature `execution` leaves 80.
- One queue in the order of IDs let an upgrade's backlog, or one campaign with millions of failures, delay every team's `accept`. Each team now has a queue, the newest first, and three teams run at once.

## The identity of a problem

A report's ID is a hash of the symptom of a problem's example and of the steps that three quarters of its failures need. Both vary with the sample.
Six reference bugs ran alone for five nights of 30 new `quick` seeds each, in one team and without a gate, which gives the clustering the least help:

| | The ID of each night's own clustering | A registry of signatures |
| --- | --- | --- |
| IDs, counted for each bug | 30 | 14 |
| Bugs with one ID in all five nights | 3 of 6 | 6 of 6 |
| IDs that two bugs share | 1, in three nights of one bug and two of the other | 1, with 9 of the 377 failures |

The registry maps a signature to a problem once, and never changes that. Matching whole clusters each night would adapt better. But if one night merges two problems, the
other one is absent, and looks fixed. A permanent wrong merge only keeps a problem open, which is the safe error.

A rare bug has another signature each night, and so no registered one in its cluster. The registry therefore keeps one plan for each symptom of a problem, which is clustered too.
A regression is compared with none of those, because the gate has shown that the baseline lacks it.

## When a problem is fixed

Absence is no evidence: a problem of 1 seed in 50,000 is absent from a third of the nights. Executing each example on each later build would be exact, but needs workers for a read.
The gate already does that for known failures, so the summary keeps those results, which can refute a fix. To confirm one, we use the exact test that k failures all fall into the n earlier seeds, at 0.001.

| Simpler rule | Counterexample, which is now a test |
| --- | --- |
| The rate of all its campaigns | A frequent bug is fixed, and a rare one with its signature stays. |
| The rate of its last campaign | One of many campaigns of 20 seeds hits a rare bug, whose rate then seems to be 5%. |
| Count all later seeds | The fixed seeds of a job for each commit count again each time. A seed that fails otherwise masks the problem. |
| A pass of its file | A change of timing moves a bug beyond its file in [2 of 228 replays](bug-committed-file-passes-on-rebuild.md). The file may also not be the whole problem. |
| The absence of its ID | Its campaign did not shrink, or only partly. The next build's minimal plans had other signatures and got another ID, so a bug that still failed was `fixed`. |
| Only an occurrence marks a build | The gate found that the file still fails, and a second campaign of that build had no gate and passed. |

An independent test found the last two. A summary now has each problem's symptoms, and any later failure with one of them invalidates the evidence before it. The cost is that two bugs
with one symptom are confirmed only together. All engine errors count as one symptom, because renaming a function changes their kind.
Failures of other symptoms can mask exactly the problem's seeds, so passes count only if the gate has run extra plans for those failures.

A passing file first meant `fixed`, and now only `unconfirmed` with that evidence. We considered counting it as a factor of 1 in 100, so that seeds would need only 0.1. But that rate is of frequent reference bugs,
and a rare bug, the only kind that needs the factor, depends more on timing. The cost is that a problem with one failure, or with only masked ones, stays `unconfirmed`.

Engine options are no part of a workload. An option is a usual way to fix a bug, and the store does not know a build's options. Labels must separate such campaigns.

## Accepting

`accept` writes the summary's examples, not those of an export. An export of a red night takes minutes and needs workers, and an expired night has none. A rough cluster is safe here:
a file covers symptoms, each seed still needs the baseline's evidence, and a file that passes covers nothing.

The files are written before the baseline changes. After the other order, an interruption would leave a baseline with a bug that no file covers.
The accepted campaign cannot be deleted, so the baseline needs no reference of its own to the build.

The last complete gate alone let a regression through: an export that repeats an earlier gate, or that judges on the client, leaves no result on the farm. Any gate with a regression
or without a result now requires `--force`. A gate that exceeds the farm's size limit first left no trace there, so its client now marks the campaign before it judges.
A canceled placeholder gate would have needed no new request, but every reader of a gate expects its inputs.

An independent test found that a repeated submission added its gate, although `campaign submit` then refused it. That gate changed the summary's exit status from 1 to 0. The store now ignores it.

An acceptance first outlasted a discard, so the failures that a faulty machine had hidden counted as old ones. It now has its campaign's revision, and `--baseline @accepted` refuses any other.
Deleting the acceptance would let the campaign expire, and lose the reason for the error. Accepting an unchanged result automatically would save a command after most discards,
but equal counts do not show equal failures. A campaign that was submitted before the revision keeps that baseline; an old failure without a file still needs review there.

`--baseline @accepted` without an acceptance is an error. Running without a baseline would be safe, but would hide a wrong team in the client's configuration.

## Bisection

Git takes the exit status 2 of a commit that does not build for a bad commit, and blamed such a one. An option would leave the obvious command wrong, and 125 for every failed
build would break scripts that expect 2. Git sets no variable for the command, so `replay --engine` looks for `BISECT_START`. It also skips a commit with another failure or a harness error.
