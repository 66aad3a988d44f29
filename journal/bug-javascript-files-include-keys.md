# `syncsim.files` put a farm's private keys into a build

**Found by** an independent test that followed the manual as a new user, with `"files": ["."]`.

**Cause.** Only the hosts with a `syncsim.toml` left out the directories that syncsim writes.

**Fix.** The bundler applies the same rule beneath a listed directory, and also leaves out `.git` and `.syncsim`.

**Cost.** None measured.

**Test.** `typescript_node_defects::listed_directory_omits_keys_and_output_directories`. This was not run alone without the fix; the finder's script failed before it, and passes now.
