# `ldd` ran a build's code without confinement

**Found by** an independent test of the operator's procedures. A build named one of its own blobs in a worker's cache as its program. That file's audit library created a file on the worker.

**Cause.** Any absolute program counted as an installed runtime and was given to an unconfined `ldd`. The dynamic loader executes audit libraries even when it only lists.

**Fix.** An absolute program is a runtime only if it lies within the runtime paths, and `ldd` is confined to those. The executor and the worker start no other program for a saved build.

**Test.** `audit_library_of_the_program_that_a_build_names_creates_no_file` in crates/syncsim-cli/tests/conformance/confinement.rs, inside and outside a runtime path.

**Rejected.** Reading `DT_NEEDED` ourselves executes nothing, but would repeat the loader's search rules.
