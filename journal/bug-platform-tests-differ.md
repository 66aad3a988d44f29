# Platform tests differ without `unsupported`

**Found by** a review of the journal and the history. 62 web platform tests differ from Chromium, and 14 of CPython's tests fail in the process host, 3 of them because a child aborts on purpose. `headersTimeout` and `requestTimeout` of `node:http` never expire, and socket options for tuning have no effect.

**Cause.** The hosts implement these calls differently, or not at all, and do not report that.

**Fixed in the JavaScript host:** see [the web platform tests](bug-javascript-web-platform-differences.md) and [the request timeouts](bug-javascript-request-timeout-never-expires.md).

**Not fixed.** Each other kind has one test: [process_scheduler_calls_have_no_effect](../tests/known-issues/bugs/process_scheduler_calls_have_no_effect) and
[process_socket_buffer_size_is_ignored](../tests/known-issues/bugs/process_socket_buffer_size_is_ignored).
The files `differences.txt` of tests/platform list them; CI runs neither suite. See [Where the browser platform differed from Chromium](chromium-fidelity.md) and [Fidelity of the process host](linux-fidelity.md).
