# A phone's life cycle as a fault

## Problem

A `suspension` comes unannounced. The code that an app runs when it leaves the foreground, returns, or is launched in the background never ran, although
it closes connections and stops timers.

## Decisions

- **Two steps.** `background` lasts until the return, and `launch_in_background` has an effect only within one. Launches as a list in the first step
  would need their own shrink pass; as steps, every subsequence is still a plan.
- **The time limit is no period of the step.** The generator stretches periods over the pauses between sessions, and would tell an app that it has months.
- **Edits and reads wait for the return.** Nobody uses an app in the background, and one may close its database there. They are held at their delivery,
  not at their step: an edit may already be queued behind a start or a blocking sync. Dropping them would fail the check that every planned edit ran.
- **The event is computed at its delivery.** A process that cannot run may miss both changes. A queued "background" would then follow a later
  "foreground", or come with time that is gone. So the input has no content, and is skipped if the process knows the state.
- **A start in the background is a start and then the event,** which needs no new field in any host's start message. Real apps can ask during their
  launch; here they learn it at the same virtual time, after the start's handler.
- **A kill needs `client_crash`,** because it is one to the oracles. No excuse was added.
- **No preset changes.** The count defaults to `suspension_count`. A new key in the presets would change their digests, so no output directory could be
  resumed or compared. The reference engine does not declare the fault, and keeps its plans.

## Measurements

Variants of the Rust template's client that disconnects when it leaves the foreground, on `quick`:

| Variant | Result |
| --- | --- |
| Correct | 1,000 seeds pass. They include starts and resumptions in the background, and it is never edited there. |
| It reconnects only if it was connected when it left | 79 of 300 seeds fail; one problem, of 3 steps |
| A process that has started in the background never connects | 48 of 300 seeds fail; one problem, of 3 steps: a kill, an edit of a peer, and a launch |

All correct designs but the two that poll fast, with the fault declared and its events ignored, pass 300 `quick` seeds on each of their models.

The reference engine, which does not declare it, keeps its trace hashes. By Cachegrind it takes 0.07% more instructions for 300 `quick` seeds, and 0.02%
fewer for 6 of `release`.

## Not done

An app cannot ask for more time, and gets no warning before its time ends. Push messages are not delivered; a launch stands for one.
