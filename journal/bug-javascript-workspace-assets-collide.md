# A file outside a project was replaced by one inside it

**Found by** an independent test that followed the manual as a new user. `../src/settings.json` and `src/settings.json` both became `/src/settings.json`, and a defective engine passed.

**Cause.** The project's directory is the engine's root, so a path loses its leading `..`, and the last file won.

**Fix.** Reading a path that different files share is `unsupported`, and so is starting such a worker.

**Cost.** None measured.

**Test.** `typescript_node_defects::file_outside_the_project_is_not_mistaken_for_one_inside`. This was not run alone without the fix; the finder's script failed before it, and passes now.

**Other options.** Refusing the build would also refuse files that a literal names by chance. Another root would change every documented path.
