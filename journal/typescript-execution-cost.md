# The cost of a TypeScript execution

## Problem

The first executions of automerge-repo on small.toml took 5 s, of which a CPU profile of the main thread
explained about 2 s. The rest was V8's optimizing compilers. They run on other threads, but the child is
pinned to one core, and their output is thrown away when the execution ends.

## What each change gains

CPU milliseconds an execution: the mean of 5 seeds, measured three times in alternation. The machine was
overloaded (load 75 to 100 on 32 cores), so wall times were useless and CPU times are noisy. Yjs runs
small.toml, and automerge-repo its own scenario.toml.

| Configuration | Yjs | automerge-repo |
| --- | --- | --- |
| Chosen | 260, 220, 295 | 988, 1,162, 1,230 |
| Without `--interrupt-budget=2000000` (30 times the default) | 329, 360, 379 | 914, 1,056, 1,114 |
| Without `--wasm-tiering-budget=1000000000` (550 times) | no wasm | 1,574, 1,996, 1,948 |
| The child not pinned to the runner's core | 375, 324, 416 | not measured |

So the interrupt budget saves Yjs about 28% and costs automerge-repo about 10%; it stays, because most
engines are plain JavaScript. Raising the budgets, rather than turning the compilers off, leaves long
executions their optimized code.

Tried and dropped:

- `--wasm-lazy-validation`: 329, 326, 363 ms against 349, 352, 334 ms for a minimal automerge-repo execution.
- `--single-threaded`, `--single-threaded-gc` and a larger young generation: no gain beyond the noise in
  single runs.
- The flags on the command line. Node 26 rejects `--interrupt-budget` before any script runs, which hid the
  message that the build needs Node 20. The host now sets them after checking the version.

## Not built: one Node process for many executions

It would keep compiled wasm and warm host code. An empty Node process costs 24 ms, and a minimal Yjs
execution 84 ms, so for plain JavaScript the gain is at most a third of a small execution; for automerge-repo
(389 ms) it would be more. But libraries patch shared objects such as `Buffer.prototype`, and then a trace
could depend on which seeds ran before it, which a replay cannot reproduce.

## The template on `release`

The template exceeded 3 GiB on seeds 17, 97 and 98. The suspects were a leak in the host, the plan and the template. It was
the template: each edit started its own request, which held a parsed copy of the log and sent the whole outbox, and each
write replaced the whole log or outbox. Eight times the edits in a burst gave 33 times the bytes sent and 38 times the
bytes written.

Its logs are now append-only and stay in memory, and an edit starts no request while one is pending. The interval still
does, so a request on a half-open connection blocks nothing. With an unchanged host, the three seeds pass in 5.1, 8.6 and
4.4 s of CPU time; before, none had a verdict after 5 minutes. No sampled process of the new template had over 320 MB,
even after 74 s of CPU time, so nothing points to a leak in the host.

Of seeds 0 to 159, 159 passed, in 14 s of CPU time on average under heavy load. Seed 91 passed separately, in 92 s. Its
cost was polling: one request a minute for each client and notebook, 28,800 in the first 4.5 hours. Now one request covers all
notebooks of a client. Seed 91 then takes 31 s, and seeds 17, 97 and 98 take 4.0, 7.5 and 2.6 s.

## Not built: `memory_limit` for a child process

A child that exceeds the limit is still `attempts_exhausted`. Its resident size is sampled and depends on garbage
collection, so as a result, two executions would stop at different events and the seed would be `nondeterminism`. A
constant trace hash would still give that for a seed near the limit that passes once. The sound design is that of
`handler_timeout`: a cause of failed attempts that the verdict function counts. That changes the runner's and the farm's
formats.

## Open

The runner pins itself to the core that it was forked on, for the whole execution. If two long executions
start on one core of an otherwise busy machine, neither can move. How often that happens was not measured.
