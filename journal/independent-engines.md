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

## Round 3: correct and defective engines of ten designs

### Problem

Rounds 1 and 2 each had one design. This round has ten, written from the user docs alone as options of one program that shares
its merge, storage and transport code. None switches a check off, and each declares every edit kind of its model.

| Design | Transport | Storage |
| --- | --- | --- |
| Server order with rebase | Ordered, push | Keys |
| State-based, Lamport clocks | Unordered, polling | Keys |
| Operation log, hybrid clocks, group commit | Unordered, polling | Keys |
| Deferred reads and eviction of notebooks | Ordered, notify and pull | Keys |
| Rows with wall clocks and `LastWriterWins` | Ordered, push | Keys |
| Operation log, hybrid clocks | Ordered, push | A checksummed file with compaction |
| Server order, only `backend` acknowledgements | Ordered, push | None on clients |
| Server order | Byte streams | Keys |
| Rows with hybrid clocks | One connection for each exchange | The same file |
| A start of 25 s, queued edits, debouncing | Ordered, push | Keys |

### Results

Each design passed 300 `quick` and 30 `release` seeds at its first run, and later 3,000 `quick` seeds. One of 300 `release` seeds
of the notify-and-pull design was a `memory_limit` error in the backend's handler. That design pulls once for each notification without
coalescing, which is the likely cause.

Each of 53 variants ran on 100 `quick`, 1,000 `quick`, 40 `release` and 300 `release` seeds, until a step had a failure. 50 were
found, 2 got a wrong verdict, and one was no defect.

