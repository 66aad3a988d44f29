# A long round trip between store nodes stops the farm

**Found by** an independent test of the store, with delay proxies between three nodes, on a machine under load. Round trips of 300 and 400 ms worked, also after a kill of the leader.
At 500 and 600 ms `run` exited with 4, and at 1,000 ms no leader served. No data was lost, and no reply was wrong.

**Cause.** openraft abandons a vote after the minimum election timeout, 400 ms, and a leader's lease lasts for the maximum, 800 ms.

**Fix.** `election_timeout` in store.toml. openraft reads it once, when it starts, so it cannot adapt. Higher constants would delay every farm's failover. The heartbeat interval and the time after which a leader
without a majority stops answering follow it. Requests between nodes get four times its excess over the default more. So does a starting node's query for its peers' registries, whose 1 s would otherwise
end before the first answer and let an outdated registry in.

In the farm simulation, eight seeds of each row ran one campaign, and then another during which the leader lost its power:

| Round trip; election timeout | Elections without a fault | With it |
| --- | --- | --- |
| 700 ms; 400 ms | 35 to 45, or the run did not end | 12 to 44 |
| 700 ms; 800, 1,000 or 1,500 ms | 0 | 1 |
| 2 s; 400 ms | The run did not end | |
| 2 or 3.5 s; 4 s | 0 | 1 |

With real processes and delay proxies, once each on a loaded machine:

| Round trip; election timeout | First leader | Submission with a build of 29 MiB; without | After a kill of the leader |
| --- | --- | --- | --- |
| 700 ms; 400 ms | None served within 60 s | Exit status 4 | |
| 700 ms; 1.4 s | 11 s | 27 s; 3.5 s | `campaign status` gave up after 10 s. The campaign ended. |
| 2 s; 4 s | 34 s | 140 s; 8 s | The same, after 15 s |

**Not fixed:** commands do not know the setting. At 2 s, `farm status` gives up on a healthy leader after 3 s: [store_long_round_trip_fails_farm_status](../tests/known-issues/bugs/store_long_round_trip_fails_farm_status).
