# A leftover state file makes a correct server fail

**Found by** an independent test of the hosts' fixes. A server appends to a file beside its module. Once a run on real Node has created that file, every seed fails with `EROFS`.

**Cause.** [The search for named files](bug-user-named-asset-missing-from-build.md) takes every string literal of such a module for a file name, and a build's files are read-only. Release 0.2.0 did so only for names with an extension.

**Not fixed.** `tests/known-issues/bugs/javascript_local_state_file_becomes_read_only` is expected to fail.
