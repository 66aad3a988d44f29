# Testing the oracles by mutation

## Problem

Every defective engine in the tests was written by someone who knew the oracles. Mutants are defects that nobody chose. Each
one that passes is either harmless or a missing check, and each harmless one that fails is a false alarm.

## Generating mutants

| Option | Result |
| --- | --- |
| `cargo mutants` and `stryker run` as they are | They run a project's tests, and cannot stop at a first seed or compare with the unmodified engine. Only their lists are used. |
| Only their operators | They never delete one statement, so no mutant lacked a sync, a timer or an acknowledgement. Statement deletions and constant conditions were added with `syn` and Babel. The weak aim below is such a mutant. |
| cargo-mutants' return values as they are | It does not know the alias `EngineResult` and guesses constructors, none of which compiles. Mapping one to `Ok` cut the reference engine from 879 mutants to 686. |
| Keys of file, line and column | Any edit above a survivor would invalidate it. A key is the function and the text of the line. |
| The lowest hashes of the keys as CI's sample | They need no list, but new code brings untested mutants into the sample, and a survivor among them fails CI after all its seeds. The sample is now a committed list, which changes only with the line of a listed mutant. |

Each thread builds in its own copy of the project. The builds were incremental until rustc 1.95 crashed in LLVM on the unmodified
Rust template, in two of two builds; the same source builds without that setting. At first a thread also ran all `quick` seeds of its mutant; a
surviving TypeScript mutant then took over 11 minutes while seven cores idled. Now all threads share the seeds after the 20th.

## What it found

**The engine's assertions hid the oracles.** In the first run, the reference engine's three `assert_always` calls caught 39
mutants, among them two deleted syncs. A user's engine has no such assertions, so they are now disabled. The oracles then caught the
deleted syncs, and the mutants that began to survive only send requests that are dropped or repeated.

**A false alarm.** Seven mutants that merely compact on every write failed `late_acknowledgement`; one that was measured did so in 4
of 60 `release` seeds. It syncs twice for each edit, so a burst on a disk with slow syncs waits longer than any fixed number of
syncs. A larger factor would only move the limit. The timeouts now leave out the time in which the device has a sync running
(`stall_log.rs`).

**A weak aim.** A rename without a sync before it, the best-known storage bug, was caught only by luck: of ten ranges of 1,000
`quick` seeds, three missed it, and one of those needed 272 `release` seeds. A tearing power loss kept the rename only if a
random prefix of all unsynced changes reached it. Failures of 6,000 `quick` seeds:

| Change | Failures |
| --- | --- |
| None | 13 |
| Half of the tearing power losses keep every directory change | 28 |
| A crash after a deletion or rename tears, if the seed has torn writes | 19 |
| Both (chosen) | 43 |

Neither produces a disk state that was impossible before. Five other late catches were run on the same ten ranges, and all were
caught in each. The rarest is the deletion of an unknown note, which `quick` missed in three.

**The TypeScript template timed out.** Unmodified, it ended `release` seed 2 with `handler_timeout`, because it parsed its log
once for each row of a read. It now caches the rows. It still rewrites its log for each edit: of 32 `release` seeds, at least three
ran for over 5 minutes. Running only the seeds with at most 8 clients was tried: that took about 10 minutes on 8 cores for each
survivor, and the unmodified template exceeded 3 GiB on seeds 17, 97 and 98. So its mutants run only `quick`.

## Wrong guesses

- The deleted sync after the rename looked like lost data. It is not: any later sync commits the rename, and until then the old
  file is intact. A file system that orders nothing would make it a defect, but the simulated one follows ext4.
- The missing heartbeat timeout looked like a client that hangs on a dead connection. The transport reports it after a send.

## Gaps

The gaps are resource leaks that never show in a read: a connection that is not closed, a timer that is not canceled, and closed
connections that a backend keeps. They grow with the number of faults and stop in quiescence. A check would need repeated faults on
an idle system and a measure of memory, and would have to pass engines that collect such things lazily.

