# After a failed `connect`, the next one gave `EISCONN`

**Found.** An independent test of the process host. A correct client that repeats `connect` on one socket failed 8 of 10 seeds.

**Cause.** A failed attempt left the socket in the state `Connected`, and nothing recorded whether `connect` had reported its result.

**Fix.** The socket records that. The next `connect` returns 0 once, or returns the error and disconnects the socket.

**Cost.** None.

**Test.** The probe `repeated_connect` of tests/conformance/process/semantics, blocking and nonblocking, on Linux and in the host.
