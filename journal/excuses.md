# Excuses that end

## Problem

Engines passed although they lost or hid edits after a restore, a new grant, a re-creation, a rejected deletion, a storage error or a
frozen tab. Each of these events switched a check off for the rest of the execution, inside a function that joined eight conditions into one
`bool`, so no output showed how much went unjudged. Three correct behaviors failed, because the final state had rules of its own.

## Design

`oracle/classification.rs` turns the observed stops, disk replacements, revocations and restores into one `Excuse` for an edit, which
the final state, the reads and the acknowledgements all use. A `ReplicaExcuse` covers what a reader may have discarded. Results count both by reason.

| Question | Options | Choice |
| --- | --- | --- |
| When can a client no longer discard its replica? | Two exchanges `max_convergence_time` apart are sound, but most `quick` plans are too short. One exchange is unsound. | Keep two exchanges, and add rules that need no proof of recovery: only an input causes a discard, and a pending edit belongs on top of any item that is shown. |
| Who has learned of a revocation? | The client, as of its last tab; or each process | Each process for the outbox. The client for the cache, which a late tab may clear. |
| How long does a frozen tab delay the others? | Never fails a wait for its lock. The whole freeze hides a missing timeout. | The whole freeze with a lock, otherwise `persistence_delay`. Never for showing an edit that was acknowledged meanwhile. |
| What does a storage error excuse? | The process's whole cache; or what it had by then | What it had by then |
| May a reset reject its whole outbox unseen? | That is simple, but reports a loss of edits that the backup has. | No. `client_reset` had to learn from its backend which edits are stored. |

The losing options were rejected by reasoning, not built.

## Figures

`PRINT_FAILURE_RATES=1 cargo test -p syncsim-verdict-tests -- hidden_edits outbox:: --nocapture`. The old oracles were not run on these engines.

| Defect | Failing `quick` seeds |
| --- | --- |
| A title is hidden after a restore | 22 of 2,000 |
| After a new grant | 3 of 2,000 |
| After a re-creation | 27 of 2,000 |
| While a tab is frozen | 22 of 2,000 |
| A rejected deletion stays hidden | 76 of 2,000 |
| A reset discards edits silently | 186 of 1,000 |
| A stale revocation purges the outbox | 4 of 1,000 |
| The cache is not saved after a storage error | 0 of 1,000 |

The last needs an error, a peer's edit, a read, two minutes and an offline restart, in that order. Only an explicit plan has shown it.

## A mistake

The limit on a freeze first applied to the frozen tab's own timeouts too. Each correct design passed 200 seeds, but three failed within
1,000: a tab froze between an edit and the completion of its sync. Timeouts are now measured for each process.

## What remains

The `view` oracle still orders writes by its own relation, in `oracle/view/conflict.rs`, beside the model's.
