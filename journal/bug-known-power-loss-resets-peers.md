# Power losses never tested a client that needs a reset to notice a dead backend

**Found.** An independent test of the documented limits. A client waited for notifications on an idle socket without a keepalive, and the
backend lost power 3 times. 60 of 60 seeds passed.

**Cause.** Every stop of a process reset its connections, but a real power loss is silent.

**Fix.** A power loss of the plan breaks a connection silently if the peer has no keepalive or `transport_timeout` below
`max_convergence_time`. That peer learns of it when it sends. The contract must have `half_open_connection`, so no engine gets a condition
that it has not declared.

**Cost.** Such engines get other trace hashes, and a backend without a keepalive keeps the connections of clients that have lost power.

**Test.** `streams::power_loss_resets_an_idle_stream_only_when_it_sends` in the simulator tests of the core. It was not run without the
fix; the case above was run with both.

**Other options and limits.** Making every power loss silent would change nearly every saved plan with a crash, and would only delay the
notice of the other peers, which `half_open_connection` tests. Connections between two services keep their reset, because no other fault
makes them half-open.
