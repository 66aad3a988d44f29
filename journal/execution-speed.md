# The speed of one execution of full_scale.toml

## Problem and roofline

The goal is a tenth of madsim's relay run: 144 ms on an idle 32-core AMD EPYC VM (175 to 200 ms had been
assumed, from a slower measurement of madsim). The baseline took 322 ms there.

Seed 1 has 1.1 million events, of which 980,000 are heartbeats and their timers. It sends 31 MB, writes
36 MB, applies about 400,000 operations and holds 73 MB at its peak: files 26, text 17, spans 11, notes 8.
At the relay's 64 ns an event, the events alone cost 70 ms. That leaves 74 ms for the engine and all memory
traffic, or 185 ns an operation with nothing else counted.

DHAT's copy mode corrected the first guess. `memmove` was blamed on files that double, but of 823 MB of
explicit copies, 605 MB were shifts of spans and text inside notes; files add about 40 MB of reallocation.

## Changes, one at a time

The trace hashes of seeds 0 to 9 are the same before and after. Times are the median and range of 20
simultaneous runs of all versions on seeds 0 to 2. The machine had a load average of 50 to 100,
where one binary's times range over 40%, so the counts are the better evidence. They are for seed 1 under
cachegrind with glibc's allocator; its branch predictor is much simpler than a real one.

| Change (cumulative) | Million instructions | Million mispredictions | CPU ms under load |
| --- | --- | --- | --- |
| Start (`16f0e8b`) | 2,190 | 15.8 | 625 (453-734) |
| A postcard output without `memcpy` for short integers | 2,156 | 15.1 | 591 (472-740) |
| Validate UTF-8 once for each read of a body, with SIMD | 2,129 | 14.5 | 588 (493-677) |
| Branch-free LEB128 decoding | 2,107 | 13.9 | 595 (545-735) |
| Inline titles and tags; no merge call for a clean file | 2,075 | 13.4 | 577 (379-643) |
| Pop a single entry directly from the far wheel | 2,052 | 13.5 | 560 (489-638) |
| Payloads of up to 7 bytes inside the queue entry | 2,030 | 12.7 | 564 (428-646) |
| Latency draws inline and in 64 bits | 2,003 | 12.7 | 564 (469-678) |
| One shift of the spans for each operation | 1,990 | 12.6 | 534 (492-660) |
| Search spans from the end | 1,966 | 12.4 | 559 (491-735) |
| A direct-mapped cache of note indexes | 1,954 | 13.6 | 549 (428-621) |
| A sorted deque instead of a heap for one tick | 1,938 | 12.7 | 545 (444-659) |
| One codegen unit for the engine and its simulator | not measured | not measured | 527 (406-626) |

Each change removes 0.6% to 1.6% of the instructions, 11.5% in all. None stands out of the timing noise by
itself. Misses of a 1 MiB cache stayed at 4.4 million throughout: nothing here reduced memory traffic, which
is why the gain is smaller when all cores are busy. The note cache trades a chain of dependent loads, which
`perf annotate` showed at 2.5% of the time, for a branch; its net gain is unproven.

With six of seven bugs tried, 1,500 seeds of `small.toml` also kept their hashes. `duplicate_applied` did not:
two spans then share an ID, and the search from the end finds the other one. The same number of seeds fail
(1,497), but 10 instead of 396 fail `convergence`, and most of the others `model`. On 20 seeds of
`full_scale.toml`, all still fail, 6 instead of 20 in `convergence`.

## Compiler options

Commit `9748f93` on the idle VM, three alternating runs of 8 seeds, in CPU ms:

| Options for all crates | Alone | Beside 31 others |
| --- | --- | --- |
| Default (16 codegen units) | 275 (252-302) | 390 (386-401) |
| One codegen unit | 240 (236-247) | 371 (364-371) |
| Thin LTO | 249 (248-260) | 414 (369-415) |
| Fat LTO and one codegen unit | 233 (227-252) | 379 (327-390) |

LTO gains nothing reliable over one codegen unit, and costs minutes in every build of the `syncsim` binary,
so it stays off. One codegen unit is set for `syncsim-reference` alone, which now also instantiates the
simulator. Under load that took 497 ms, against 506 without it and 486 with the option on all crates.

## Considered and not built

| Design | Estimate |
| --- | --- |
| Files in chunks | Saves about 7 MB and 40 MB of copies, but `read_file` returns one slice, and every file is read. |
| Files that grow by 1.25 | Saves 4 MB of zeroing and adds 60 MB of copies. |
| Spans in a linked list | No shifts, but the second read of settlement would chase pointers through cold memory. |
| Text in blocks of 32 spans | About 4% here, where the mean shift is 35 spans. At ten times the edits the text takes about 30%, so it would pay there. |
| A heap that survives the fork | Avoids page zeroing, but stale bytes would make uninitialized reads in C code nondeterministic. |
| Skipping operations on notes that a later operation deletes | Rejected: every replica must apply every operation. |

## What remains

The goal is missed: 240 ms against 144. The harness alone takes about 100 ms. Its hot path is about 300
instructions for each event and 450 for each send, spread over many short blocks:
the hash chain, the published frame, five keyed draws and the wheel. The goal would need the engine at
a third of its present cost.
