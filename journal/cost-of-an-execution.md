# The cost of an execution of the reference engine

## Problem

The goal is half the CPU time of 823fabe. The checks that were added since, and the separation of the core, had raised it instead: to
1.06 times on `quick`, 1.11 on `release`, and 1.07 to 1.30 on the scenarios of `scenarios/evaluation`.

No function had more than 8% of the samples of `quick` or `release`, and half of a profile is in functions below 1%. The engine's own code
is 13% to 29%, so even an engine without any cost would miss the goal.

## Measuring

The machine had a load average of 100 to 200 and no instruction counter. Two versions on different cores differed by 25% in either
direction. Running them at once on one core, under `taskset`, gave ratios that mostly repeat within 2%. They then share a cache, which hides
some of any gain in locality. Instruction counts are cachegrind's, with glibc's allocator. Each version gave the same whole results as
the one before it.

## Changes

Each row is against the one before it. The changes of one row were built together.

| Change | Million instructions | CPU time on one core |
| --- | --- | --- |
| A start's storage reads are observed once. The isolation search classifies 64 bytes at a time and keeps its values and receivers in vectors. The view log indexes items by ID. An undo record has 40 bytes instead of 72. | full_scale.toml 2,749 to 2,708; `quick` 2,584 to 2,550; `release` 2,654 to 2,551 | See the third row |
| Vector tests for UTF-16 and for decimal lists come first, and a heartbeat skips the search. A write is observed without the general `match`. | full_scale.toml 2,708 to 2,653 | See the third row |
| The engine looks for waiting operations only up to the newest awaited one. | full_scale.toml 2,653 to 2,632, with a refactoring | With the rows above and `bcmp`: `quick` -2%, `release` -5%, meeting -5%, the other four -9% to -17% |
| The isolation search is cached by the hash of a message, and judged for each receiver. | documents 3,914 to 3,316; unstable_backend 3,018 to 2,627; commuters 3,434 to 3,389 | documents -6%, unstable_backend -7%, `quick`, `release` and meeting 0% (one run) |
| The messages of a broadcast share one buffer and one hash. | full_scale.toml 2,632 to 2,513, with the row above | documents -4%, unstable_backend -6%, meeting -7%, `release` -1% (one run) |
| A tab follows another's appends without copying the outbox, and a document keeps its list of notes. | | `release` with 50,000 edits -21%; many_edits.toml with 100,000 -6% (one run) |
| The final check of lists reuses its vectors of candidates, and scans shorter records. | That check in `examples/model_cost.rs`, dev profile: 2,068 to 1,627 | |
| The latency of services and the sync status had raised full_scale.toml from 2,512 to 2,532. The choice of a latency is inlined again, and the search decodes UTF-16 in pairs of bytes. | full_scale.toml 2,532 to 2,501; `quick` 2,578 to 2,572; `release` 2,678 to 2,674 | Not measured |

`memcmp` had 2% to 7% of the samples and under 1% of the instructions. Its version for AVX-512 does a masked load even for a length of 0,
and an empty `String` has a dangling address, which should cost a microcode assist. So a runner defines `bcmp`, which returns at once
for that length. The share of `memcmp` in `release` fell from 2.7% to 1.5%. The assist itself was not observed.

The list check was three to four times slower than at 823fabe, so a fifth less leaves it over twice as slow: it explains every read, which is what finds a
dropped move. It takes 1.5 µs for each edit.

## What did not help

| Attempt | Result |
| --- | --- |
| Fat LTO and one codegen unit | 3% to 4.5% fewer instructions, and 1% to 6% less time. It would apply to the whole `syncsim` binary, so it stays off. A first comparison on different cores showed 10%, which was noise. |
| Thin LTO | From 1% more to 4% less time. |
| Blaming the kernel's zeroing of pages, at 10% to 25% of the first profiles | Those had two to four seeds. Over 80 seeds of `release` it is 1% to 3%. |

## Not built

| Design | Why |
| --- | --- |
| Not clearing the Rust heap between executions | A read of padding bytes would depend on the previous seed. |
| Generating a plan once for both executions | About 5% of `quick`, but the second execution would no longer check the generator. |
| A bound on the edits of one item | It would make a million edits linear, by removing the large items that such a scenario asks for. |

## What remains

With ten times the edits, an item is ten times as large, and the read before each edit copies and validates all of it. Only a partial read
in the `Client` trait would remove that. The delivery of one message takes about 800 instructions in the event loop and `send`, spread
over bounds checks, the hash chain and the latency draw.

A later profile of 16 seeds of each 200-client scenario found nothing larger. The engine's merge is the top function with 7% to 14%, and in unstable_backend.toml
no instruction has more than 1.3% of the samples. [Less idle time](idle-time.md) would gain about a tenth on `release`.