| Defect | Mistake | Result |
| --- | --- | --- |
| `null_parent_skipped` | A move to the top level counts as no value | `durability`, `view`, 13 of 100 `quick` |
| `sibling_order_by_id` | Insertions at one anchor are ordered by a random ID | `model`, `view`, 75 of 100 `quick` |
| `tombstone_expiry` | Tombstones are not served after 90 days | `convergence`, 4 of 1,000 `quick` |
| `delete_range_limit` | A deletion removes at most 8 runs | `model`, `view`, 9 of 1,000 `quick` |
| `counter_32_bits` | A counter has 32 bits | `durability`, 4 of 100 `quick` |
| `wal_no_checksum` | Recovery does not verify checksums | `convergence`, 1 of 100 `quick` |
| `wal_no_truncate` | Recovery appends behind a torn record | `durability`, `recovery`, 2 of 100 `quick` |
| `backend_no_recovery_sync` | Recovered records are served without a sync | `convergence`, 2 of 100 `quick` |
| `compaction_drops_outbox` | A snapshot lacks the outbox | `acknowledgement`, `convergence`, 2 of 1,000 `quick` |
| `compaction_no_sync` | A snapshot is renamed before its sync | `durability`, 1 of 40 `release` |
| `cursor_before_data` | The cursor is stored before its operations | `convergence`, 3 of 100 `quick` |
| `outbox_key_unpadded` | Key `10` is recovered before key `9` | `durability`, `model`, 8 of 100 `quick` |
| `backend_group_ack_early` | A sync acknowledges later writes too | `convergence`, `durability`, 3 of 1,000 `quick` |
| `client_group_ack_early` | The same on a client | `durability`, 2 of 100 `quick` |
| `duplicate_acked_before_sync` | A retry is acknowledged while the original's sync runs | `durability`, 1 of 1,000 `quick` |
| `ack_clears_dirty_item` | An acknowledgement clears later edits of its item | `acknowledgement`, `convergence`, `durability`, `model`, 10 of 100 `quick` |
| `dedupe_window` | The backend remembers 128 operation IDs | `durability`, `model`, 2 of 100 `quick` |
| `stream_no_keepalive` | A client's stream has no keepalive | `convergence`, 1 of 100 `quick` |
| `client_ignores_writable` | A short write is not continued at `Writable` | `convergence`, 4 of 40 `release` |
| `close_unsubscribes_client` | The close of an old connection unsubscribes the new one | `convergence`, 6 of 100 `quick` |
| `backoff_never_reset` | A successful connection does not reset the backoff | `convergence`, 2 of 100 `quick` |
| `session_expires_silently` | Requests on a connection older than a day are ignored | `convergence`, 1 of 40 `release` |
| `page_skips_one` | A page's cursor is one too high | `convergence`, `recovery`, 6 of 100 `quick` |
| `version_from_backend_clock` | Row versions are the backend's wall clock | `convergence`, 10 of 100 `quick` |
| `outbox_expiry` | Pending edits expire after 180 days | `acknowledgement`, `convergence`, 4 of 100 `quick` |
| `wall_clock_in_seconds` | Timestamps have whole seconds | `durability`, 1 of 100 `quick` |
| `hybrid_clock_drift_cap` | Timestamps more than 7 days ahead are ignored | `durability`, 7 of 100 `quick` |
| `poll_deadline_wall_clock` | The next poll is due at a wall-clock time | `convergence`, 9 of 100 `quick` |
| `push_not_chunked` | The outbox is one request, ignored above 1 MiB | `convergence`, 3 of 300 `release` |
| `outbox_capacity` | The outbox holds 500 edits | `durability`, `view`, 10 of 40 `release` |
| `list_limit` | The list ends after 100 rows | `durability`, 13 of 1,000 `quick` |
| `outbox_hidden_after_restart` | A recovered outbox is shown only after connecting | `view`, 13 of 100 `quick` |
| `ack_removes_overlay` | A pending edit is hidden between its acknowledgement and its echo | `view`, 56 of 100 `quick` |
| `stale_render_cache` | A remote text deletion does not invalidate the view | `convergence`, 3 of 100 `quick` |
| `no_tie_break` | Equal Lamport times keep the local value | `convergence`, 4 of 100 `quick` |
| `edit_id_as_timestamp` | Writes are ordered by their edit ID | Passed |
| `lamport_saturates` | A Lamport clock stops at 255 | `durability`, `view`, 6 of 40 `release` |
| `gives_up_reconnecting` | Stops after 10 failed connection attempts | `convergence`, 12 of 1,000 `quick` |
| `fanout_limit` | A broadcast reaches 128 subscribers | `convergence`, 1 of 40 `release` |
| `cycle_depth_limit` | Only cycles of up to 2 notes are broken | `model`, 1 of 1,000 `quick` |
| `tag_limit` | A note shows 32 tags | `durability`, 1 of 1,000 `quick` |
| `anchor_offset_16_bits` | An offset into a run has 16 bits | `durability`, 1 of 1,000 `quick` |
| `skips_write_equal_to_confirmed` | The dirty check ignores pending edits | `durability`, `model`, `view`, 11 of 100 `quick` |
| `uptime_32_bits` | The uptime in milliseconds has 32 bits | `convergence`, 12 of 100 `quick` |
| `gap_accepted_while_paging` | A broadcast moves the cursor past unread pages | `convergence`, 1 of 100 `quick` |
| `drops_update_of_unknown_item` | An update that overtakes its creation is dropped | `acknowledgement`, `convergence`, `durability`, 43 of 100 `quick` |
| `queued_edit_acked_early` | An edit is acknowledged while it waits for the start | `acknowledgement`, `durability`, 86 of 100 `quick` |
| `connection_limit` | The backend accepts 128 connections | `convergence`, 2 of 40 `release` |
| `recovery_scan_limit` | Recovery reads 4,096 records | `convergence`, `durability`, `recovery`, 36 of 40 `release` |
| `client_no_recovery_sync` | A client sends its recovered outbox without a sync | Passed |
| `compaction_stale_temporary` | A compaction appends to a leftover temporary file | Passed |
| `compaction_deletes_first` | The log is deleted before the rename | `durability`, 1 of 40 `release` |
| `recovered_edit_acked_unsynced` | A client acknowledges its recovered outbox `local` without a sync | `durability`, `view`, 3 of 100 `quick` |

- `client_no_recovery_sync` is no defect. It acknowledges the edit only `backend`, which is true, and after a power loss it lacks
  the edit only until it reconnects. The Rust template does the same.
- `no_tie_break` passed in the design with eviction, where each reload merges in key order and repairs it. The table has its
  result in another design.
- `lamport_saturates` passed 299 `release` seeds while ties were broken by edit ID. The table has its result with hashed IDs.

### Changes

