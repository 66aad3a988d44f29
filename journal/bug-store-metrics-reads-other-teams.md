# Any certificate read every team's queue

A review of the documented limits found that `get_farm_status` and `/metrics` gave any team, and the latter also any worker, each
team's name, campaigns and pending seeds.

**Fix.** A team gets only its own entries. A store node's certificate gets all series of the metrics. `farm status` on a farm's
directory asks once with each team's certificate, so it shows the operator what it did, against a leader of any release.

**Not fixed.** The names of the teams are still in the registry, which every holder gets whole because it is signed whole and passed on by any peer. Two designs
were worked through, and neither is compatible with the released programs:

- A signed view for each team. A released client refuses a registry that lacks a record which it knows, so it would never learn a replaced node's address. Serving
  it the whole registry hides nothing, because any client can claim to be old. A released store node would take a rotated view for the whole, and forget revocations.
- Hashed names. A released store node could no longer enforce a team's revocation, the certificates name their teams, and a list of likely names undoes a hash.

**Test.** `only_a_store_node_and_the_team_itself_see_its_queue`.
