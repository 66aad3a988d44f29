# Subscriptions: judging a client against its own subset

**Problem.** Every oracle expected each member to show the whole notebook. A correct engine that replicates by query failed 439 of 1,000 seeds, and one
whose catch-up omits a removal failed 444: no signal at all. `partial_cache` did not help, because it ends at settlement.

The rules are in [the manual](../docs/reference/subscriptions.md). This entry has the choices behind them. The rejected options were argued, not built, unless they have a figure.

## What a query is

| Option | Why it lost, or won |
| --- | --- |
| A set of item IDs | No edit moves an item into or out of it, and that is where the public bugs are. |
| A range of the existing values (`title-3` to `title-7`) | A value is its edit's ID, so all writes of one period fall into the same range. The shrinker's renumbering would change every match. It also depends on a database's collation. |
| The last digit of a value | The same problem with renumbering, and no real engine can index it. |
| A new field for the query | Every engine's item type, storage and adapter would change. |
| **A prefix of an existing register, which the edit's selector chooses** | One `startsWith` in every language. The value still names its edit, so the model and the search of `isolation` work unchanged. Edge-case values test the comparison: a case-insensitive backend fails 9 of 1,000 seeds. |

The prefixes appear only in a plan with a `subscribe` step, so every other plan keeps its values and its trace hash.

## Who sees the rest

The final state of the members without a query is the one that the model judges. So each notebook needs such a member.

- The generator could exempt one member, but the shrinker removes clients, and revocations remove members. Every subsequence of a plan must stay a plan.
- An extra client that only the oracle starts was removed in plan version 2, because a backend may wait for it.
- **At the barrier, the first member subscribes to everything if nobody else does.** It costs no stage, and tests one more widening. Its price is that a failure of a subset needs two clients.

## What a read may lack

The first idea was the excuse of a revocation: after a change of the query, the client may discard its replica, and all is excused until it has recovered. It needs no new rule, but it also
excuses a hidden pending edit and an item that returns with old content, and recovery takes two exchanges 10 minutes apart. So only *absence* is excused, as for `partial_cache`, and an item that is shown is judged in full.
An engine that shows a half-downloaded item, or an older per-query cache, therefore fails `read_regressed`. Its user does see an older value.

Absence is decided from the plan's queries and the written values, never from what a client shows:

- Every earlier query counts, because its removals may still be queued.
- A change of the query excuses all older items, not only those that leave. A client that treats a new query as a new shape discards everything (`shape_refetch`).
- Another client's overwrite counts even if both values match. The `view` oracle already lets a register be empty while an overwrite arrives, and a filter would then hide the item.

The last rule came from a metamorphic requirement: *every correct engine, with a filter on its reads, is a correct subscriber.* That turns each existing correct design into a test.

Three checks assumed that an author sees its own edits, and were found by reading, not by a campaign:

| Check | False alarm | Now |
| --- | --- | --- |
| Vacuity | A subscriber creates an item that it does not show, and another client deletes it. No read showed any edit. | The repeated edits decide, and all clients are read. |
| The rounds of edits that look for leaks | Each repeated update becomes a creation, so a timer for each item looks like a leak. | They use only authors without a query. |
| `reupload` after a restore of the backend | The author has evicted the confirmed edit. | Excused, for the items that it may have dropped. |

## Measurements

Each row is one campaign of the debug programs, with one execution of each seed. Nothing was tuned on these seeds.

| Correct engine | Seeds | Failures |
| --- | --- | --- |
| `partial_replication`, notes | 20,000 `quick` and 1,000 `release`, from 8000000 | 0 |
| `shape_refetch` | 4,000 `quick` for each model, and 500 `wide` of rows | 0 |
| The reference engine with `subscriptions=true` | 30,000 `quick` and 400 `release`, from 7000000 | 0 |
| The same with `bandwidth` and `clones` | 20,000 `quick`, 1,000 `release` and 50 `bulk`, from 9300000, on release programs | 0 |
| The 28 earlier designs with `filters_reads=true` | 2,000 `quick` each; 60 for the two that poll fast | 0 |

| Reference bug, from seed 6000000 | `quick`, of 3,000 | `release`, of 100 | Steps of 38 shrunk plans: median, maximum |
| --- | --- | --- | --- |
| `catch_up_omits_removal` | 32 | 14 | 4, 14 |
| `wider_query_skips_backfill` | 329 | 29 | 3, 4 |
| `eviction_drops_pending_edit` | 272 | 32 | 4, 10 |

One of the 114 plans has more than 12 steps. Its crash follows a compaction of the backend, which takes that many edits.

**The corrupting wrapper** applies the query after each corruption, and has a sixth corruption that only subscribers show. In the plans with a query among the seeds 40000 to 40599, for notes, rows and a schema,
2,492 of 2,754 corruptions were reported, the specification allowed 262, and no forbidden one passed.

**Cost without the fault.** The release programs before and after the change ran 20,000 `quick` and 600 `release` seeds of the reference engine, alternately and four times each, on an idle machine. Their executions took
113.4 s of CPU time (109.2 to 114.7) and 111.4 s (108.9 to 119.8). No difference shows in that noise. All 20,600 trace hashes are equal.

The reference engine only filters its reads, so its bugs imitate a backend that selects. To see what the oracles find in a real protocol, ten defects were put into `partial_replication`, one at a time (1,000 `quick` seeds each):

| Defect | Failing seeds |
| --- | --- |
| No removal for an item that stops matching | 321 |
| A change of the query is ignored while disconnected | 134 |
| The cursor is kept across a change | 121 |
| A start does not compare the query with the stored one | 84 |
| The backend compares without case | 9 |
| A response to an earlier query is applied | 4 |
| No removal for an item that stops matching and is then deleted | 3 |
| The cursor passes a removal that a pending edit has deferred | 1 |
| An older response is applied after another tab's newer one | 0 |
| A record with a pending edit is evicted | 0 |

The last three need an edit while a response is in flight, and this design pulls only every 45 s. The last one also needs the push to be lost. Aiming edits of the queried register at pulls and outages is the next step.

## The reference engine declares it only on request

With the fault, a seed of the reference engine has another plan. That would change every recorded detection rate, and the comparison of each benchmark with earlier releases. So it needs `subscriptions=true`,
or one of its three bugs.

## Wrong guesses

- The scenario keys first went into `[access]`. That section is hashed as one value, so the digest of every stored scenario changed. A new section is omitted while it has its defaults.
- The first tests of the vacuity and leak rules passed without those rules: the deletion came before its author had the note, and the polling design stops at 20 timers. Only mutations showed that.
- Two allowances of the model, for a subscriber's read of an absent item and of no parent, copy those of `partial_cache`. Without either, the checker still agrees with the executable specification on 240,000 histories. They stay, because they only accept more.
