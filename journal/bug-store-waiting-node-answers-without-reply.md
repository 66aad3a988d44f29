# A superseded store node answered clients without a reply

**Found by** the farm's audit in CI, in one run of several. Its fault `replace_running_node` had just started a second process as node 1, and its client could not parse the
first one's answer.

**Cause.** A node that hears of another run of itself waits for a request of a peer before it recovers again. Meanwhile it answered every request with the status 503 and no
body, but each answer to an RPC must be a reply. The wait is short, so the audit rarely hit it.

**Fix.** It answers RPCs with `unavailable`. Only the paths of peers end the wait.

**Test.** `server::tests` in the store. It was first run with the fix.
