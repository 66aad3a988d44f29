# Platform tests differ without `unsupported`

**Found by** a review of the journal and the history. 62 web platform tests differ from Chromium, and 14 of CPython's tests fail in the process host, 3 of them because a child aborts on purpose. `headersTimeout` and `requestTimeout` of `node:http` never expire, and socket options for tuning have no effect.

**Cause.** The hosts implement these calls differently, or not at all, and do not report that.

**Fixed in the JavaScript host:** see [the web platform tests](bug-javascript-web-platform-differences.md) and [the request timeouts](bug-javascript-request-timeout-never-expires.md).

**Fixed in the process host.** Priorities, policies and affinities are kept for each thread, and their calls and `prlimit` check their arguments. `root` has a name, and a terminal
is `unsupported`. Buffer sizes limit connections within a node. scheduling_probes.py and socket_probes.py compare these with the real kernel; the two expected-failure tests
passed with the fix. No cost was measured. An independent test of it found `ESRCH` for a zombie, for init and for `prlimit` of a thread, which now have a probe too.

**The five remaining CPython tests.** Three have a child that aborts on purpose, which is a verdict by design. `memfd_create` fails as on a kernel without it, which [blames no program](bug-process-absent-call-blames-program.md).
One is [a wait loop](bug-process-wait-loop-times-out.md).

**Not fixed** for buffer sizes between two nodes: [process_socket_buffer_size_is_ignored](../tests/known-issues/bugs/process_socket_buffer_size_is_ignored). A simulated stream has a window of 128 KiB, and reports
progress only for each half of it, so a smaller limit in the host would wait forever. Only a program that sets both sizes below that window sees more room than on Linux.
The files `differences.txt` of tests/platform list the differences; CI runs neither suite. See [Where the browser platform differed from Chromium](chromium-fidelity.md) and [Fidelity of the process host](linux-fidelity.md).
