# The state of a React Native app at its start

## Problem

The simulator reports a launch in the background with an event that follows the start. `AppState.currentState` was therefore `active` while an app's modules loaded,
and a `change` event followed. Android starts with `background` and no event. A client that never syncs after such a start passed 30 of 30 seeds.

## Options

| Option | Verdict |
| --- | --- |
| Put the state into the start request | Not built. It changes the core and the protocol of every host. |
| Start the app at that event, or else at a timer without a delay | Built first, and wrong. The edits that wait for a restart precede the timer, and so were queued in a loading client. On 20 seeds of the template's scenario, the edits excused by a crash rose from 5 to 68. |
| Also start it before the first edit or read, in the same request | Chosen. The event precedes those too. |

Only a React Native client that declares `background` starts this way. The defective client now fails 19 of 20 seeds.

On 60 `quick` seeds of the template with a client that does not load its log, the same number fail before and after (6), and 413 and 436 of 7,539 edits are excused.
