# An invalid `platform` was accepted

**Found.** An independent test that followed the manual as a new user. With `"platform": "neutral"`, the unchanged template failed `convergence`.

**Cause.** The keys of `syncsim` in package.json were checked, but not their values.

**Fix.** Each value is checked, and the message names the key and what it expects.

**Cost.** None.

**Test.** `typescript_node_defects::invalid_setting_is_named`.
