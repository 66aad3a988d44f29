# Extensible runner messages

## Problem

A saved build contains its runner, and the messages were plain postcard, which names no field or variant. A test froze their
layout. So one new contract field, step kind or oracle meant a new protocol version, and the executor refused every other
version: each saved failure would have stopped replaying.

Two constraints shaped the answer. The encoded plan is decoded on the engine's heap, so its bytes must be the same for a
seed and for its plan, whichever release sends it. And a small execution takes about 1 ms.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not, or why |
| --- | --- |
| JSON or CBOR from version 2 on, and frozen Rust copies of the version 1 types | About 90 copied types with conversions, which every new field has to extend. Every execution would parse names. A newer executor would send other plan bytes than an older one. |
| An `extensions` map in each struct | Untyped, and no help for a variant or for version 1 |
| The executor sends its layout, and the runner converts | Version 1 cannot, and the conversion would run next to the engine's heap |
| **The runner sends its layout once, and the executor converts by name** | Version 1 is one frozen data file. The types keep their plain derives. Equal layouts convert nothing. |

A deserializer that feeds sample values traces the layout from the types, so it cannot drift from them. The test tracer that it
replaces drew 1,000 samples of each message; this one stops when each variant has been seen, which took 2.4 ms in a
test build, once for each runner process.

## Rules that took thought

- A field's default travels with the layout, taken from `Default` of the scenario, the contract and the task settings. Other
  fields default to zero bytes, which postcard reads as 0, `false`, `None`, empty or the first variant.
- A plan that loses anything in conversion is refused, because it would be another plan. A scenario key is dropped and listed as
  untested instead: the presets gain keys, and a saved build must still run them.
- A newer runner's contract with an unknown, non-default part is refused. The contract returns to the runner with each seed, so
  skipping a part would change plans in silence.
- The scenario digest hashes the version 1 encoding, followed by each later key that differs from its default.
- A layout is input from a build, so the conversion bounds its depth and its values for each byte. A sequence of units has no
  bytes to run out of.

## Cost

Shares of `perf` samples of a whole `syncsim run`, on a loaded machine:

| Campaign | In `runner::layout` |
| --- | --- |
| Current reference engine, 2,000 `quick` seeds | 5 of 18,395 |
| Released reference engine with a bug, 100 `quick` seeds, 80 of them shrunk | 370 of 9,954 |

The second row converts each shrink candidate twice, once to ask whether the runner knows its steps. Only older builds pay that.

The frozen native build replays its eight failures with their hashes. A wasm build from the release gave equal hashes for four
seeds under both releases; it is too large to commit.

## Mistake

The first commit broke the wasm runner, where `Layout` already meant `std::alloc::Layout`. The linters compile only the native target.
