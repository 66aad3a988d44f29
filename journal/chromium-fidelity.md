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

Of 2,909 tests that pass in Chromium, 99 differ. These are not fixed:

- No microtasks run between two listeners of one IndexedDB event.
- Tasks take no virtual time, so a loop of messages starves timers. A test of `databases()` during an upgrade exceeds the handler timeout.
- Numeric names of stores are not converted to strings.
- OPFS differs in `lastModified`, `isSameEntry`, removal of a directory with a locked file, invalid write commands and a write after `close`.
- Storage buckets and `DOMMatrix` are missing without being `unsupported`. The second keeps a file of structured clone tests from running.
- Twenty tests of key paths have no result under their Chromium names. The cause is not known.
