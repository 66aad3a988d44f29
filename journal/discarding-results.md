# Discarding one machine's results

## Problem

One wrong result made its seed `nondeterminism` in every campaign with the same input, including later ones. The store forgot a
result's machine once a second result agreed, so no output could name the cause, and only deleting all those campaigns helped.

## Decisions

**What is stored.** Each result gains its machine's ID and the index of the distinct result that it gave: 9 bytes. The index keeps a
mismatch between two other machines intact. Names are stored once for each machine. Evidence that was copied from another campaign
has its own list of machines, because that campaign may be deleted before the discard.

**Where machines appear.** A field in `verdicts.jsonl` was rejected: that file is equal for a disturbed and an undisturbed run, and
tests compare it. `machines.jsonl` has ranges of seeds instead.

**Which campaigns.** A permanent ban of the name would need a second command for a repaired machine. Remembering the discarded execution IDs
would stop resends, but not a result that is still in flight. So a discard applies to the campaigns that exist when it starts, and those accept
nothing more from the machine. That also lets the scan run in short log entries without a race.

**Finding the results.** An index by machine would add a write to every batch for a rare operation. The discard scans all blocks instead, 256
in each log entry. The blocks that campaigns have for the same seeds are adjacent and change together, since a nondeterministic seed's results were
no longer compared between campaigns. The scan has not been timed on a large store.

**Failed attempts.** Removing only the machine's own attempts looked right, but an attempt's ID derives from the number of earlier ones. A remaining
second attempt would be taken for a resend of the next, and the seed would never end. All of a seed's attempts go if one was the machine's.

**Two other machines.** If the verdict function required two machines, a farm with one healthy machine would never finish. The store requires two new
results, and the scheduler waits without a timeout for a second machine if one has the build.

**The operator.** Authority commands connected with a worker's role, which must not allow this. The operator now has a role whose certificate is issued in
memory for one command.

## Checks

The farm simulation adds a worker that gives a wrong result, attempt or shrink for half of its tasks, and discards it while store faults continue.
Afterwards the usual checks apply as if it had never existed. 60 seeds pass, and the checks fail when the discard is skipped.

With `--max-shrink-count`, a discarded failure returns its shrink task to the campaign, but a failure that was refused one earlier does not get it.
