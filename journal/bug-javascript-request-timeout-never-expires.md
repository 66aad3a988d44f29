# The request timeouts of `node:http` never expired

**Found by** a review of the journal and the history. A server kept an incomplete request forever, where Node answers with 408.

**Cause.** Node examines its connections with a real timer and the real clock, so the host had removed that check.

**Fix.** The host records when each request began, and makes the same check on virtual time. Its timer runs only while a request is incomplete.

**Cost.** One timer in each `connectionsCheckingInterval`, 30 s by default, in which a server has a new connection or a partial request.

**Test.** The probe `request_timeouts`, and `typescript_node_defects::only_an_incomplete_request_expires`. The expected-failure test showed the bug before the fix.
