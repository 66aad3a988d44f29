# A changed `file:` specifier of a Yarn project is not noticed

**Found by** an independent test of [the check of npm packages](bug-user-previous-engine-uses-current-packages.md). package.json moved from one tarball to a defective one. The old package was bundled, and the campaign passed.

**Cause.** Without npm's lock file, `has_version_outside_range` checks only specifiers without `:` and `/`. By reading, Git tags, URLs and aliases are skipped too. The versions of yarn.lock and pnpm-lock.yaml are never compared.

**Fix.** Each manager records what it has installed: `.yarn-integrity`, `.yarn-state.yml` or `.pnpm/lock.yaml`. `lock_files.rs` compares that record with the lock file, and the lock file or the record with package.json.
We ran it on workspaces that Yarn 1.22, Yarn 4 and pnpm 9 had installed: each was refused after a changed specifier and after a restored lock file, and built after its `install`.

**Rejected.** Running the manager with `--frozen-lockfile` needs it in `PATH`, and changes `node_modules`.

**Cost.** A YAML parser, `serde_norway`.

**Test.** `changed_specifier_or_lock_file_of_another_manager_needs_an_installation`. The earlier expected-failure test showed the bug; the regular test was written after the fix.

A test of this fix found that a changed catalog or `resolutions` was still missed, and that `npm ls` refused every tag such as `latest` in another manager's installation. Both are fixed, and were rerun with Yarn 1, Yarn 4 and pnpm 10.
Tests: `changed_catalog_or_resolution_needs_an_installation` and `tag_of_another_manager_needs_no_installation`.

**`pnpm --filter NAME remove`** leaves the removed packages in pnpm's record, so the build was refused until a plain `pnpm install`. An entry that the lock file lacks now counts only through the package or importer that depends on it.
Test: `removed_package_of_pnpm_needs_an_installation_only_while_it_is_linked`. The earlier test's `ms` had no dependent, which no installation has except as such a leftover; it now has one, and the same expectations.

**Bun** was a lead of that test, and reproduced: after a changed `bun.lock` the outdated packages were built. Bun keeps no record, so `bun_lock.rs` resolves each direct and indirect dependency and compares its version.
Test: `changed_lock_file_of_bun_needs_an_installation`. Both tests were written after the fixes. We ran the programs before and after on real workspaces of pnpm 9, pnpm 10 and both linkers of Bun 1.3.

**`pnpm --filter OTHER add`** was a lead too, and reproduced with pnpm 9 and 10, but not with 8. After a `git pull` had moved `ms` from 2.1.2 to 2.1.3 within its range, that command copied the engine's importer into pnpm's record
without linking it, and 2.1.2 was built. So the record alone proves nothing about a link. Each direct dependency is now resolved, and needs the locked version and a snapshot in the record. An indirect one was already refused.
Test: `filtered_installation_of_pnpm_leaves_other_packages_outdated`, written after the fix. The real workspaces built before the fix, are refused after it, and build after `pnpm install`.

**`bun.lockb`** was not read, so a version that changed within its range was not noticed. `bun bun.lockb` prints it in the format of Yarn 1, which we parse already. That text names an alias by its package, and can repeat a pattern.
A parser of the binary format was rejected, because it is a dump of Bun's memory. The cost is that such a project needs `bun` in `PATH`. Test: `changed_binary_lock_file_of_bun_needs_an_installation`, written after the fix.
A real project of Bun 1.1 with an outdated `ms` built before the fix, is refused after it, and builds after `bun install`.
