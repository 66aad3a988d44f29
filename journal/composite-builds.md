# Builds with several engines

## Problem

A build held one engine, so the most important question before a release could not be asked: does the new version sync with the
one that users have? The two are separate checkouts, with one package name and possibly conflicting native libraries, or saved
builds. A browser client against a Rust server is the same problem.

Stdio engines were easy: each is a child process already, and a composite `Engine` selects the child of each process. A Rust engine
calls `Context`, a concrete struct over the simulator's memory.

## Options for a Rust engine

Only the last was built. The others were dropped for the reasons given, without a measurement.

| Option | Result |
| --- | --- |
| Link both with renamed dependencies | Fails for `links` crates, and for saved builds. It remains available as `previous_versions` in one engine. |
| Load both runners into one process | Needs one layout of `World` across compilers and releases. A mismatch would be undefined behavior, not an error. |
| Each runner simulates the whole plan, and they exchange their calls | No round trips for reads, but both need the same simulator. The old build is from an old release by definition. |
| Translate to the stdio protocol | Needs the same interception of calls, and adds JSON and base64. |
| A trait or an enum in place of `Context` | An indirect call for every linked engine, and a change of every signature. |
| One branch at the start of each method, which forwards the call | Chosen. |

## Decisions

**Calls have names, not variant indexes.** `forward_call!` sends the method's name and its arguments, and the result's type is
inferred on both sides. So a method costs one line and one row, and a release can add methods anywhere.

**A remote engine's world is empty.** A method without its line panics at the first lookup of a process, instead of acting on a private
world. A test also reads the sources for such methods.

**Calls without a result are buffered.** Sends, writes and acknowledgements need no round trip.

**`read_file` sends changed blocks.** It returns a whole file, and the SQLite file system calls it for each page. Both sides keep
what the remote engine last read.

**The remote engine contains itself,** with the same heap, overrides and filter as a task. Its last message has the cause and the backtrace
of a crash. The simulating runner ends with that cause, and tags the addresses with the part, so the executor finds the right line
tables.

**A model that is linked into a runner is refused.** It would need the ledger across the pipe. A schema covers those cases.

## Evidence

The reference engine as a remote engine has the trace hashes of the linked one on `quick` plans, at the first attempt. So do a TypeScript
client with a Rust and a Python service.

One guess was wrong. A contained task reserves its memory limit twice, for the Rust and the C heap, and an uncontained task had set
the hard `RLIMIT_DATA` to once that. The remote engine failed at its first `malloc`, which only the test with a leak reached.

Two versions of a Python project on the process host exceeded the limit of a build, with 277 MB. Equal files of 64 KiB or more are
now stored once.

## Cost

Instructions of one full-scale execution of the linked reference engine, by cachegrind, each change against its parent. The trace hash
is the same in all four.

| Change | Millions of instructions |
| --- | --- |
| Upgrades, services and the reference engine's support of both | 2,341.1 to 2,348.9 (+0.3%) |
| The branch in each method of `Context` | 2,361.6 to 2,367.8 (+0.3%) |

As two remote engines, the reference engine took 239 s of CPU time for 24 `release` seeds, against 7.4 s when linked. That is one run each, with
the test profile on an overloaded machine. Nearly all of it is one round trip for each event, and one more for each timer that is set.
Letting the remote engine number its timers would save about a quarter, by a count of the round trips of a heartbeat. Shared memory would save
more. Neither was built: the engines were [embedded](embedded-remote-engines.md) instead, and `forward_call!` gave way to
[one declaration](engine-boundary.md).
