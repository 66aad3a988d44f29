# The time of CI

**Problem.** `.ci/run` took 32 minutes and 41 GB on 32 cores. Its phases were serial: the linters, the release build, 15 scripts in alphabetical order and four at a time,
the workspace's tests, and two installations of Node. The script that compiled three old releases started second to last.

**Result.** 18 minutes 5 s in a fresh clone on an otherwise idle machine of 32 cores, with the packages' downloads cached. The checkout peaked at 26 GB. That is one run, with more
tests than before; one test lost a race in it. The jobs used 474 CPU minutes, so the limit is 14.8 minutes and the machine was 82% busy. The changes were not timed one by one.

| Change | What it removes |
| --- | --- |
| One list of jobs with dependencies, and the linters beside it | The idle cores at the end of each phase |
| Clippy has its own target directory | Its wait for Cargo's lock, and the tests' wait for it |
| No Cargo feature for the conformance suite | A second build of the CLI and its tests |
| Rolling upgrades from the previous release only | Two builds of about 12 CPU minutes each, and two audits. `upgrade.sh --all-releases` still tests the others. |
| Two test programs have one engine type each | Each took over 4 CPU minutes, and they were the last two of the build. Now both together compile and run in 3.5. |
| No line tables for crates that no runner contains, and only line tables for the adapters | Disk space: the farm simulation's test program went from 172 to 109 MB. |

## Where the time goes now

| Jobs | CPU minutes |
| --- | --- |
| The workspace's two builds | 158 |
| The conformance suite | 55 |
| The workspace's tests | 52 |
| Mutants | 37 |
| Linters | 33 |
| The installation and the tutorial; the audit | 21; 20 |
| The other 16 jobs | 98 |

No suite can start in the first 337 s, and most wait until 543 s for the release build, which competes with the first suites. The machine is busy throughout, so only less work helps.
The simulator is generic over the engine, so every engine type of every test program and project compiles it again. An erased engine type for tests is the largest untried gain.

## Options that lost

| Option | Why |
| --- | --- |
| GNU make, with its job server | It would bound the compilers' threads, but cannot prefer the builds that the suites wait for, and reports no CPU time. Not built. |
| sccache, or old releases cached outside the clone | A new machine has neither cache. Not built. |
| nextest for the conformance suite | Its tests share each project's build within one process, and concurrent builds of one project collide. |

## Wrong guesses

- **`--tests --test NAME` does not add a target that has `test = false`;** the first option wins. The build job passed while the conformance suite did not compile. The pattern `--test '*'` selects them all.
- **`--manifest-path` ignores the project's `.cargo/config.toml`.** The peer benchmark needs its flags from there, so the lint changes into each project.
- **A lint wrote into the TypeScript template,** which the CLI embeds. That was harmless while the phases were serial; beside the tests, it would make Cargo link the programs again.
- **`nice` on the adapters' build made it the last job,** from 0 to 1,024 s, with its suite ending at 1,085 s. All other jobs had ended at 1,031 s.

## With triage on the farm, phone clients, subscriptions and bandwidth

One run at 1895c11c, in a fresh clone on 32 cores, took 15:53 minutes, 404 CPU minutes and 26 GB. Debian's packages were already installed. A small build and a short campaign ran beside it, and its last linter stopped early.
