# A TypeScript build of the first release could not reach a newer backend

**Found by** an independent test that followed the manual as a new user. As `--previous-engine`, such a build of the template failed `convergence` in 2 of 6 seeds.

**Cause.** A saved build has its own host. That release sent `fetch` and `WebSocket` as messages in a private format, and later ones serve HTTP on byte streams.

**Fix.** Such a combination is refused with exit status 2, and the advice to pass the old project, which is built with the current host. A build that uses only `node.connect` is accepted.

**Cost.** The manual no longer promises that every saved TypeScript build works as a previous version.

**Test.** `typescript_node_defects::previous_build_with_the_framing_of_the_first_release_is_refused`. This was not run alone without the fix; the finder's script failed before it, and passes now.

**Other options.** Translating the old format would add a second implementation of both protocols for one release.
