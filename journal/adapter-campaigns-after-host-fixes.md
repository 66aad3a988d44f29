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

## After further changes of the oracles

| Project | First seed | Seeds that fail | Cause |
| --- | --- | --- | --- |
| TypeScript template | 740,000, and 750,000 (*) | 0 of 200, twice | |
| Yjs | 740,000, and 750,000 (*) | 0 of 100, twice | |
| Hocuspocus | 0 | 0 of 100 | |
| TinyBase | 750,000 (*) | 63 of 100 | With the options that avoid its defects, 100 seeds from 740,000 pass. |
| automerge-repo | 740,000 | 2 of 100 | One shrinks to `clock`. The other has the endless messages of `stale`, and its shrink was not finished. |
| PouchDB | 0 | 2 of 100 | Both fail `convergence`; they were not attributed. |
| Evolu | 0 | 14 of 100, and one `handler_timeout` in a query | All 15, including seed 8, pass with its `defects.patch`. |
| Evolu with that patch | 0 | 1 of 100 | `stale_journal`, below |
| RxDB | 750,000 (*) | 67 of 100 | Not attributed one by one; see the next line. |
| RxDB with its patch | 740,000 | 2 of 100 | One shrinks to 5 steps: [the race](web-stack-campaigns.md#attributing-the-failures) of a streamed change with a push. The shrink of the other was not finished. |

The marked campaigns ran on commit d60bef05, and the others on 894f72d6, before the last fixes of the JavaScript host. All 151 failures replay in a new process.
The adapters in Rust, TaskChampion and Y-Sweet were not repeated.

**`stale_journal`.** In Evolu's seed 36, a tab closes during the flush that removes SQLite's journal, and the next tab does not repeat that flush. A backup then has two files of the pool with the journal's name.
One is rolled back at once, and the other ten minutes later, over newer commits. Only the patch for `hot_journal` makes Evolu roll back at all. `defects.patch` now flushes each file of the pool at a start, and that seed passes.

## Web platform tests

Of the tests in 374 files that pass in Chromium, 3,625 pass, 141 are `unsupported`, and the 3 of `tests/platform/web/differences.txt` differ. That was web-platform-tests 7aceb583, before the fixes of abandoned
commits, `exposeState`, failed reads and loopback sockets.
