# A known panic was a regression in a checkout of another name

Found by an independent test of a user's workflow. A path outside the workspace keeps the directory above `src` as its package's name, and for a crate at a repository's root that is the checkout.

Builds are now compared without that directory. We did not remove it from the kind: it names the crate of a dependency, and saved builds shorten their own paths. So the kind and the problem's ID still
have the name. The cost is that `client/src/lib.rs` and `server/src/lib.rs` are told apart only by function and message.

Test: `panic_keeps_its_identity_in_another_build_of_its_source`.
