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

## Second attempt

The start is `01a7436`. Seed 1 took 1,810 million instructions and 4.1 million misses of a 1 MiB cache, now counted with the
runner's own heap. The times are relative to the start: all versions ran at once on 12 cores, 24 to 48 times each, beside
compilers. Their ranges are about 25% either way, so differences below 5% rest on the counts. A lent 8-core VM was no quieter.
Every version kept the trace hashes of seeds 0 to 3.

### A text whose edits take constant time: dropped

Text edits were the largest part of the engine: 660 instructions an insertion and 1,200 a deletion, for scanning and shifting
spans. So the spans of a document went into one append-only store, as linked lists with a hash table from operation to span.

| Version (the last is commit `b004f06`) | Time | MiB | Million instructions | Million misses |
| --- | --- | --- | --- | --- |
| Flat vectors for each note | 1 | 76 | 1,810 | 4.1 |
| Linked, in vectors that double | 1.08-1.12 | 93 | not measured | not measured |
| Reserved before a merge, trimmed after it, prefetched | 0.96-1.02 | 88 | 1,793 | 5.9 |
| In pages that never move, prefetched | 0.97-1.04 | 74 | 1,797 | 4.5 |

The estimate had been 230 million fewer instructions. It missed that the work moves: a read copies a body span by span (830,000
`memcpy` calls), a snapshot does the same, and the table rehashes. Reserving before a merge was a second wrong guess: it moved
every store, cold, and added 1.8 million misses. With ten times the edits the paged version took 0.95, but on `release` 1.21.

### A cache of medium blocks in the heap: dropped

Half of the misses are in `memcpy`, mostly for `realloc`. Reusing the four latest freed blocks of each size from 512 bytes to
128 KiB (commit `96ebe7d`) should have given warm targets. Misses rose from 4.10 to 4.45 million and memory by 2 MiB, perhaps
because cached blocks keep dlmalloc from coalescing and growing in place. The time was within the noise.

### Kept

| Change (cumulative) | Time | Its own gain in million instructions |
| --- | --- | --- |
| Process reuse (process-reuse.md), and a notebook read in one call | 0.95-0.97 | Kernel time from 3-6% to 1% |
| A short path for a message without faults; frames stored without a call; inlined note lookup | 0.90-0.93 | 97 together; about 60 of them in sending |
| Heartbeats bypass the decoder of whole messages; `set_timer` inlined | 0.95 of the row above | 43 |

Writing a queue entry in place, to save reading it back, made the compiler build the item on the stack and reload it with wider
loads than it had stored, so it was undone.

On an idle machine, three alternating runs of the start and `d5402ae` (without the last row) gave 390 (385-397) and 347 (347-369) ms
with 32 executions at once, and 250 (245-290) and 240 (240-242) ms alone.

## What remains

The goal is missed: about 240 ms against 144, and about 340 against the 192 that 10 minutes on 32 cores need. An execution of
small.toml, which stays in the cache, slows down almost as much beside 31 others (1.39 times, against 1.45). So that factor
seems to be the host's two threads on each core, not memory bandwidth.

The event loop and sending are about 700 million instructions, spread over many short blocks: the hash chain, the published frame,
five keyed draws and the wheel. The hash and the draws cannot change, because committed plans depend on them. The engine would need
a third of its present cost. These were estimated and not built:

| Design | Estimate |
| --- | --- |
| XXH3 with AVX2, chosen at run time | 1% |
| Spans in snapshots as raw bytes | 5% of the instructions, but larger snapshots make compactions rarer, which weakens the faults |
| A backend that resolves operations to offsets, so that clients keep no spans | Perhaps 15%, but the engine would no longer be a CRDT |

With yrs, the simulator and the model take 8% against a goal of 5%: the loop 4.6%, the key-value store 2.3% and the model 0.8%.
An event costs 290 ns there instead of 64, probably because yrs evicts the simulator's data from the cache between events.
