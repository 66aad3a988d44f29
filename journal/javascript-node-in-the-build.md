# Node in the build

## Problem

A TypeScript build ran the installed Node, of which it checked only the major version. So a failure that depends on Unicode tables or on the size of stack frames
[did not replay](bug-javascript-replay-differs-on-node-minor-version.md) under another minor version, and an operator had to install each team's version on every worker.

## Design

The build has the executable that `process.execPath` names, and each library that `process.report` lists, except the parts of the C library. Asking Node itself also
works behind the shim of a version manager. They are ordinary files with a relative command, so workers of earlier releases run such a build, and a farm stores them once.

| Option | Why not |
| --- | --- |
| The C library and its loader too, as in the process host | The runner needs the machine's C library anyway, and `process.execPath` would be the loader. |
| A Node that syncsim pins and downloads | A build would need a network, and would not test the version that the team deploys. |
| A compressed Node, unpacked by the runner | A confined runner writes no file, so each would have its own 100 MB in memory. |
| Only its digest in the build file | A copied output directory would not replay. |

Debian's and Fedora's Node read some of their own modules from `/usr`, and on macOS libraries have absolute paths. Such builds use the installed Node as before.

## Cost

The template's build grew from 26 to 124 MiB, and so does `builds/` of each output directory, unless another one has the same build. These are CPU seconds, as the median of three alternating runs of
one release build, on a machine with a load of 150. A stand-in for Debian's Node gave the builds without it.

| Command | Without Node | With Node |
| --- | --- | --- |
| `syncsim build` | 1.9 | 2.4 |
| `syncsim run` of 4 `quick` seeds, from the project | 4.4 | 6.0 |
| `syncsim trace` of one edit, from the build file | 0.9 | 1.0 |

The goal was no noticeable cost, and is missed for a small run. That run writes Node four times: for the command's own runner, to the worker's cache, to the store and to the output directory. It hashes it about ten times.
Compressing the upload to the local store took another 0.9 s, and is now skipped. Hard links from the user's cache would save two of the writes, but each new link makes every other user of that inode hash it again. That was not tried.
