# A changed `file:` specifier of a Yarn project is not noticed

**Found by** an independent test of [the check of npm packages](bug-user-previous-engine-uses-current-packages.md). package.json moved from one tarball to a defective one. The old package was bundled, and the campaign passed.

**Cause.** Without npm's lock file, `has_version_outside_range` checks only specifiers without `:` and `/`. By reading, Git tags, URLs and aliases are skipped too. The versions of yarn.lock and pnpm-lock.yaml are never compared.

**Not fixed.** `tests/known-issues/bugs/npm_changed_specifier_not_noticed` is expected to fail. It writes Yarn's files itself, so it needs no Yarn.
