# The local farm of `syncsim run`

## Problem

`run` must use the same store and worker processes as a fleet, yet finish 100 small seeds in under a second, leave
no process behind when it is killed, and survive the death of any of its nodes.

## Options

| Question | Options | Choice and reason |
| --- | --- | --- |
| Nodes | Threads of the command; processes | Processes. With threads, killing a node could not be tested, and a local run would exercise other code than a fleet. |
| Ports | Pick a free port and let the node bind it; the parent binds and passes the socket | The parent binds port 0 and passes the listener as the store's stdin. Nothing can take the port between choosing and binding or during a restart, and a client that connects early waits in the backlog instead of backing off. As stdin it needs no `unsafe`. |
| Orphans | A pipe that closes with the parent; the parent-death signal; polling the parent's ID | The last two. A paused process never reads its pipe, but SIGKILL from the kernel ends it. Polling covers other systems, and a parent that died before the child asked for the signal. |
| Finding nodes | Search by name; process ID files; locked process ID files | Locked files. An unlocked one outlives its process, and `farm down` would then signal whatever has reused the ID. |
| Stopping | SIGTERM and wait; SIGKILL | SIGKILL. Everything confirmed is on disk, so this is only the crash that the store must survive anyway. |
| Workers | One; two; one per core | Two. One worker was no faster (below), and with two the campaign continues while one is paused. |

## Measurements

`scripts/benchmark-commands startup` on an otherwise idle 32-core AMD EPYC VM, three alternating rounds of 20 runs,
median seconds of each round:

| 100 seeds of small.toml | Workers download the build (55c8a3e) | The command writes it into their cache (5b32918) |
| --- | --- | --- |
| Default | 0.324, 0.302, 0.332 | 0.277, 0.297, 0.290 |
| 1 worker | 0.322, 0.328, 0.354 | 0.305, 0.326, 0.306 |
| 2 jobs | 0.404, 0.434, 0.452 | 0.397, 0.399, 0.410 |
| 3 store nodes | 0.394, 0.417, 0.448 | 0.372, 0.386, 0.381 |

Filling the cache gains about 30 ms, or 10%. The first working version already met the target, so nothing else was
tuned. A system call trace on a loaded machine showed the rest of the fixed cost: about 30 syncs before the first
lease, starting the runner once in the command to validate the input, and uploading the 7 MB build.

## What was wrong at first

- The generated keys and configuration were renamed into place but never synced. After a power loss the store could
  have had its verdicts and no certificate. The system call trace showed it; the tree is now synced before first use.
- `--timeout` could end before the campaign was confirmed, and then left no `summary.json`. A local submission is no
  longer subject to it.
- The export blocks the main thread, so Ctrl-C was ignored until it ended. A task on another thread now exits at once,
  which is safe because every file is replaced atomically.
- Killed workers left their extracted builds in the temporary directory. The command now deletes them.
