# Engines written from the user docs alone

## Round 1: defective engines

### Problem

The checks were tested only on defects that their authors had thought of. So 30 defects were written from the user docs
alone, without the source of syncsim, and aimed at what those docs suggested that it would miss.

They are options of one Rust engine: a server-ordered log with text and moves, on the ordered transport and with the default
contract. Without a defect it passed 1,000 `quick` and 300 `release` seeds. Each defect ran on 100 `quick`, 1,000 `quick` and
300 `release` seeds, until a step had a failure. A "sometimes" assertion counted the damage. The round has no engine of the row
model, on files or in another language.

### Results

19 defects were found, and 11 got a wrong verdict.

| Defect | Mistake | Result | Verdict |
| --- | --- | --- | --- |
| `optimistic_cycle` | Pending moves skip the cycle check, so a read shows a cycle until the backend answers | Passed; damage reported 17 times in `quick`, 96 in `release` | Wrong |
| `empty_title_skipped` | An empty title counts as "not set" | Passed; never triggered | Wrong |
| `title_truncated` | Titles are cut at 255 characters | Passed; never triggered | Wrong |
| `newline_framing` | Recovery drops a record whose text has a newline | Passed; never triggered | Wrong |
| `equal_increments_merged` | The outbox drops an increment that equals a pending one | Passed; never triggered | Wrong |
| `push_size_limit` | The whole outbox is one request, which the backend ignores above 1 MiB | Passed; never triggered | Wrong |
| `subscription_expires` | A connection older than 24 h gets no broadcasts | Passed; never triggered | Wrong |
| `offline_busy_loop` | Reconnects every 10 ms while offline | `quick` passed with 69 million attempts; `memory_limit` harness error in 7 of 300 `release` | Wrong |
| `slow_rewrite_loop` | After an edit, makes the backend append and sync a record every 2 s forever | `quick` passed; 1 of 300 `release` failed `state_changed`, from the backend's backlog | Wrong |
| `restart_never_confirms` | Edits recovered from the outbox are never acknowledged `backend` | Passed; damage reported 10,749 times in `quick` | Wrong |
| `connection_leak` | Opens a new connection every minute and never closes the old one | Passed (270 `release` seeds until the timeout); damage reported 91,205 times in `quick` | Wrong |
| `pending_delete_readable` | A note with a pending deletion is unlisted but readable | `view`, 2 of 100 `quick` | Right |
| `latin1_title` | Titles are decoded as Latin-1 | `model`, 59 of 100 `quick` | Right |
| `reconnect_gives_up` | Stops after 20 failed connection attempts | `convergence`, 4 of 1,000 `quick` | Right |
| `dedup_window` | The backend remembers 1,000 operation IDs | `model`, over half of 300 `release` | Right |
| `dedup_expiry` | Operation IDs expire after 30 days | `model`, 3 of 100 `quick` | Right |
| `echo_overwrites_pending` | The echo of a title hides a later pending one | `view`, 11 of 100 `quick` | Right |
| `shallow_cycle_check` | The cycle check stops at depth 4 | `model`, 7 of 300 `release` | Right |
| `millisecond_dedup_key` | Operations are identified by author and millisecond | `convergence`, 36 of 100 `quick` | Right |
| `tag_prefix_removal` | Removing a tag removes those that start with it | `durability`, 1 of 100 `quick` | Right |
| `list_limit` | The list ends after 1,000 notes | `durability`, 4 of 300 `release` | Right |
| `notebook_prefix_scan` | Recovery of notebook 1 also loads notebook 12 | `convergence` and `recovery`, 112 of 300 `release` | Right |
| `close_unsubscribes_client` | The close of an old connection unsubscribes the new one | `convergence`, 6 of 100 `quick` | Right |
| `no_recovery_sync` | The backend serves recovered records without a sync | `convergence`, 2 of 100 `quick` | Right |
| `outbox_expiry` | A restart drops pending edits older than 180 days | `durability`, 1 of 100 `quick` | Right |
| `wall_clock_reconnect` | The reconnect deadline is a wall-clock time | `convergence`, 3 of 100 `quick` | Right |
| `deleted_anchor_appends` | Text whose anchor is deleted goes to the end | `model`, 2 of 100 `quick` | Right |
| `remote_text_at_end` | A remote insertion is shown at the end for 30 s | `model` and `durability`, 14 of 100 `quick` | Right |
| `stale_item_cache` | An offline read shows the committed parent | `view`, 10 of 100 `quick` | Right |
| `catch_up_limit` | A subscription returns at most 2,000 operations | `convergence` and `recovery`, 128 of 300 `release` | Right |

