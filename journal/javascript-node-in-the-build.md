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
