# Where the browser platform differed from Chromium

## Problem

Four kinds of defective engine passed: an acknowledgement after an OPFS writable stream, one after a cookie, a counter in
`localStorage`, and a handler that is not idempotent. Correct engines failed on a relative `Request`, and on built-ins that Node 20 lacks.

## Decisions

Only the chosen options were built, and their speed is not measured.

| Subject | Chosen | Rejected |
| --- | --- | --- |
| Connection reuse | An HTTP/1.1 client on byte streams, with a pool that expires connections at the next request, so that it needs no timer | Node's `Agent`, which keeps Node's streams and their version differences on every request |
| Writable streams | A synced swap file and an unsynced rename, so a power loss leaves the old or the new content, as on ext4 | No sync at all, which could tear a file that the API replaces atomically |
| `localStorage` | A copy in each tab, reached after 1, 4 or 16 ms | Delivery with the other messages between tabs, which would always precede a lock's release and hide the race |
| Recent built-ins | Modules of core-js, evaluated in a realm on first access | All of core-js at each start; more polyfills of our own |
| `structuredClone` | Our own, which creates objects in the target realm | Repairing Node's result, in which a `File` has already lost its name |

The delays of `localStorage` are chosen to fall on both sides of a lock's 1 ms. They are not Chromium's distribution.

## Wrong guesses

- We expected Chromium to complete only small `crypto.subtle` operations within the calling task. It did so for every method tried,
  also with 5 MB of input, except for PBKDF2.
- The first test of concurrent `localStorage` writes repeated each tab's value. A write that equals the tab's copy is dropped, so the
  last writer did not win, and the test needed distinct values.
- Our own test engine called `unref` on a timer in a browser. It now imports `node:timers`.

## What web-platform-tests found

At first, 99 of the 2,909 tests that pass in Chromium differed, and 55 of those could affect a verdict.

| Difference | Decision |
| --- | --- |
| No microtasks ran between two listeners of one event, so a promise around an IndexedDB request could not call `preventDefault` in time. The same held for every other event of the platform. | The host runs them after each listener if the engine has no frame on the stack. Events that async functions had dispatched moved into tasks. A task for each listener was rejected: the library's dispatch is synchronous. |
| The rejected promise of an `async` listener was an uncaught exception, as in Node. | In a browser it is an unhandled rejection. |
| Names and key paths were not converted to strings. | Converted. One cyclic key path had broken the schema's encoding, and with it the 20 tests that share its upgrade. |
| The test of `databases()` waits for the clock in a loop. | Ten million reads of a clock in one task are `unsupported`. A clock that advances with each read was rejected, because it would change the time that correct code sees. |
| OPFS had no modification times, and its `File` stayed readable after a write. | The browser's memory has the times, and an earlier one is `unsupported`. Storing them on the disk would add writes, and so faults, that the engine did not make. |

We expected every outdated `File` to be unreadable. Chromium reads an empty one, and also one whose file was closed without a write.
The simulation [now does too](bug-javascript-web-platform-differences.md#differences-from-the-journal).

The tests of `fetch`'s classes came later, with [our own classes](javascript-platform-cost.md). Forbidden headers and blocked ports, which
the simulation had accepted, now follow the standard. One test allows a loop fewer than 1,000 messages before a timer, so a tab's limit is 500.
