# Confinement

## Problem

Under `farm up`, a stdio engine could read `authority/ca.key`, the worker's key and other teams' keys. Containment could not
help: a build brings its own runner, so the code that installs containment belongs to the team. The boundary has to be in
place before `exec`, and must need no privilege.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not, or why |
| --- | --- |
| User, mount, PID and network namespaces | They hide the most, `/proc` included, but Docker's default profile refuses them |
| A user account for each team | Needs root and set-up, and does nothing for `replay` |
| A thread that restricts itself and then spawns, without `unsafe` | The engine would share a Landlock domain with a thread of the worker, and could trace it |
| **Landlock and seccomp between `fork` and `exec`** | No privilege, and it covers released builds |

## What each mechanism covers

| Gap in Landlock | Until ABI | Closed by |
| --- | --- | --- |
| `truncate`, and `open` with `O_RDONLY` and `O_TRUNC` | 3 | seccomp |
| TCP; later other sockets | 4 and later | seccomp: no `socket`, and no datagram pair, which can send to any address |
| `ioctl` on devices; file attributes | 5; all | seccomp: seven requests, and no `open` with access mode 3 |
| Signals | 6 (Linux 6.12) | The signal supervisor |
| `chmod`, `chown`, `utime`, extended attributes | All | seccomp |
| `prlimit`, priority and affinity of another process | All | seccomp: only process 0 |

seccomp lists what is allowed, so a call of a later kernel is absent and not open. The development kernel has ABI 11. The test
runs ABIs 1 to 6 on it by requesting only their rights; no older kernel was booted.

**Signals.** Denying `kill` is no option, because a runner kills its tasks, and no filter knows their IDs. Below ABI 6 the
runner starts a session, and a thread of the worker answers seccomp notifications by comparing session IDs.

**Keys beneath a runtime path.** Landlock has no rule that denies. A directory that contains a protected path is replaced by its
other entries, without symbolic links, whose rules would apply to their targets.

**Runtime paths.** Allowing the parent of each `PATH` entry was the first idea. That is the home directory for `~/bin`, and
holds credentials for `~/.cargo/bin`, so only named entries beside `bin` and `shims` are allowed. All of `/usr` is no good
either: containers keep their projects in `/usr/src`. Checked by campaigns: Python from pyenv, conda, a virtual environment and
Debian; Node from conda and Debian; a released stdio build; root and an unprivileged user.

**`/proc`.** The stdio runner reads its child's `stat`, and the child's ID is unknown when the rules are made. So such builds may
read files of `/proc`. Landlock's tracing rule still hides other processes' memory, environment and descriptors, but not their command lines.

**No writable directory.** The stdio protocol already forbade real files. A scratch directory would carry state between executions.

**Root.** The bounding set is reduced, not the permitted one. An `exec` that would gain capabilities resets the personality, so
the runner might execute itself forever to turn address randomization off. That was reasoned, not tried.

## Farms with several teams

A worker reports why it cannot confine, and the leader decides, because only it knows the teams. Refusing at submission is not
enough in a mixed fleet, so leases are filtered too. A wasm campaign is exempt, which needed one more check: a native build that
claimed the level `wasm` used to be started first and refused by its own runner. `teams_trust_each_other` is off because
it gives every team the worker's key on such hosts.

## Cost

The reference engine on `quick`, release build, with a load average above 100 on 32 cores. Each round ran 1,000 seeds in the three
modes at the same time. All gave the same verdicts and hashes.

| Mode | CPU time relative to no confinement: mean of 24 rounds | Standard error | Range |
| --- | --- | --- | --- |
| ABI 6 | 0.98 | 0.03 | 0.71 to 1.29 |
| ABI 1, with the signal supervisor | 1.01 | 0.02 | 0.78 to 1.18 |

That noise cannot resolve 2%, so profiles of 2,000 seeds were compared. seccomp, BPF, Landlock and the crate itself had 121 of
18,395 samples with confinement, and 41 of 19,225 without: about 0.45% more.

## Mistakes

- The `Command` outlived the spawn and held the runner's end of the socket, so a runner that could not load was noticed only by the
  60 s timeout.
- The probe of the host was cached for the process, but seccomp filters belong to threads, and a test restricts one thread.
