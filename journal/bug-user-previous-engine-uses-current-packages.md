# A previous version got the current npm packages

**Found by** an independent test of a user's workflow. A sibling checkout failed to bundle. A nested one was bundled with the current library, and PASS hid an upgrade bug.

**Cause.** A package counted as installed if any ancestor had a directory of its name. The ancestors of `CURRENT/../old` included `CURRENT`, and versions were never compared.

**Fix.** A package must come from the project or its workspace, never from outside its Git checkout, and must match package.json and npm's lock file. Otherwise `npm install` runs.

**Test.** The tests of crates/syncsim-executor/src/project/npm_packages.rs.

**Rejected.** `npm ls` alone ignores the lock file, and calls the `workspace:` ranges of pnpm invalid. `npm ci` before each build takes seconds and undoes `npm link`.

**Left.** A change of only yarn.lock or pnpm-lock.yaml is not noticed.
