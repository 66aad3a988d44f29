# Several kinds of client in one campaign

## Problem

A campaign had one client, but products have phones beside browsers. A trial as a new user found one route: name the second client as
`--previous-engine`. It failed 6 of 16 `quick` seeds of correct clients, because an upgrade turned one client into the other. With upgrades switched
off it passed, but had only the faults that both contracts declare, so the browser lost its tabs and evictions. It also could not limit a costly kind:
200 JVMs needed over 7 GiB.

The contract was read in about 150 places of the core, and as one value by the generator and the shrinker.

## Decisions

**The build's contract is the weakest one, and each kind has its own beside it.** Code that does not know kinds, such as most shrink passes, then stays
sound: it adds no fault that some client lacks. With the union as the default, each overlooked place would be a false alarm; now it is a missed check.
Edit kinds are the exception, because the model must know all. `NodeContracts` computes the weakest contract of the kinds *in the plan*, so a kind that
is absent weakens nothing.

`ClientKind` lists the keys that may differ, and does not hold a `Contract`, because the runner protocol's layouts allow no recursive type.

**The kind is in the plan's topology, by name.** An index would change its meaning when a manifest gains a kind, and committed failure files outlive
that. Deriving it from the seed and the client's ID would keep the shrinker from changing it. JSON omits an absent kind, so other plans keep their text.

**A fault is aimed at a kind that declares it, not filtered.** A filter gives one browser among 200 clients 1 in 200 of the evictions (calculated). The
generator draws a target up to 8 times, which keeps its aim at edits and returns, and then draws the client first. That browser gets 5 of 5. A filter
remains in `add_step` for the chains, whose later steps hit peers.

**Random loss stays one step for all links, and the network exempts the links of other kinds.** One step for each client would add 400 steps and rules
for each condition at 200 clients, which every message searches linearly. It would also hit a peer of another kind.

**One seed in four omits kinds.** A crash of the backend reaches every client, so it needs all of them to declare it. Without such seeds, one kind
without `backend_crash` would take it from all. That share is a judgement, not a measurement. The pauses between sessions are in this group too: a
client that is not suspended would send heartbeats for months.

**Keys about shared data must be equal.** Two conflict policies have no common right outcome. Schemas that differ by fields could work as versions do,
but a version is upgraded before it must converge, and a kind never is.

**A shrunk plan names a kind only if that matters.** Merging kinds alone would leave every bug of the backend with "needs: web client". So a plan with one
kind is tried with each other one, at one execution for each, and names none if all fail.

**A `custom` model runs the checks of every kind on all edits.** Giving a check only the edits of its own kind would break `checkState`, which compares
the shared state with all of them, and would leave a kind without checks unjudged. Kinds that a plan lacks check it too, because the state is the same.
A Rust kind whose own model is named `custom` is refused: its checks are linked into another runner.

**JSON omits an empty `client_kinds` of a contract.** The previous release rejected a `summary.json` that had the key. `Contract` implements `Serialize`
by hand for that, because `skip_serializing_if` would change the postcard encoding too. That release still rejects a failure file whose scenario has a newer
key, such as `background_count`.

## Wrong guesses

- I took the model from the first kind, since all kinds must name the same one. But a `custom` model's checks belong to its project, so those of later
  kinds never ran. An independent test found it: a kind that acknowledged before its sync failed 5 of 16 seeds when listed first, and none when listed
  second. `custom_model_runs_the_checks_of_every_kind` covers it.
- I expected a backend without `fsync` to shrink to a plan without a kind. It kept the Python client, which stores nothing: that one shows the loss as
  `restarted_client_differs` after one edit, while the others restart from their own disks. A named kind is thus evidence, not blame, and the manual says so.
- The timer meter compared a client's timers with those of its peers by name. All guests of the process host have the same few names, so a quiet
  Go client would have convicted a polling JVM. The kind is now part of a timer's class. This came from reading, not from a failure.
- The `view` oracle kept only the first invalid read, and learned "shows edits optimistically" once for all clients. Either would let one kind hide or
  cause a failure of another. They are now by client and by kind.
- The first campaign on `tests/conformance/mixed-clients` failed 1 of 60 seeds, and shrank to the browser with two tabs. That was a real bug of the test
  client, whose outbox was ordered by edit ID across tabs.

## Measurements

A build without kinds pays one predictable branch where a contract is read. The reference engine keeps the trace hashes of 10,000 `quick` and 400 `release`
seeds. Its instructions for generating and executing plans in one process, counted by Cachegrind on release builds:

| Seeds | Before | After | Change |
| --- | --- | --- | --- |
| 300 of `quick` | 4,149.6 million | 4,164.8 million | +0.37% |
| 6 of `release` | 2,610.4 million | 2,619.5 million | +0.35% |

I first timed campaigns on a quiet machine of 32 cores, alternately, four times each. That could not resolve 3%: 400 `release` seeds took 85 to 94 CPU seconds
before and 82 to 100 after, with medians of 89 and 95.

| Run | Result |
| --- | --- |
| Two kinds on the JavaScript host and two on the process host, 60 `quick` seeds | All pass |
| The same with 200 clients, of which the manifest allows 50 Python processes, 2 `wide` seeds | Both pass, in 20 CPU seconds an execution |
| Eight correct designs on the log protocol as kinds, and three on the record protocol, 2,000 `quick` seeds each | No false alarm |
| Three kinds of the reference engine, one built by the previous release, with upgrades, 400 `quick` seeds | All pass |
| The same without upgrades and with `ack_before_sync` in one kind, 150 seeds | 15 fail, in 3 problems, each of which names that kind |

## Not done

- The `model` oracle asks only whether any kind of the plan has `partial_cache`.
- Probes that restart, wipe or suspend all clients at once run only if all kinds of the plan allow that.
- Edits and checks are counted for all kinds together, so an edit kind that only one of its declaring kinds has made is not listed as untested.
- The shrinker weakens and adds only faults that all kinds of the build declare.