`compaction_stale_temporary` needs a crash between the write of a temporary file and its sync. A trigger on writes finds an
ordinary write first, and a trigger on deletions fires before that write or after the sync. It passed 10,000 `quick` seeds too,
and 500 seeds with 200 crashes each. The new trigger `file_start` waits for a write at offset 0 of a file. It replaces one of the backend's
three triggers on sends, and half of a client's triggers on writes, so the other crashes of a plan stay as they were.

| Version | 10,000 `quick` | 300 `release` |
| --- | --- | --- |
| Before | 0 | 0 |
| With `file_start` | 2 | 1 |
| With a second crash after the next rename too (not kept) | 2 | 1 |

The guess behind the second crash was that a later compaction repairs the file before a restart reads it; it gained nothing. The
rate is low, like those of `compaction_no_sync` and `compaction_deletes_first` (2 and 5 of 10,000 `quick` before, 3 and 6 after).
The same defect in tests/verdicts went from 0 to 9 of 200 seeds with 8 backend crashes each, before the trigger's counts were
lowered. An engine without files never fires the trigger, and so loses 1 in 12 of its backend's unpaired aimed crashes and 1 in 24 of its clients'.

`edit_id_as_timestamp` still passes. An edit's ID is the number of its step, so it is a perfect global clock, and as a tie-breaker
it hides defects of the real clock. To permute the IDs would break engines that follow the released guide, whose example keys
its outbox by ID and so relies on their order. The engine guide and the template now say to use IDs for identity only.

### Review of replaced tests

| Test | Finding | Repair |
| --- | --- | --- |
| A write on a 500 ms poll passes | Right by the documented budget, but no case failed a writing poll any more | A 20 ms poll that writes fails, and so does a 500 ms write loop that an edit starts |
| A raised `idle_budget` | It had changed from writes to sends, which hid that no budget admitted a write loop any more | The 17 s limit halves with each doubling of the budget. A test with a budget on each side of the limit, and with the check disabled |
| A finite handler at a known hang | Stricter: a handler of 19 s must return, not one of 290 ms | None |
| A stored record with a line end | It required a kind that 3 of 1,000 seeds had, while 448 failed | It requires two kinds, which 29 and 303 seeds have |

## Round 4: the schema model and the optional faults

### Problem

No earlier round had the schema model, tabs, storage errors, evictions, grants, restores of the backend or error responses. Ten designs
were written from the user docs and `cargo doc` alone, as options of one program. None switches a check off.

| Design | Optional faults |
| --- | --- |
| Server order with rebase, text and lists; failed writes are retried | Tabs, storage errors, evictions, grants, revocations, error responses |
| Server order on a journal file with compaction | Restores, error responses |
| Server order, polling, unordered | Restores, error responses, storage errors |
| Server order with deferred reads and lazy loading | Tabs, grants, revocations |
| Server order; an edit whose write fails is rejected | Storage errors, evictions |
| An operation CRDT with Lamport clocks, unordered | Tabs, grants, revocations |
| Item states with Lamport clocks | Evictions, storage errors, restores |
| Item states with hybrid clocks, polling, on the journal file | Grants, revocations |
| Fields with wall clocks, unordered | Tabs, storage errors, error responses |
| Whole rows with wall clocks | Restores, evictions |

### Results

Each design passed 1,000 `quick` and 30 `release` seeds. Before that, 1 of 300 seeds found a real defect in the first one: two tabs
ordered their shared outbox differently, so list elements that a user had seen changed places.

39 defects ran on 100 `quick`, 1,000 `quick` and 300 `release` seeds, until a step had a failure. The last 9 were written after the `quick` runs of the
first 30, and most of them need two faults. 36 were found, and 3 got a wrong verdict. A scenario with only their faults showed that
each of those 3 does damage. One further variant, equal clocks ordered by arrival, was again no defect.

