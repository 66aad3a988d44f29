# `unread_storage` failed a backend that got no request

**Found.** An independent test of the oracles. A stateless backend started from a backup, and was restored without data before any request.
1 of 500 seeds failed.

**Cause.** Any start with stored data counted, although another start served the new clients.

**Fix.** The start that runs at the end must have stored data.

**Cost.** None.

**Test.** `access::stateless_backend_need_not_read_its_storage_in_a_start_without_requests` in tests/verdicts.
