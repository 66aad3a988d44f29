# Any certificate read every team's queue

A review of the documented limits found that `get_farm_status` and `/metrics` gave any team, and the latter also any worker, each
team's name, campaigns and pending seeds.

**Fix.** A team gets only its own entries. A store node's certificate gets all series of the metrics. `farm status` on a farm's
directory asks once with each team's certificate, so it shows the operator what it did, against a leader of any release.

**Test.** `only_a_store_node_and_the_team_itself_see_its_queue`.

## The names in the registry

Every holder got the registry whole, because it is signed whole and passed on by any peer. Two designs were rejected first:

- A signed view for each team. A released client refuses a registry that lacks a record which it knows, so it would never learn a replaced node's address. Serving
  it the whole registry hides nothing, because any client can claim to be old. A released store node would take a rotated view for the whole, and forget revocations.
- Hashed names. A released store node could no longer enforce a team's revocation, the certificates name their teams, and a list of likely names undoes a hash.

**Fix.** The first design, with an answer to each objection:

- A view keeps a record without certificates for each team that its team has already been told of, so a released client accepts it. A new farm has no such teams.
- Views begin only when every store node has shown that it knows them, and end if one shows that it does not.
- Clients had also carried changes to nodes, which `add-team` and the renewal of a loopback farm rely on. So a view contains the whole registry, encrypted with a key that is only in the whole.

The registry has one signature for each view, and a node derives the view again. Embedding the views would have grown with the square of the number of teams.
The first version gave a team that the node did not list yet the old teams' names, which a test caught.
An independent review found that a directory from before views merged another team's record without certificates, and so revoked that team's newer key. Such records are now skipped
(`view_in_a_restored_directory_revokes_no_key_of_another_team`, seen to fail before).

**Cost.** A team's `registry.json` is larger than the whole, and its size shows roughly how many teams there are. A released client exchanges registries once on each connection, because it computes another tag.
One that has more names than its view takes no further registry.

**Tests.** `tests/registry/views.rs` of `syncsim-farm`; the former known-issue test failed before and passes now. By a script, a client of 0.2.0 followed a renewal, a revocation, a replacement and a rotation, in an
upgraded farm and in a new one.

**Workers** keep the whole registry. They must refuse a revoked team's request for metrics, and their key already downloads every team's builds.

## `add-team` on an upgraded farm

An independent test of the farm found that the first new team got the whole registry, and later kept those names. Only `publish` started the views, and only if every node answered.

**Fix.** `add-team` publishes a registry with views before it issues the key, because a node without one gives the whole to any team. A silent node no longer prevents views
if another has enabled protocol version 4, which takes a report from every node. A stopped farm on loopback gets the views through its directory.

**Cost.** The request `get_enabled_version`, and one publication by the first `add-team`.

**Test.** `team_that_is_added_to_an_upgraded_farm_learns_no_other_name`, for each release, with none, one and all of three nodes stopped. The former known-issue test failed before.

**A directory from before the views,** restored and changed twice without a node, started them again and gave later teams all names, as an independent test of the farm found. A merge took the settings
only from a higher version, and now also if it has none. Test: `directory_from_before_views_with_a_higher_version_keeps_them`. It was not run without the fix; the finder's script failed before.

**Not fixed while a store node runs an earlier release, or on separate machines while none answers.** No fix exists but to refuse the team. Either node has a registry without views, and gives it to any valid
certificate. A node cannot sign a view, and the team's view cannot bring it one, because the key to the whole registry inside is only in the whole. The releases promise that
`add-team` needs no node, and themselves hand out every name, so refusing would break a documented procedure for less than it costs. The command warns instead.
For the same reason, a node that missed the command hands out the names until it reaches a peer, as an independent test saw.

**Fixed later, in three parts.** "No fix exists" overlooked that a node need not answer at all.

1. A node whose registry has no views sends an empty one to a team that it does not list. Such a team was added later, so it never had the names.
2. Every publication starts the views, because nodes that cannot serve them are [no longer supported](farm-versions.md#one-previous-version). An operator's command that meets one stops.
3. A node of protocol version 4 lacks the first part. So on a farm that has ever lacked views, `add-team` needs every node's confirmation, or version 5 enabled, or a stopped farm on loopback. Otherwise it exits with 4.

Refusing only until the views have begun was rejected: `farm publish` can begin them while a node is away, and a node can come back with an old disk.
Farms that were created with views still need no node for `add-team`.

**Tests.** `node_that_has_missed_the_start_of_views_gives_a_new_team_nothing` and `team_is_not_added_while_a_silent_node_may_lack_the_views`.
