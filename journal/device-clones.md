# Cloned devices

## Problem

A `restore` returns a disk to the device that it came from. No two running devices ever shared a stored replica ID, so an engine that ignores changes with its own ID passed 1,000 seeds,
and failed 834 once its clients were given one ID by hand.

## What a correct engine can know

A clone has another client ID, and its own random numbers. That suffices for both real remedies: an ID for each start ([replica IDs](replica-ids.md)), or an ID that is bound to something
outside the backup. So there is no event and no new field, and no host changed. The source cannot know anything.

## Decisions

- **One user's two devices.** A copy has the source's notebooks, cursors and outbox. With other access or another query, the clone would leak, or reject what the source uploads, and no engine would be to blame.
  The generator therefore gives a pair the union of its notebooks before it draws the edits, and no step of access or queries. The step checks that itself, so every subsequence of a plan stays valid.
- **An existing client becomes the clone.** An added client would exceed `client_count` and a kind's `max_count`. Pairs that already have equal notebooks are rare with many small ones.
- **Only the source owes a shared edit.** Requiring it from the clone after a wipe of the source would fail a design that discards an inherited outbox, which is correct.
- **The clone's answers to shared edits are ignored.** Recording them would oblige a source that is offline to show an edit that it may hold back until the backend confirms it, and a clone's
  own permanent error would make an edit absent that the source uploads. The price is that a clone's false acknowledgement of such an edit is not reported.
- **The source's `backend` acknowledgement counts the clone's messages,** because a broadcast can confirm an edit that the source never sent.
- **One new excuse.** A source that rejects an edit after the copy, for a storage error, a permanent error or a reset, cannot take it back from the clone. Each cause is a fault of the plan.
- **What a clone shows from its disk proves no exchange** with a restored backend.

## Measurements

The first version gave the fault to all 29 correct designs that do not poll fast, for 800 `quick` seeds each. Only `coalescing` failed, in 3 seeds: a deletion cancels an unsent creation, which the clone uploads.
That is a real loss, and the reason for which that design does not declare `restore` either.

The reference engine with `clones=true` passed 20,000 `quick` seeds, each executed twice, with 10,049 clones; and 500 of `wide` and 1,000 of `release`, each executed once, with 424 and 1,729. All began at seed 100,000.
`clone_ignores_source` failed 13 of the `quick` seeds 5,000 to 5,299. The 5 that were shrunk form one problem, whose smallest plan has 3 steps.

The same engine passed 50 `bulk` seeds from 9,100,000, each executed twice, with 2.5 million edits. With `subscriptions` and `bandwidth` as well, it passed 20,000 `quick`, 1,000 `release` and
50 `bulk` seeds from 9,300,000, each executed once. `clone_ignores_source` failed 111 of 1,500 `quick` seeds from 9,200,000, and the 10 that were shrunk have 3 or 4 steps.

## Cost for engines that declare nothing new

The reference engine's source of 2cd748d4 was built for release against the simulator of that commit and of 9b9aba30, which has every new fault, bulk steps and rich text. Cachegrind counted
the instructions that generate and execute the seeds from 9,400,000 in one process, so the runner and containment are not included.

| Billions of instructions | 2cd748d4 | 9b9aba30 | Change |
| --- | --- | --- | --- |
| 500 `quick` seeds | 6.938 | 7.062 | +1.8% |
| Of those, the generator | 0.257 | 0.286 | +11% |
| 30 `release` seeds | 18.524 | 18.527 | +0.02% |

All 530 trace hashes are equal, and so are the plans of 2,000 `quick`, 200 `wide` and 100 `release` seeds. At first 86% of the plans differed: that source declares `FaultKind::KNOWN`, and so every new
fault. For the measurement it lists the kinds of 2cd748d4.
