# Crates and directories

## Problem

`syncsim-core` held the scenario parser, the generator, the shrinker and the runner protocol beside the simulator, and `crates/`
mixed the product with test suites and tools. Files imported each other in 19 cycles. Whether two executions agree was decided
in five places, by three different rules.

## Directories

| Option | Result |
| --- | --- |
| Move the reference engine, the relay and the SQLite VFS to `engines/` and `hosts/` | Breaks manifests that name `crates/syncsim-relay` or `crates/syncsim-sqlite`, and the documented `syncsim build crates/syncsim-reference`. |
| Move them and leave symbolic links | Not tried. Each crate would have two names for good. |
| Leave those three, and move the rest | Chosen. There is no `engines/`. |

## Splitting the core

The session, the layout conversion and the failure file looked like the executor's. They cannot go into `syncsim-executor`, because
`syncsim::testing` uses them and the SDK must not depend on wasmtime. They became `syncsim-runner`. The SDK needs the generator,
since a runner generates its own plans, but no longer compiles the shrinker. The core's integration tests keep the other three
crates as development dependencies, which spared moving the scripted engines.

Crash attribution matches source paths, so the two new crates that run inside a runner had to join its patterns. Otherwise a panic
in the generator would have counted as the engine's.

## Agreement

Two executions agree if their `Fingerprint`s are equal: the outcome, its oracle or reason, and the trace hash. That was the farm's
rule. `syncsim::testing` compared whole results, messages and counters included, and now follows the campaign. The type has a
parameter for the outcome, because the farm encodes oracles by protocol version.

The store groups verdicts incrementally and the report groups files as a stream, so two collections remain. They share the key and
the rank of an example. The report used to break ties by client count, and so could show another seed than the status did.

## Shrink passes

On 247 `quick` failures of the reference engine's bugs, `single_item` and the removal of counted edits changed no plan, `step_pairs`
changed one, `amplification` 12 and `edit_merging` 14. Sampling was not counted. These passes are for large plans, which `quick`
seldom yields, so they stay. Each of the five has a plan in `syncsim-shrink/tests`, and skipping a pass failed its test.

## macOS

Deleting the macOS runner would also end wasm replay there, because the command links the sandbox. It stays, and a linter
type-checks it for `aarch64-apple-darwin`. It has still never run.

## Toolchain

`rust-toolchain.toml` names `stable` and no version. A version would make rustup download a second toolchain on a machine that has
the same compiler as `stable`, which fails offline.