The guess that rare faults would be the gap was wrong: every defect that needed a crash, a clock jump or an absence was found.
Six escapes needed a value, a size or a connection age that no plan had. Three wasted resources and left the state right.

### Changes

| Defect | Change | Failing seeds afterwards |
| --- | --- | --- |
| `empty_title_skipped` | Edit kind `write_edge_case` | 23 of 100 `quick` |
| `title_truncated` | The same | 21 of 100 `quick` |
| `newline_framing` | The same | Over 30 of 100 `quick` |
| `equal_increments_merged` | Edit kind `repeat_increment` | 20 of 100 `quick` |
| `offline_busy_loop` | `settlement: reconnect_loop` | 51 of 100 `quick` |
| `connection_leak` | `settlement: connection_leak` | 66 of 100 `quick` |
| `push_size_limit` | Imports in swarm seeds | 3 of 246 `release` |
| `subscription_expires` | Long sessions in swarm seeds | 4 of 243 `release` |
| `optimistic_cycle` | `view: parent_cycle` | 1 of 100 `quick` |
| `slow_rewrite_loop` | `settlement: endless_activity` for slow loops | 96 of 100 `quick` |
| `restart_never_confirms` | The contract field `resumes_acknowledgements`; without it the check is listed as untested | Not rerun; the same defect in tests/verdicts fails |

The options below were weighed by argument; only the chosen ones were built.

- **Values are optional edit kinds.** The released docs promise values such as `title-12`, and an engine may rely on them. One
  that does not declare the kinds sees them listed as untested. There is no NUL, which PostgreSQL refuses in text. An empty
  register tells nothing about what its reader has received, because yjs shows one while a write waits for a gap.
- **Two equal increments share a digit.** A digit of 1 then does not tell which is present. The final check picks the
  attribution that is valid, and `view` and happens-before draw no conclusion from it.
- **A reconnect loop is not a rate.** A limit on attempts a minute would fail an engine that retries each of 200 waiting edits
  with its own timer. So each timer of 66 ms or more excuses attempts, and any pause ends the sequence.
- **A leak is growth, not a count.** An engine may have a connection for each note. The check therefore misses a leak that only
  faults drive, such as one connection for each heartbeat timeout.
- **Imports end their plan and have at most 3 readers.** Larger insertions everywhere would slow every later read on up to 200 clients.
- **Acknowledgements after a restart are declared.** A correct engine need not store syncsim's edit IDs, and then cannot give
  one. Requiring it by default would blame such engines, and inferring it from one resumed acknowledgement would miss an engine
  that never gives any. So `resumes_acknowledgements` turns the check on, and every output lists it as untested otherwise.

### Cost

Mean CPU milliseconds of the reference engine in the `dev` profile, with both versions running at once on a loaded machine. The
old version lacks the two edit kinds, the two plan forms and the count of backoff timers; the changes were not measured singly.

| Preset | Seeds of each run | Old | New |
| --- | --- | --- | --- |
| `quick`, both on one core | 5,000 | 3.7, 3.1, 3.2, 3.6 | 3.8, 3.2, 3.3, 3.6 |
| `quick`, not pinned | 8,000 | 3.1, 2.8, 2.8 | 2.8, 3.2, 3.1 |
| `release`, not pinned | 400 | 132, 168, 150 | 118, 165, 156 |

That is about 2% more for `quick` where the noise is shared, and no measurable change for `release`. Every seed passed.
