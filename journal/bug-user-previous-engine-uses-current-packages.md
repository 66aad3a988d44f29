# A previous version got the current npm packages

**Found by** an independent test of a user's workflow. A sibling checkout failed to bundle. A nested one was bundled with the current library, and PASS hid an upgrade bug.

**Cause.** A package counted as installed if any ancestor had a directory of its name. The ancestors of `CURRENT/../old` included `CURRENT`, and versions were never compared.

**Fix.** A package must come from the project or its workspace, never from outside its Git checkout, and must match package.json and npm's lock file. Otherwise `npm install` runs.

**Test.** The tests of crates/syncsim-executor/src/project/npm_packages.rs.

**Rejected.** `npm ls` alone ignores the lock file, and calls the `workspace:` ranges of pnpm invalid. `npm ci` before each build takes seconds and undoes `npm link`.

**Left.** A change of only yarn.lock or pnpm-lock.yaml is not noticed, nor is [a changed `file:` specifier](bug-npm-changed-specifier-not-noticed.md) there.

**The first fix was incomplete.** An independent test of it found five bugs. It ran `npm install` over a pnpm installation with an
override, which replaced the package or failed. It took an absent package of the lock file for current, although a hoisted or outer
one of that name was then bundled. And it checked an enclosing application only for packages from outside the checkout. Now another
manager's installation is never changed, an absent package must not be shadowed, and every enclosing package gets the same check.

The same test found three more, which are fixed too. A nested checkout got an outer package that only a sibling member declared. `npm install`
ran in a workspace's member and left the root's outdated package. And a fresh checkout of a pnpm project got the newest versions from npm, not
its locked ones; that is now refused.
