# A known panic was a regression in a checkout of another name

Found by an independent test of a user's workflow. A path outside the workspace keeps the directory above `src` as its package's name, and for a crate at a repository's root that is the checkout.

The first fix compared builds without that directory. That equated `client/src/lib.rs` and `server/src/lib.rs`, so [a later fix](bug-gate-packages-with-one-file-name-match.md) limited it to kinds with one qualified function name.
The problem's ID, and any kind without such a name, still depended on the checkout.

**Fix.** Only a directory that contains the project can be the checkout. A build records each such directory whose absolute path its files contain, and the executor replaces that name in a kind by the relative path: `../src/log.rs`.
A package beside the project keeps its name. A checkout below a directory `src`, as in `~/src/notes/log.go`, gave the user's name too; such a file now has only its name, as elsewhere.
The gate applies the current build's replacements to committed files and to the baseline, so those of an earlier release stay valid in a checkout of the same name.

An independent test of this fix found that `compare` did not, and called an unchanged crash of an earlier release's campaign new. It now does; only that test's script shows it.

**Rejected.** `--remap-path-prefix` changes the paths from which coverage and debuggers read the source, and does not reach a program that another tool has compiled. The record is a file of the build, because empty metadata marks a linked engine.

**Cost.** The ID of such a problem changes once. A build is scanned if an ancestor of its project has a directory `src`. A bare runner that is passed to `--engine` has no project directory, and keeps the name.

**Tests.** `panic_has_one_kind_and_problem_in_checkouts_of_any_name` and `kind_is_independent_of_the_checkout_and_differs_between_packages`. They were written after the fix; the two expected-failure tests
that the first replaces failed without it and passed with it. `directory_above_src_may_differ_only_within_one_crate` covers builds without a record.