| First failure | Defects |
| --- | --- |
| 100 `quick` | 24: a text deletion by range, an insertion at a deleted anchor, a retry of only the sync, an acknowledgement on a full disk, an ignored sync error of the backend, IDs that expire, a 504 taken for a success, no reconnect after a 429, a stale close, a backoff on the wall clock, an operation above the batch limit, a short page taken for the last, an early removal from the outbox, outbox keys that collide between tabs, a subscription that outlives a revocation, no directory sync, a torn tail that is kept, a push from before a restore, deletions that are not uploaded again, a rejected edit that stays stored, a read error taken for an empty outbox, an eviction that keeps the cursor, a clock that ignores the outbox, a timestamp of 32 bits |
| 1,000 `quick` | 9: a move that revives an element, a move that copies a counter, a write by index, no sync at the backend's start, a tab that clears the shared outbox, a cached membership, an eviction that loses the epoch, a write error during an eviction, a single retry of a write |
| 300 `release` | 3: a window of 1,000 IDs, an outbox of 1,000 edits, a request that stays in flight across a new grant (1 seed) |
| None | 3: the next table |

| Defect | Mistake | Needs |
| --- | --- | --- |
| `reupload_not_stored` | After a restore the outbox is refilled only in memory | A lost upload, a crash, and no peer with the edit |
| `epoch_change_split` | The new epoch is stored before the refilled outbox | A crash between two writes that occur once for each restore |
| `tab_scan_missing` | Tabs learn of edits only from a notification, which a retried write does not send | A write error, an outage, a close, and no later restart |

### Changes

| Version | `reupload_not_stored` | `epoch_change_split` | `tab_scan_missing` | `regrant_keeps_request` |
| --- | --- | --- | --- | --- |
| Before, of 1,000 `quick` | 0 | 0 | 0 | 0 |
| With chains of faults, and revocations aimed at authors, of 3,000 | 19 | 3 | 47 | 6 |
| With aimed restores before the barrier too, of 3,000 | 26 | 9 | 47 | 6 |

- **Pairs from the scenario's counts did not work.** The first version took its crashes and outages from the counts, as pairs do, and aimed
  closes and storage errors at offline edits. The three defects in tests/verdicts then failed fewer than 3 of 3,000 `quick` seeds each. Swarm variation
  enables four given faults mostly in seeds that have all the others, and those repair the damage. So a chain ignores that selection.
- **Many aimed restores fell on the barrier.** A backup is up to a day old and half of the `quick` plans last at most 30 minutes, so the restore was
  cut off there, and no edit or fault followed it.
- **A revocation that was drawn for an owner's edit went to another member,** which had no request in flight. Now up to 4 edits are drawn.

### Edit IDs

Round 3 left IDs chronological, because the released guide keys an outbox by them. That needs only the IDs of one client to ascend. A quarter of the
swarm seeds now number the edits client by client, in a random order of clients, so an engine that orders by ID always lets one client win.

| Option | Result |
| --- | --- |
| A random permutation | Breaks an outbox that is keyed by ID. Not built. |
| An offset for each client | The ledger and the item tables are indexed by ID, and would grow with the client count. Not built. |
| The same IDs, sorted by client | Chosen. The core needed no change. |
| That in every seed | Chronological IDs make an unshrunk trace easier to read. Not built. |

When the shrinker gives one client's edits to another, it sorts their IDs again. Otherwise a shrunk plan could fail for an order that no generated plan has.

With the new plans, the test of waiting reads found no `model` failure for `utf16_index` in its 100 seeds. That defect nearly always fails `durability`, which the
test now expects.

### A reused temporary file

The chain for compactions arms both crashes of round 3's discarded attempt at once, in 3 of 16 preset seeds, and with tearing whatever the swarm selects.
That defect in the backend of the journal design went from 1 to 3 of 300 `release` seeds, which is too few to prove a gain. The same defect in a client failed
none of 100. Neither failed more than 1 of 3,000 `quick` seeds before or after, because that design compacts only after 32 KiB, and the defect needs two compactions.

### What no check decides

A freeze of a tab stops its device's timeouts, because a late acknowledgement then equals a wait for a frozen leader, which need not hold a lock. Every
seed without a freeze still judges the timeout. The bound of 256 unsynced directory changes stays too, since real file systems commit them in the background.

## Round 5: every host

### Problem

Earlier rounds had mostly engines whose clients never repair the backend. This one has 38 defective and 11 correct variants of four designs,
written from the user docs, the templates and `cargo doc` alone.

