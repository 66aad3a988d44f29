# Triage on the farm

This entry has the protocol and the store's side.

## Problem

The gate ran in the client, which sent each plan to the workers through a task queue. On 1,000 workers, a night of 50,000 seeds with 16,864
failures had its verdicts after 30 s. At 173 s the gate had judged 27% of them, the client used 7.5 cores and 17 GiB, and the fleet was 13% busy.
A CI job could not exit after submitting. The client saved its conclusions on the farm only as a cache, without their machines, so a discard
invalidated all conclusions of a team.

## Design

A gate is a part of its campaign's row: a small specification, a state and counts. Its inputs, its file checks and one row for each shrunk failure are under the campaign's
key prefix, so deletion, snapshots and backups needed no new code.

- **Tasks are derived, never stored by a client.** A seed has a judgement row exactly if it is a shrunk failure and the gate has file checks. One function compares
  the row with that rule. A changed seed calls it at once, and a changed gate calls it from a scan of 512 seeds for each command.
- **A token makes stale records harmless.** It is a digest of what the judgement read: the file checks, the trace hash and the shrunk failure. Without it, a
  healthy worker's judgement of a discarded machine's shrink would be saved as that of the new shrink.
- **Samples need no campaign-wide phase.** Each sample key has an ordered index of its seeds. A seed that enters or leaves the lowest *n* changes exactly one other
  seed. A displaced seed keeps its thorough result, which is not exported.
- **Three indexes bound the work.** A new leader reads only the pending judgements. A discard reads only its machine's judgements. A sample reads *n* keys.
- **A repeated file check stops nothing.** Judgements continue with the old checks, and the gate lists none of them. The result is usually equal, and then no seed is judged again.
- **Only the submitted gate holds its campaign open.** A later gate on last week's campaign must not change that campaign's state or time, and its cancellation must
  not turn a complete campaign into a canceled one.

## Options

None of the rejected options was built, so they have reasons and no numbers.

| Option | Verdict |
| --- | --- |
| A gate as a campaign of its own in the scheduler, like a task queue | Rejected. Builds, cancellation and waiting reasons would come free. But triage must take a share of its *campaign's* slots while seeds run, and count in its remaining time and timeline. The gate's index is in the task's kind instead. |
| One current gate for each campaign | Rejected. A gate whose baseline no worker can run would block the corrected one, or each switch would revoke all leases. |
| The gate in the campaign's specification | Rejected. A CI job that is repeated with a newer baseline would get "another specification" for its idempotency key. `run` now adds a second gate with its own request. |
| The inputs as a blob, sent through the chunk tree | Postponed. It needs reference counts and a third upload, for a value that is a few shrunk plans. Every worker now reads it from the leader, so inputs near the limit of 6 MiB would cost 6 GB on 1,000 workers. |
| Samples after the last first judgement | Rejected. It is simpler, but puts the longest tasks at the end of the night, and shows no regression before then. |
| Samples by a hash of the seed | Rejected. It needs no state, but a problem with three seeds would get none, and one with 16,000 hundreds. |
| Refusing a record beyond a limit | Rejected. A worker resends a refused batch forever. The seed is unjudged instead. |

## Measurement

One test process with three store nodes, mutual TLS and fsync, built with opt-level 1, on a machine with a load average of about 60 on 32 cores. A complete campaign has 25,000 shrunk
failures and gets a later gate. 200 concurrent senders then report one conclusion of 300 bytes in each exchange, with two of six sample keys. No lease is granted, so the scheduler's cost is not included.

| `sample_count` | Scan of 25,000 seeds | 25,000 conclusions | CPU of the three nodes and the senders | Export |
| --- | --- | --- | --- | --- |
| 32, three runs | 1.5 to 1.8 s | 5.1 to 6.3 s | 17 to 19 s | 0.2 to 0.3 s |
| 256, the limit, one run | 1.4 s | 8.2 s | 29 s | 0.2 s |

That is at least 3,900 conclusions a second with 32 samples, and the night above needs 570. The gate uses 8.

The price of eager samples is not measured. If the *N* first judgements of a key arrive in a random order, about *n* (1 + ln(*N* / *n*)) seeds enter its lowest *n*: 38 instead of 8 for
330 seeds, and 69 for 17,000 (calculated). In ascending order there are *n*. A displaced task is revoked, so only those that have started cost anything. Holding a thorough judgement until no lower
seed is pending would avoid all of them, but one long shrink of a low seed would then delay every sample.

## The failures of `--max-shrink-count`

They were the first ones to *arrive*, so the shrunk plans and the gate's exit status depended on the fleet.

| Option | Verdict |
| --- | --- |
| Choose all after the last verdict | Rejected. A long or interrupted campaign would have no shrunk plan. |
| Shrink eagerly, and let a lower seed displace a higher one | Rejected. The option limits cost, and this would exceed it and delete saved plans. |
| Apply the old rule in the order of the seeds, behind the first pending one | Chosen. Seeds start in ascending order, so the delay is about the longest running seed. |

A discard makes seeds pending again behind that cursor. A failure therefore keeps its task during its rerun; without that, the property test finds a later seed that takes it. If a verdict
really changes, its task goes to the lowest failure without one, which need not be the choice of a campaign that never had the wrong verdict. An exact answer would have to delete shrunk plans.

## Wrong guesses

- The first record of a judgement had only a conclusion, and every error was to be a failed attempt. A deterministic error would then have run alone on up to 32 machines, because the scheduler
  looks for a healthy one. A record can now say that the seed is unjudged.
- Events about a canceled campaign's seeds were harmless, because the scheduler did not know it. With a later gate it does, and would have run seeds whose records the store ignores, forever.
- A file check and the judgements seemed never to be pending together, so they were to share a table in the scheduler. After a discard they are.
