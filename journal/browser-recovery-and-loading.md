# Reloads, synchronous reads and imports that are never reached

## Problem

Published libraries recover with `location.reload()`, load wasm with a synchronous `XMLHttpRequest`, and contain imports such as
`import("bun:sqlite")` for other runtimes. The first two were `unsupported`. The third failed the build, with esbuild's advice to
set an option that a project does not have.

## Decisions

Only the chosen options were built.

| Subject | Chosen | Rejected |
| --- | --- | --- |
| `location.reload()` | The call `restart_process`, 1 ms later, which is an exit without its precondition. The oracles know that the tab has stopped. | A new realm inside the same process: its connections, locks and unacknowledged edits would have to be ended by the host, unseen by the oracles. Allowing every `exit_process`: an engine that crashes on an ordinary error would then pass. |
| A synchronous request | Answered at once if it is for a file of the build, by its `file:` URL or its path on the page's origin | A request to the backend, because no virtual time can pass within a call |
| A missing module | It throws when it is evaluated. Only the project's own static import of a package still fails the build. | A list of known names, which each new runtime would outgrow. Failing no build, which would report a forgotten `npm install` only at run time. |
