# A known panic was a regression in a checkout of another name

Found by an independent test of a user's workflow. A path outside the workspace keeps the directory above `src` as its package's name, and for a crate at a repository's root that is the checkout.

Builds are now compared without that directory. We did not remove it from the kind: it names the crate of a dependency, and saved builds shorten their own paths. So the kind and the problem's ID still
have the name. That equated `client/src/lib.rs` and `server/src/lib.rs`, so [a later fix](bug-gate-packages-with-one-file-name-match.md) limits it to kinds with one qualified function name.

Test: `directory_above_src_may_differ_only_within_one_crate`.

**Not fixed** for the ID, and for a kind without a function: [problem_id_contains_checkout_name](../tests/known-issues/bugs/problem_id_contains_checkout_name) and
[gate_checkout_name_makes_regression](../tests/known-issues/bugs/gate_checkout_name_makes_regression).
Two designs were rejected without being built. `--remap-path-prefix` gives the package's name, but also changes the paths of the line tables, from which
coverage and debuggers read the source. A map from directories to packages in the build's metadata would outdate every committed file of a checkout that is not named after its crate.
