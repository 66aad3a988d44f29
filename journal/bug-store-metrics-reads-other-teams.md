# Any certificate read every team's queue

A review of the documented limits found that `get_farm_status` and `/metrics` gave any team, and the latter also any worker, each
team's name, campaigns and pending seeds.

**Fix.** A team gets only its own entries. A store node's certificate gets all series of the metrics. `farm status` on a farm's
directory asks once with each team's certificate, so it shows the operator what it did, against a leader of any release.

The names of the teams are still in the registry, which every holder gets whole because it is signed whole and passed on by any
peer. Hiding them needs another format, which the released programs could not enforce.

**Test.** `only_a_store_node_and_the_team_itself_see_its_queue`.
