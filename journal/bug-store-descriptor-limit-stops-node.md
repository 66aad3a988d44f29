# A node without free file descriptors reported a failed disk

**Found:** by an independent test of the store, with about 1,010 idle connections under a limit of 1,024.

**Cause:** The server accepted connections up to the limit, and `EMFILE` at the next open was a fatal disk error.

**Fix:** The server leaves 64 descriptors unused, and further connections wait. An open that still lacks one waits and retries.

**Cost:** 64 fewer connections under a given limit.

**Test:** `idle_connections_leave_descriptors_for_files` in `syncsim-cli/tests/end_to_end/store_faults.rs`;
`only_a_lack_of_descriptors_is_retried`; the audit of operations.
