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

## Round 2: defective engines of the row model

### Problem

Round 1 had no engine of the row model, on files, on the unordered transport or with timestamps. So 37 variants of such an engine
were written from the user docs alone. It has a checksummed write-ahead log, a snapshot that a rename replaces, paging, and
every edit kind. Its modes are a hybrid logical clock, wall clocks with `DeleteWins` or `LastWriterWins`, server order, and
rejections. Without a defect, each mode passed 500 `quick` seeds. Each defect ran on 100 `quick`, 1,000 `quick` and 300 `release`
seeds, until a step had a failure. A `release` count below 300 is a run that was stopped after its first failures.

### Results

30 defects were found, 6 got a wrong verdict, and one variant was no defect.

| Defect | Mistake | Result | Verdict |
| --- | --- | --- | --- |
| `client_length_u16` | Recovery reads a record's length as 16 bits | Passed | Wrong |
| `value_limit_64k` | Values are cut at 65,535 bytes | Passed | Wrong |
| `push_limit_1m` | The whole outbox is one request, which the backend ignores above 1 MiB | Passed | Wrong |
| `case_insensitive_dirty_check` | An update that changes only the case is dropped | Passed | Wrong |
| `nul_truncates` | A value ends at its first NUL | Passed | Wrong |
| `rejection_not_persisted` | A rejected edit is visible again after a restart, until the backend repeats its answer | Passed | Wrong |
| `tie_by_arrival` | Equal timestamps are ordered by arrival | Passed | No defect: all clients receive the backend's order |
| `client_torn_tail_kept` | Recovery appends behind a torn record | `durability`, 1 of 100 `quick` | Right |
| `backend_torn_tail_kept` | The same on the backend | `convergence` and `recovery`, 3 of 100 `quick` | Right |
| `client_skip_corrupt_record` | Recovery continues after a corrupt record | `convergence`, 4 of 182 `release` | Right |
| `client_rename_before_sync` | A snapshot is synced after its rename | `durability` and `view`, 5 of 167 `release` | Right |
| `backend_rename_before_sync` | The same on the backend | `durability`, 1 of 138 `release` | Right |
| `backend_delete_before_rename` | The old snapshot is deleted before the rename | `durability`, 1 of 140 `release` | Right |
| `client_temporary_not_truncated` | A snapshot overwrites a longer temporary file | `durability`, 1 of 1,000 `quick` | Right |
| `backend_promote_temporary` | Recovery renames an unfinished snapshot | `convergence`, 3 of 1,000 `quick` | Right |
| `backend_no_recovery_sync` | Recovered records are served without a sync | `recovery` and others, 21 of 1,000 `quick` | Right |
| `group_commit_early_ack` | A sync acknowledges edits that were written after its start | `durability` and others, 4 of 100 `quick` | Right |
| `snapshot_omits_clock` | A snapshot lacks the logical clock | `durability`, 1 of 1,000 `quick` | Right |
| `snapshot_omits_column_timestamps` | A snapshot keeps one timestamp for each row | `convergence` and `recovery`, 5 of 100 `quick` | Right |
| `hlc_max_drift_1d` | The clock ignores timestamps more than a day ahead | `durability`, 3 of 100 `quick` | Right |
| `clamp_future_timestamp` | The backend lowers future timestamps | `durability` and `view`, 7 of 100 `quick` | Right |
| `outbox_capacity_1000` | A full outbox drops its oldest edit | `durability` and others, 6 of 67 `release` | Right |
| `list_limit_1000` | The list ends after 1,000 rows | `durability`, 3 of 64 `release` | Right |
| `drop_after_25_retries` | An edit is dropped after 25 unanswered retries | `durability`, 1 of 100 `quick` | Right |
| `reconnect_limit_20` | Stops after 20 failed connection attempts | `convergence`, 33 of 1,000 `quick` | Right |
| `uncapped_backoff` | The reconnect delay doubles without a limit | `convergence`, 2 of 1,000 `quick` | Right |
| `wall_clock_poll_deadline` | The next poll is due at a wall-clock time | `convergence` and `acknowledgement`, 7 of 1,000 `quick` | Right |
| `non_bmp_replaced` | Characters of 4 bytes become `?` | `model` and `view`, 55 of 100 `quick` | Right |
| `numeric_affinity` | `007` is stored as a number | `model` and `view`, 28 of 100 `quick` | Right |
| `wall_seconds` | Timestamps have whole seconds | `durability`, 1 of 100 `quick` | Right |
| `stamp_at_upload` | An offline edit gets the time of its upload | `durability` and `view`, 19 of 100 `quick` | Right |
| `delete_always_wins` | A deletion wins over a later update under `LastWriterWins` | `durability`, 8 of 100 `quick` | Right |
| `first_tombstone_kept` | A second deletion keeps the first one's timestamp | `model`, 6 of 100 `quick` | Right |
| `stale_page_applied` | A duplicated page sets the cursor back | `view`, 5 of 100 `quick` | Right |
| `deduplication_ttl_30d` | Operation IDs expire after 30 days | `durability` and `view`, 2 of 100 `quick` | Right |
| `rejected_retry_acknowledged` | The retry of a rejected edit counts as a duplicate of a commit | `durability` and others, 24 of 100 `quick` | Right |
| `rejection_not_recorded` | The backend decides a retry anew | `model` and `engine_error`, 5 of 100 `quick` | Right |

`value_limit_64k`, `case_insensitive_dirty_check` and `nul_truncates` shared one `release` run. `list_limit_1000` ran together
with them in another.

Again no defect that needed a fault escaped, although four in recovery and snapshots passed 1,000 `quick` seeds. Three escapes had
one cause: the generator gave its large sizes to `insert_row` and `update_row`, and the row model ignores their size. So
`large_insert_count` had no effect on any row engine.

### Changes

| Defect | Change | Failing seeds afterwards |
| --- | --- | --- |
| `value_limit_64k` | Without text edits, large insertions are values of `write_edge_case` | 6 of 1,000 `quick` |
| `client_length_u16` | The same | 1 of 1,000 `quick` |
| `push_limit_1m` | The same for imports | 4 of 300 `release` |
| `case_insensitive_dirty_check` | Values that differ from the current one only in case, a trailing space or an accent | 147 of 1,000 `quick` |
| `rejection_not_persisted` | `view: rejected_edit` applies after a restart | 4 of 1,000 `quick` |
| `nul_truncates` | Edit kind `write_nul` | 587 of 1,000 `quick` |

The options below were weighed by argument; only the chosen ones were built.

- **Large values need `write_edge_case`.** To pad `update_row` would break the released promise of values such as `name-12`. A
  contract with `insert_text` keeps its plans, so its titles still have at most 4,097 bytes.
- **A rejection is stored like anything that a client shows.** It has the `persistence_delay`, and a crash that discards writes
  excuses it. To require it at once would fail every engine that reports a rejection before its sync.
- **NUL is an edit kind of its own.** In `write_edge_case` it would cost an engine on PostgreSQL all other edge cases. An engine
  that does not declare it sees it listed as untested.

Two engines that were meant to be correct stored a rejection before they reported it. A crash between the two drops an edit that
was acknowledged `local`, and `durability` reported that in both.
