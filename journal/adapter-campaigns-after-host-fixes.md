# The templates and adapters after the fixes of the JavaScript host

A stricter host could have made a correct engine fail, so each project ran new seeds from 710,000 on, once each, without shrinking.

| Project | Scenario and options | Seeds that fail |
| --- | --- | --- |
| TypeScript template | `quick` | 0 of 200 |
| Process template | `quick` | 0 of 200 |
| Hocuspocus, Yjs | `quick` | 0 of 100 each |
| TinyBase, automerge-repo | With the options that avoid their documented defects | 0 of 100 each |
| PouchDB | `quick` | 2 of 100 |
| Evolu | `quick` | 21 of 100, and 0 without tabs, crashes of clients, wipes and restores |
| RxDB | `quick`, `error_events=described` | 68 of 100 |

No seed had a harness error. The failures of Evolu and RxDB all replay in a new process.

Both failures of PouchDB shrink to an edit and a power loss, which is `rollback_skips_changes`. One failure of each of Evolu's four groups was shrunk: three stop the tab with the
worker, which is `leader_change`, and one crashes in the first start, which is `interrupted_start`. RxDB's were not attributed one by one. Its rate was 61% in
[the campaigns that were](web-stack-campaigns.md#attributing-the-failures).

The campaigns preceded the request timeouts of `node:http`. Those of the TypeScript template, Hocuspocus and RxDB also preceded the sync of IndexedDB upgrades.
