# A previous version lent its keepalive to the new one

**Found by** an independent test of composite builds. A new version with a keepalive of 2 h and no heartbeat passed beside a previous version with 60 s.

**Cause.** The contracts were combined with `min`, and the world had one `transport_timeout`. The value describes a transport, so the shorter one is the kinder.

**Fix.** Each process gets the timeout of its own version and service. The combined contract shows the longest. The table is not serialized, so no format changes.

**Test.** `each_part_keeps_its_transport_timeout` in hosts/composite/src/contract.rs, and `keepalive_is_that_of_the_part_that_a_process_runs` in crates/syncsim-core/tests/simulator/idle.rs.

**Rejected.** `max` alone passes the reproduction, but blames a correct new version that relies on its 60 s beside an old one with heartbeats.

**Cost.** A rebuilt composite build whose parts differ in the timeout has other trace hashes.
