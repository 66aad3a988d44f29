# A changed `file:` specifier of a Yarn project is not noticed

**Found by** an independent test of [the check of npm packages](bug-user-previous-engine-uses-current-packages.md). package.json moved from one tarball to a defective one. The old package was bundled, and the campaign passed.

**Cause.** Without npm's lock file, `has_version_outside_range` checks only specifiers without `:` and `/`. By reading, Git tags, URLs and aliases are skipped too. The versions of yarn.lock and pnpm-lock.yaml are never compared.

**Fix.** Each manager records what it has installed: `.yarn-integrity`, `.yarn-state.yml` or `.pnpm/lock.yaml`. `lock_files.rs` compares that record with the lock file, and the lock file or the record with package.json.
We ran it on workspaces that Yarn 1.22, Yarn 4 and pnpm 9 had installed: each was refused after a changed specifier and after a restored lock file, and built after its `install`.

**Rejected.** Running the manager with `--frozen-lockfile` needs it in `PATH`, and changes `node_modules`.

**Cost.** A YAML parser, `serde_norway`.

**Test.** `changed_specifier_or_lock_file_of_another_manager_needs_an_installation`. The earlier expected-failure test showed the bug; the regular test was written after the fix.

A test of this fix found that a changed catalog or `resolutions` was still missed, and that `npm ls` refused every tag such as `latest` in another manager's installation. Both are fixed, and were rerun with Yarn 1, Yarn 4 and pnpm 10.
Tests: `changed_catalog_or_resolution_needs_an_installation` and `tag_of_another_manager_needs_no_installation`. After `pnpm --filter NAME remove`, the build still asks for one plain `pnpm install`.
