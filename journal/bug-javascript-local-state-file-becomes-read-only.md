# A leftover state file made a correct server fail

**Found by** an independent test of the hosts' fixes. A server appended to a file beside its module. Once a run on real Node had created that file, every seed failed with `EROFS`.

**Cause.** [The search for named files](bug-user-named-asset-missing-from-build.md) cannot tell a state file from an asset, and a build's files are read-only. Release 0.2.0 had the same fault for names with an extension.

**Fix.** A change of a build's file still gives `EROFS`, but a later failure is `unsupported`, with the path and the advice to delete the file.

**Cost.** An engine that handles `EROFS` and has an unrelated defect gets `unsupported` instead of a failure. The test server now tries its refused writes only without a defect.

**Test.** `typescript_node_defects::write_to_a_leftover_file_of_the_project_is_unsupported`. The expected-failure test showed the bug before the fix.

**Other options.** A writable copy would start the server on the data of the local run, which the oracles would blame it for. Hiding the file at its first write comes too late, because most servers read it first.
