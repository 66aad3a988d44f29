# Leaks, and activity that ends late

## Problem

The independent engines and the mutants left wrong verdicts on both sides of the idle budget: correct polls and pools failed, and
resends and leaks passed. A higher threshold only moves each, so each case needed evidence that the rate does not hold. The
rejected options were weighed by argument.

## Polls and resends

| Case | Evidence | Rejected |
| --- | --- | --- |
| A poll that is fast for hours after an edit | It has ended after a suspension of 25 hours, which costs no events. | Running for that day: 170,000 polls for each client, in every candidate of a real livelock's shrinking. |
| A resend that gives up | Its payloads contain the first bytes of a value that an edit wrote, and those of a client that has only downloaded do not. | Comparing payload sizes, or a payload with the one sent at the edit: an edit may trigger a poll too. |
| A request/response poll that needs data | It continues with the other clients suspended, their inboxes stay empty, and the backend does not write. | Counting forwarded messages in every delivery. The inboxes need no code in the event loop. |
| A timer for each item, without wipes | No other client of the same notebooks is quiet, and a restart keeps the rate. | Wiping anyway: such a backend may have truncated its log. |

A reconnection during the suspension may end a livelock that belongs to one connection. Resetting the connections first would tell
that from an inactivity timeout, but a poll whose timeout expires in the same minute would fail. So that step was dropped.

The settlement timeout after the suspension was at first added to the 30 minutes, and a `release` seed of an echo took 5.3 million events. It
now counts towards them.

The first search for values ran after quiescence. The test's resend of 20 minutes had ended by then, so it now also runs 2 minutes after the timeout.

## Leaks

A bound is a design choice, so every check follows the growth beyond any plausible bound and a daily cleanup, and only for a suspect.

- **Pools** are followed to 4,096 connections or 30 days, within 3 million events.
- **Storage** needs 16 MiB. A lower limit would fail a log that is rotated at 10 MB. The rate of the first window says whether that is
  within reach, so a slow writer costs one window.
- **Fault rounds** first had resets and then a stall. The test of an abandoned connection passed, because the next resets closed it.
  Each fault now has its own rounds.
- **Leaked heartbeat timers** need not grow without bound: the reference engine's end when they fire between two connections. So the
  check compares with a restart instead of requiring growth.
- **Closed subscribers** show only in a broadcast, which needs an edit. So that check is passive, and relies on the plans that last for days.

The surviving mutants were built by hand. The unclosed connection then failed 39 of 1,500 `quick` seeds, the uncanceled timer 48 of 1,500,
and the closed subscriber 44 of 1,000; its twin, which deletes the loop around the same statement, was not built. The unmodified engines passed those seeds.

## A message that doubles

The flood limits count messages, and one loop has one in flight. Through a timer it has no depth either. A payload now fails if it is the
third to exceed the longest so far by a quarter, and is longer than the edits can explain. One comparison for each delivery serves this and the search for values.

## Smaller cases

- A deferred edit has the range of the wall clocks of its process's handlers until it completes. Treating it as queued, with any time,
  would have switched `WallClock` checks off for every asynchronous engine.
- A probe ended suspensions and outages for good, so the rest of a year's absence ran with heartbeats and tested nothing. They now begin
  again. Keeping them during the probe would make a backend's retries look like a livelock.
- Closed streams were never archived. That let no defect pass: it cost memory, and so could end a correct engine as `memory_limit`. What did
  pass was a failed stream that is never closed, which no count included.
- A caught exception from a missing JavaScript global is seen by a proxy as the prototype of the global object. A getter would make
  `"indexedDB" in window` true. Only a failing execution becomes `unsupported`, because libraries also detect features with `try`.
