# The speed of the reference engine

## Problem and roofline

One execution of `full_scale.toml` should take about 175 ms. The first version took 383 ms (382 to 396)
on an idle 32-core AMD EPYC VM and 600 to 760 ms on a loaded one, with 95 MiB of memory. That gap shows
that memory, not instructions, decides when all cores run executions.

Its profile under load: zeroing new pages 12%, `memmove` 11%, the document (mostly cache misses) 16%,
postcard and UTF-8 validation 16%, the simulator 22%.

The floor is in the data. Each of 200 replicas receives about 110 KB of operations, which it must write
to its disk, and shows about 50 KB of text: 32 MB in all, or about 25 ms of page zeroing under load.
The simulator's million events are another 780 million of the 2,300 million instructions.

## Changes, one at a time

Each runner executed seeds 0 and 1, alternating with the others, 25 times, at a load average near 65.
Times are CPU milliseconds an execution. Instructions and misses are for seed 0 under cachegrind with a
2 MiB last-level cache and glibc's allocator; they are exact, but they omit page zeroing.

| Change (cumulative) | Median (range) | MiB | Million instructions | Million misses |
| --- | --- | --- | --- | --- |
| First version | 409 (311-539) | 95 | 2,297 | 5.97 |
| Merge remote operations when the document is needed | 360 (293-521) | 95 | 2,248 | 4.57 |
| Encode the author ID as one byte string | 396 (297-538) | 95 | 2,208 | 4.61 |
| Sorted vectors for the notes instead of a B-tree | 357 (288-482) | 95 | 2,180 | 4.58 |
| 24-byte spans; a deleted note drops its content | 346 (278-448) | 81 | 2,150 | 4.43 |
| No encoding buffer kept in each replica | 344 (276-446) | 79 | 2,167 | 4.20 |
| Text in document order instead of arrival order | 336 (269-411) | 77 | 2,259 | 4.17 |
| Compact at 7 times the snapshot instead of 3 | 314 (254-414) | 81 | 2,184 | 3.81 |
| Log lines, the rare bug, no link-time optimization | 316 (275-456) | 82 | 2,208 | 3.81 |
| A hand-written codec for operations | 311 (249-451) | 78 | 2,167 | 3.80 |
| Its integer loop without `step_by` | 302 (250-407) | 78 | not measured | not measured |

In all, 26% less time and 18% less memory. Only the first change and the compaction factor stand out
of the noise by themselves. On the idle VM the first five changes gave 383 to 359 ms (356 to 378).
The target is missed.

Deferred merging leaves the trace hash unchanged, so it changes nothing that the simulation can see:
each replica still decodes and applies each operation. A higher compaction factor has a cost: fewer
compactions for a crash to hit. The fault point `compact_early` restores some of them.

## Tried and dropped

| Attempt | Result |
| --- | --- |
| `shrink_to_fit` on every text after a large merge | 6 MiB less, but 333 ms against 314: the next merge reallocates everything. |
| Fat link-time optimization with one codegen unit | 3.4% fewer instructions; no difference in the median of 9 runs. |

Wrong guesses: the B-tree looked wasteful (6.8 MB), but a vector that doubles wastes as much (8.4 MB).
Text in document order was expected to save instructions in reads; it added more in insertions, and was
kept for its slightly lower time and because deleted text now leaves memory and snapshots.

## What remains

execution-speed.md continues from here.

The heap's peak is 74 MB: simulated files 28, text 15, spans 10, notes 8. About a third of each is the
spare capacity of vectors, and doubling the files is the likely source of much of the `memmove` time. Two larger
designs were estimated and not built:

- Spans that point into the log file instead of holding text would save 15 MB and about 8% of the
  time, but every compaction would have to relocate them, in the code that users read first.
- Dropping a document after each read would save 33 MB, but settlement reads every client twice, and
  the second merge costs about as much as the memory saves.

An insertion is linear in the size of its note. That is a few hundred spans here, but it is 60% of
the time of a `release` seed that puts most of its 5,000 edits into a few notes.
