# An unfinished local run left private keys in its output directory

**Found.** A review of the manual, which admitted it and told users to exclude `farm/` from their artifacts. A workflow that uploads the whole directory
published the authority's key and that of every role.

**Cause.** The local farm was generated like a shared one, with each key beside its configuration file.

**Fix.** The store's data depends on the cluster ID and on no key. So each start of a local farm issues a new authority and new keys in a private directory of
`TMPDIR`, and points the configuration files at them. No key is written to the output directory at any moment, so a SIGKILL leaves none there either. The directory is deleted when
the command ends, or after a kill by the next command, as an extracted build is. A start also deletes the keys and registries that an earlier release has left.

**Other options.**

| Option | Why not |
| --- | --- |
| Keys in the user's state directory | A directory that CI restores on another machine needs new keys anyway. The state directory may be read-only, would keep the keys of every abandoned campaign, and would need its own protection from engines, which `TMPDIR` has. |
| Deleting the keys when the command ends | A CI job's timeout kills the command, and then uploads the directory. |
| `memfd_create` | It needs Linux. |

**Cost.** A resumption generates three more keys and certificates.

**Test.** `local_keys.rs` of the end-to-end tests. It replaces `ci_page.rs`, which required that the keys exist and that the workflows exclude them.
