# A crash in `server/src/index.ts` was taken for the known one in `client/src/index.ts`

Found by an independent test of the gate, which passed a commit that moved a `TypeError` from the client to the backend.

**Cause.** [An earlier fix](bug-user-checkout-name-in-failure-kind.md) ignored the directory above `src`, which can be a checkout. It can also be a package.

**Fix.** The directory may differ only for a Rust file whose two kinds have the same qualified function name, which includes the crate.
Comparing the node's role was rejected: two packages can run on one node, and shared code can crash on either.

**Cost.** The gate fails closed. A known crash of a crate at the repository's root is a regression again in a checkout of another name,
if its function has no qualified name, as when it is inlined. Relative paths in kinds have since removed that cost.

**Test.** `directory_above_src_may_differ_only_within_one_crate`.
