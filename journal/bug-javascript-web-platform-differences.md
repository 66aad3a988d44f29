# 62 web platform tests differed without `unsupported`

**Found by** the comparison with web-platform-tests in Chromium.

**Cause.** Cursors had setters, a cloned `Response` shared its chunks, and several classes, exceptions and checks of arguments were missing.

**Fix.** 59 of them now pass or are `unsupported`. `tests/platform/web/differences.txt` says why the other three cannot change a verdict.

**Cost.** A clone of a streamed body copies each chunk.

**Test.** `scripts/compare-platform web`, before and after the fix. CI runs the probes `database_event_and_cursor`, `cloned_response_has_its_own_chunks` and `invalid_calls`.

**Failed attempt.** The first fix wrapped every cloned stream, so a BYOB reader failed, as an independent test found. A byte stream is now split by its own `tee`, which copies: the probe `cloned_body_stays_a_byte_stream`.
