# 62 web platform tests differed without `unsupported`

**Found by** the comparison with web-platform-tests in Chromium.

**Cause.** Cursors had setters, a cloned `Response` shared its chunks, and several classes, exceptions and checks of arguments were missing.

**Fix.** 59 of them now pass or are `unsupported`. `tests/platform/web/differences.txt` says why the other three cannot change a verdict.

**Cost.** A clone of a streamed body copies each chunk.

**Test.** `scripts/compare-platform web`, before and after the fix. CI runs the probes `database_event_and_cursor`, `cloned_response_has_its_own_chunks` and `invalid_calls`.

**Failed attempt.** The first fix wrapped every cloned stream, so a BYOB reader failed, as an independent test found. A byte stream is now split by its own `tee`, which copies: the probe `cloned_body_stays_a_byte_stream`.

## Differences from the journal

**An OPFS `File` was unreadable after a stream without a write,** although Chromium keeps the time of an unchanged copy, and reads it. Such a copy now keeps the version and the times of its source, which costs
three more calls for each stream with `keepExistingData`. The probe `opfs_stream_without_a_write_keeps_a_snapshot_readable` differed without the fix.

**Not a bug: a hidden tab is shown again after a minute.** No promise says that an engine must sync while it is hidden, so a tab that stayed hidden would fail correct engines. Chromium's throttling of a long-hidden
tab only delays its timers, as the fault `suspension` does.