One more is a TypeScript client that appends the whole log to its copy at each poll. Before the template cached its rows, that ended
as a `handler_timeout`. A check could fail storage that grows in quiescence, but must pass a log of heartbeats that is compacted later.
The template now drops the edits that it knows (typescript-execution-cost.md), so that mutant is equivalent, but the check is still missing.

These checks came later; see [leaks-and-late-activity.md](leaks-and-late-activity.md).

## One build for all mutants

The reference engine had grown to 1,224 mutants, and the score covered 686. Nearly all of a run was compilation. The times below
are from a machine with a load of three to five times its cores, on which the run got between half a core and four.

| Option | Result |
| --- | --- |
| A build for each mutant, incremental again | 53 results in about 13 minutes, and 8 GB for the copies of eight threads |
| One build, with a `match` arm for each mutant of a function | rustc had taken 15 CPU minutes and 27 GB when it was stopped: `inline(always)` copied all arms of a callee into each arm of its caller. |
| The same with `inline(never)` there (chosen) | 35 CPU minutes for all builds and the first 20 seeds of every mutant. The 53 have the same status, seed and oracle as before. |

`cargo check` finds the arms that do not compile, 119 of them. Each is then built alone, because it may only conflict with another arm, as in a
function that returns `impl Iterator`. Starting a mutant on every thread also cost more than its seeds, so threads now share only the last
mutants. The 426 that had no result after 20 seeds then took 17 CPU minutes for 1,000 `quick` and 10 `release` seeds; that change was not measured singly.

The first full run ended with an error at a mutant of the contract's services, and lost the state of all mutants that had passed so far. The contract's
functions are now excluded, as are two files that only injected bugs use. That leaves 1,194.

### Results

304 survived those seeds. 37 were selected by reading, mostly because they looked like defects, and ran 300 `release` seeds, which caught 9. The 42 caught mutants
that were run again on the release commit, among them all that had needed 100 or more seeds, were caught at the same seeds. All labels are model-labelled, and no
failing plan was constructed for a gap.

- Three mutants that were listed as equivalent are now caught. Two keep a request's retry timer after its connection has ended.
- Over 50 new survivors are in the poll of a head, which is only a hint. 14 of them leak streams. The leak checks repeat idle time and faults,
  but not edits, so a resource that leaks for each edit passes. A round of edits after the other oracles would show it.
- Seven show a weak aim. The chain `handover` closes a tab after an offline edit, and the reference engine reads the shared outbox at each
  reconnect. A variant that stays online and loses the push would need the notification. Neither it nor the round of edits is built.
- Texts of more than 32 blocks and notes with more than 32 tags looked out of reach after 10 `release` seeds. Seed 12 has both.

## Optional faults

The reference engine declares `subscription`, `bandwidth_limit` and `device_clone` only on request, so no seed reached its code for them, and `client/query_filter.rs` was excluded. Declaring them in
every stage would give each seed another plan, and the results could no longer be compared with earlier ones. So the survivors of `quick` run its seeds again with those options.

| At 9b9aba30 | Mutants |
| --- | --- |
| Survive 1,000 `quick` and 10 `release` seeds, and were not listed | 62 |
| In functions that only injected bugs call, which are now excluded | 17 |
| In the code for slow links, or an assignment for an injected bug | 21: the new stage catches 10 |
| In older code | 24: the new stage catches 3, and 300 `release` seeds 6 more |
| Of `client/query_filter.rs` | 20: the new stage catches 15, and the others change only an injected bug or a fast path |

The new stage also caught four mutants that were listed as equivalent. Three stop or time out every heartbeat, which only a slow link turns into a defect. The fourth divides by zero, so its label was wrong.

The 15 older survivors looked like a loss of power. But the tool of 2cd748d4 gives these 24 the same results without the new stage: the same 15 survive, and `release` catches the other 9.
The list was older than the [bound on repeated pushes](bug-oracles-reference-busy-poll.md). 11 of them are in that code, and it probably also ends the loop that had exposed the other 4.

The 14 leaks of a poll's stream still survive, although the rounds of edits now exist. A process polls only after a fault point has fired in it; that this is the cause was read, not traced.

The table combines three runs, so a mutant that 10 `release` seeds catch did not run the new stage. The first took 49 CPU minutes, with its builds.