| Design | Host | Optional faults | Correct variants besides the plain one |
| --- | --- | --- | --- |
| A set of operations with hybrid clocks and version vectors, with text and moves | Rust, native and wasm | All but `service_crash` and `stale_response` | No disk; a sync after 20 s; a connection for 20 s in every 2 minutes; a restart at each access change |
| Server order, with an outbox in IndexedDB and a Node server | TypeScript | Tabs, storage errors, evictions, proxies | Relaxed commits, acknowledged after 45 s |
| Last-writer-wins cells with digests of buckets, unordered | Go on stdio | None | Gossip between clients; wall clocks |
| A segmented log on TCP, and a file for each pending edit | Go in the process host | None | |

Each defect ran on up to 1,000 `quick` seeds and then on `release`, until a range of seeds had a failure. The machine was overloaded, so
timeouts ended several runs early.

### Results

35 defects were found, and 3 passed.

| Result | Defects |
| --- | --- |
| `quick`, Rust and wasm (10) | A close unsubscribes the client's other connections; replica IDs from the start time; a 32-bit uptime; reconnects end after 90 failures, or after 100 in all; tabs are notified after the sync; a 16-bit stored length; a migration's flag precedes its data; the clock is not restored; the status ignores unsubscribed notebooks |
| `quick`, TypeScript (7) | A portal's status 200 confirms; an older patch of another tab is applied; another tab's outbox is cleared; `local` before the commit, or 20 s after a relaxed one; UTF-8 is decoded for each chunk; idempotency keys expire after 7 days |
| `quick`, stdio (3) | A digest sums timestamps; a response confirms all pending edits; wall clocks in seconds |
| `quick`, process host (5) | A line limit of 64 KiB; a torn tail is kept; segments are named by the wall clock; a sync outside the lock; no sync of a rename |
| `release` (10) | Tombstones expire after 90 days; at most 64 tags, 8 ancestors, 10 subscriptions, 1,000 missed operations or 1 MiB in a request; subscriptions expire after a day, or after 6 idle hours; a revocation unsubscribes one tab; a logical counter of 10 bits |
| Passed 1,000 `quick` and 218 `release` | `far_future_clock_reset`: a hybrid clock that is over a year ahead is reset |
| Passed 1,000 and 322 | `failed_sync_repeated`: the backend repeats a failed sync, and then acknowledges |
| Passed 1,000 and 78 | `no_sync_after_recovery`: the backend acknowledges what it has recovered from the page cache |

The request limit was run on two `release` seeds that were selected for their imports, and failed both. Each of the three that passed fails
a scenario that was written for it, so it is a defect.

The correct variants passed 224 to 1,000 `quick` seeds each, and ten of them 1 to 100 `release` seeds. The relaxed one first failed, and
rightly: it declared `storage_error`, which can undo a relaxed commit. The docs did not say so.

### Changes

**Clients refilled the backend.** The first recovery stage cut the backend's power and restarted the clients, which uploaded what it had
lost. Only the second stage wiped them. So even a backend that never syncs passed a plan without faults. One seed in 8 now wipes all clients
at the power loss, and restarts them afterwards. These options were weighed by argument:

- Reordering the existing full wipe would lose its second restart of the backend, which reads what the first has written.
- The power loss pretends to follow the last acknowledgement. With no client left, that would blame a backend that leaves an unacknowledged
  edit, or an upload after its restore, to the writeback. In such plans the writeback completes first.

The cost is that those seeds no longer restart clients on the disks that the plan has left.

**No clock was wrong by much more than a month.** The presets now have jumps of up to 1,500 days. A factor in swarm variation would have
exceeded the bounds that users' scenarios state. 3,650 days would take a backend past 2038, where some databases do not start.

On the release commit, all 38 defects fail. The correct variants in Rust pass 1,000 `quick` seeds, and the others 100.

| Defect | Failing seeds afterwards |
| --- | --- |
| `far_future_clock_reset` | 5 of 100 `quick` |
| `failed_sync_repeated` | 1 of 100 `quick` |
| `no_sync_after_recovery` | None of the first 1,000 `quick`, 7 of the next 10,000, and 1 of 1,000 `release` |

The last is still found only barely. Any later sync repairs it, so the backend must crash at one of its last writes, and no chain of faults aims
at that. Its `release` seed, 915, fails `durability` and had not been run before, so that failure is no evidence for the change.
