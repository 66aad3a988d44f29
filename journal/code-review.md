# A review by a reader who had not written the code

The question was what can give a wrong verdict or exit status, lose stored data, cross between teams or hang under default
settings. The reviewer was a model. It read the blob cache, builds and their extraction, task queues, discards, the gate, output
directories, confinement, the Node addon, the stages of an execution, and samples of the process and JavaScript hosts. It did not
read the models, the `view` oracle or Raft, which have their own exhaustive checker and simulation.

## Findings

Each was reproduced first, and each fix of the product has a test.

| Finding | Found by | Fix |
| --- | --- | --- |
| With `syncsim-output/latest` as `--known-failures` and `--baseline`, a command exited with 1 and its repetition with 0: the link now named the failing campaign. `--overwrite` of an input directory does the same. | Reading | `gate/input_paths.rs` refuses both. Refusing every use of a campaign's own directory was rejected, because naming it is the explicit choice that the rule allows. |
| `--handler-timeout` was no part of a campaign's identity. The remedy for a `handler_timeout` printed the saved verdicts again. | Reading | It is compared, and is in the default directory's name unless it has the default. |
| A client that had restarted itself when an oracle read it made the simulator panic. A restart during a deferred read ran to the event limit. | `remote_calls`, after 5,212 inputs | The read waits for a settlement timeout, as after a restart by the `recovery` oracle. Reading at once was rejected: a correct client may still be loading. Eight such attempts are `endless_restarts`. |
| A process that restarted in each start never met the event limit, which only inputs checked. | `remote_calls`, as a timeout | A start checks it too. |
| A remote engine that passed a connection as a stream made the simulator panic. | `remote_calls` | `BadStream` |
| `shrink` dropped `problem_members`, so a committed file stopped covering its problem. | Reading | They are kept on the saved build. |
| A runner's layout of a million nested options overflowed the stack of its decoder, which runs in the worker. postcard has no recursion limit. | Reading. Inputs of 32 KiB are too short to find it. | 64 levels, as for values |
| With `SIGCHLD` ignored by the parent, no execution of any host had a result. With all signals blocked, the process host hung until `--timeout`. `exec` keeps both settings. | Varying the environment | The command and each runner reset them. |
| A large event count from a runner or a saved state overflowed the shrinker's budget. Release builds wrap. | `shrink_state` | The first fix bounded one use, and the fuzzer found the next. The count is now bounded where it enters. |
| A test wrote to a build's read-only file, so `scripts/test` passed only as root. | A user who is not root | The test changes the mode for the write. |
| The manual named 3 of the 14 Debian packages that the tests need. | A user who is not root | CONTRIBUTING.md lists them. |

A first test of the deferred read passed without the fix, because its queue ran empty. It now has a heartbeat.

## What held

- One seed had one trace hash on each of four hosts under `umask` 0 and 077, another time zone and locale, `NODE_OPTIONS`, a relative `TMPDIR`
  and one with spaces and quotes, no `HOME`, one core, an unlimited stack, ignored `SIGSEGV` and `SIGSYS`, and the legacy address layout.
- 251 rewritten forms of scenarios, a schema, a manifest and a failure file, such as other line ends and encodings, gave the same
  trace hash or an error with the cause. Only two with a deleted optional key had another hash.
- Stores, output directories, failure files and builds of both releases opened, with equal trace hashes.

## Not changed

- A build of release 0.1 executed none of nine shrunk plans of today's reference engine. As a baseline it is therefore judged as no baseline,
  by the documented rule, and the output does not say so.
- `scenario_postcard` found an invalid plan for a contract with two services of one name. A runner refuses that contract, so the
  target now does too.

## A deadlock that a benchmark found

One run of the shrinking benchmark stopped with every thread waiting. A rayon thread held the lock of an extraction and waited in another pool's `install`. While it waits,
such a thread runs jobs of its own pool, and one of those took the same lock. `check`, `replay` and `compare` start executors in the same way. `map_in_parallel` now uses
scoped threads, whose caller runs nothing else.
