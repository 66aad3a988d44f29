# A dedicated worker had `onconnect`

**Found.** LiveStore failed a run without faults. It tells a shared worker by `"onconnect" in self`, which was true in both kinds.

**Cause.** One function installed the same event handlers in every scope, and the probes compared only six globals of a worker.

**Fix.** We listed the members of the page and of both workers, and of their `navigator`, `location` and four other objects, in Chromium and in the simulation. These were surplus too, and are gone:
`onmessage`, `onmessageerror` and `Worker` in a shared worker; and in both workers `ononline`, `onoffline`, `navigator.storage.persist`, and the members of `URL` that `location` lacks.

**Test.** `typescript_probes::every_probe_has_the_same_result_as_in_real_chromium` now fails for any member that Chromium lacks.

**Kept.** The globals that bundlers provide, such as `process`, and a page's `SharedArrayBuffer`, which a cross-origin isolated page has. A worker still gets the events `online` and `offline`
through `addEventListener`; we did not check whether Chromium sends them. The simulation lacks many members, `importScripts` among them, so a library that detects a worker by that name takes another path.
