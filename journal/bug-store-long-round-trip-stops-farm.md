# A long round trip between store nodes stops the farm

**Found by** an independent test of the store, with delay proxies between three nodes, on a machine under load. Round trips of 300 and 400 ms worked, also after a kill of the leader.
At 500 and 600 ms `run` exited with 4, and at 1,000 ms no leader served. No data was lost, and no reply was wrong.

**Cause.** openraft abandons a vote after the minimum election timeout, 400 ms, and a leader's lease lasts for the maximum, 800 ms.

**Not fixed:** [store_long_round_trip_stops_farm](../tests/known-issues/bugs/store_long_round_trip_stops_farm). openraft reads both values once, when it starts; its runtime configuration only has switches.
Higher constants would move the limit without removing it, and delay every farm's failover by the same factor. That was not tried. The limit is among the assumptions of docs/farm/guarantees.md.
