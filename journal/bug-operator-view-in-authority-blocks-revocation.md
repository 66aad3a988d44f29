# A team's view in `authority/` blocked every revocation

**Found:** by an independent test of the operator's procedures. It replaced a damaged `authority/registry.json` with a team's copy, which the error message allowed. Every later change exited with 4,
and each team's directory got all names.

**Cause:** The authority took the view for its registry, and signed whole registries that were marked as views. No node accepts those.

**Fix:** The authority refuses a view, and names the directories that have the whole. So does a store node or worker whose only copy is one, which would have started without revocations.

**Cost:** None.

**Test:** `only_a_team_takes_a_view_as_its_registry`. It was not run without the fix; the finder's script failed before.
