# With npm, twelve changes left an outdated package in the build

**Found by** an independent test of a user's workflow. Each declared a defective version of a library, and the campaign passed with the installed one.

| Cause | Fix |
| --- | --- |
| A link of the lock file has no version, and every installed link was taken for `npm link` | A link must have its locked target. Only one that leaves the checkout is the user's choice. |
| Only the project and its ancestors were checked | Linked packages and workspace members are visited too, again after each installation |
| Every directory below a workspace was a member | Its patterns decide |
| `optionalDependencies`, `peerDependencies` and `overrides` were not read | The lock file is compared for the first two, and `npm ls` for overridden packages |
| Without a lock file only ranges were checked | `npm ls` checks every specifier |
| A linked `node_modules` gave another checkout's members | It needs an installation |

A project of Yarn 4 without `.yarnrc.yml` was taken for npm's, which rewrote its yarn.lock. The lock file's format now identifies it, and Bun's is recognized too.

**Rejected.** A stamp of all manifests would run `npm install` at the first build of every project, and undo `npm link`.

**Cost.** One `npm ls --all` for each package with `overrides`. A project below a workspace that is no member gets its own installation.

**Tests.** The last five of `npm_packages/tests.rs`, which we did not run without the fix. The tester's script gave PASS for 12 of 12 cases before it, and exit status 1 for all after it.
