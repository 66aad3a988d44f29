# The templates and adapters after the fixes of the JavaScript host

A stricter host could have made a correct engine fail, so each project ran new seeds, once each, without shrinking. RxDB and Evolu started at seed 710,000, and the others at 720,000.

| Project | Scenario and options | Seeds that fail | Cause |
| --- | --- | --- | --- |
| TypeScript template | `quick`, also from 730,000 after the last fix | 0 of 200, twice | |
| Hocuspocus, Yjs, TaskChampion, yrs, Loro, Automerge | `quick` | 0 of 100 each | |
| Y-Sweet | `tests/conformance/scenario.toml`, `backend_crash=off` | 0 of 100 | |
| automerge-repo | Its scenario, `interval_millis=30000` | 3 of 100 | Two shrink to `clock`, and one to `timeout`. |
| PouchDB | `quick` | 5 of 100 | All pass with `rollback_skips_changes` patched. |
| TinyBase | `quick` | 63 of 100 | All 100 pass with the options that avoid its defects. |
| Evolu | `quick` | 21 of 100 | All 100 pass with its `defects.patch`. |
| RxDB | `quick`, `error_events=described` | 64 of 100 | All 100 pass with its `defects.patch`. |

No seed had a harness error, and all 156 failures replay in a new process. The process template passed 200 `quick` seeds from 710,000 on an earlier commit, where RxDB failed 68.
The adapters ran before the fix for storage errors in `exposeState`, which none of them calls. RxDB and Evolu also ran before that of loopback sockets, and their unpatched builds before that of failed reads.

## Attribution

The patches were applied one after another, and the seeds that still failed were executed again. A seed can have several defects, and a patch also changes its timing, so the counts depend on this order.

| Library | Patch | Seeds that first pass with it |
| --- | --- | --- |
| RxDB | `stalled_push` | 37 |
| | `two_tabs` | 5 |
| | `own_write` | 9 |
| | `duplicate_row` | 4 |
| | `lost_broadcast` | 0 |
| | `clock_rollback` | 1 |
| | `lost_resync` | 7 |
| | `server_clock_rollback` | 1 |
| Evolu | `leader_change` | 13 |
| | `interrupted_start` | 8 |
| | `hot_journal` | 0 |

None was a false alarm or a defect of the adapter. `server_clock_rollback` was new: seed 710,089 remained after the other patches, and shrank to 5 steps.
`node reproduce.js server_clock_rollback` confirms it in Chromium without syncsim, and the client gets the row if the earlier server's clock is right.

**Failed attempt.** Its first patch set the timestamp of the written row, which RxDB's wrapper of the storage overwrites.

## Web platform tests

Of the tests in 374 files that pass in Chromium, 3,625 pass, 141 are `unsupported`, and the 3 of `tests/platform/web/differences.txt` differ. That was web-platform-tests 7aceb583, before the fixes of abandoned
commits, `exposeState`, failed reads and loopback sockets.
