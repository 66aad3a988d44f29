# The cost of large plans, and of dense ones

## Problem

Ten times the edits should cost at most 15 times the CPU time, but 1,000,000 edits were reported to cost 88 times as much as 100,000.
The reference engine should also take half its time on 200-client scenarios other than full_scale.toml.

All figures are from a 32-core VM at a load average of 110 to 250, without hardware counters. Two runs with equal profiles differed
by 29% there, so the shares of functions in `perf record` are the better evidence. Times are single runs unless a range is given.

## Growth with the edits

The plan is scenarios/many_edits.toml, seed 0. The generator and the ledger were linear. The oldest notes get a constant share of all
edits, so whatever is linear in one note or in the number of notes is quadratic in the plan. The changes were built in three
groups. Each gain is that of the functions that it affects, in CPU seconds of 300,000 edits, which took 16.6 s at the start.

| Change | Functions | Before | After |
| --- | --- | --- | --- |
| A move selects four parents instead of sorting all notes | The unstable sort | 1.8 | Below 0.1 |
| A notebook of over 8,192 items is sampled instead of listed | `list_items` | 1.0 | 0.2 |
| A cell indexes its writes by value, and ancestors are computed only back to the first candidate | `check_reads`, `list_ancestors` | 1.1 | 0.3 |
| The model keeps the item that it read, so that the simulator copies none | `clone_subtree` of tags; the body's copy was not separated | 0.2 | 0 |
| The engine's text is in blocks of up to 128 spans, with Bloom filters | Finding and changing spans | 1.0 | 0.4 |
| | Validating the body, now block by block | 0.7 | 1.9 |
| Each block of a long body caches its validated text | Validating and copying | 2.6 | 2.3 |
| Many tags are sorted in bulk instead of inserted one by one | `convert_note`, `memcmp`, the stable sort | 2.8 | 2.1 |
| Their sorted set is cached instead | The same, and `clone_subtree` | 2.1 | 0.6 |

| Version | 100,000 edits | 300,000 | 1,000,000 | Ratio |
| --- | --- | --- | --- | --- |
| Start | 2.7 s | 16.6 s | 219 s | 80 |
| Without the two caches | 2.6 s | 13.4 s | 108 s | 42 |
| With them (two runs, the second with the fallback of deletions below) | 2.4 s, 3.3 s | 10.0 s | 80 s, 87 s | 33, 26 |

The target is missed. Over half of what remains is the copy of the body (42%) and of the tags (14%) that `read_item` returns: every edit
reads its whole note, and every move reads its new parent and that note's ancestors. The first guess had been that validation was
slow in blocks. It was the cache misses, which the copy now has instead.

| Option | Why not |
| --- | --- |
| Limit the edits of one item in the generator | It would be linear, but `note_zipf_exponent` would no longer hold, and no plan would have a very long note. |
| A read of part of an item, or one that borrows | Every engine and host would need another method. |

Sampling is the only change of behavior. It begins above the 5,000 edits of the presets, and the trace hashes of all other plans that
were compared are the same. In such a notebook, few edits now validate a list. Read steps and settlement still read all of it.

## Other dimensions

| Ten times the | Plan | CPU time | Events | Cause |
| --- | --- | --- | --- | --- |
| Items | 20,000 to 200,000 edits, 60% of them creations | 23 times, then 11 | 8.5 times | See below |
| Bytes of text | 2,000 edits; insertions of 2 to 20 KB | 8 times | The same | |
| Clients and edits | 800 to 8,000 clients in pairs | 20 times | 10 times | Spread over the event queue and the handlers, probably cache misses |
| Notebooks and edits | 1,000 to 10,000 notebooks of each of 3 clients | 51 times | 22 times | The reference client pulls every notebook when a heartbeat shows a gap. Not changed. |

A deletion falls back only to an item that the plan deletes anyway. A random sample rarely had one that was still there, so those
deletions listed the notebook, which took 20% of the time. They now take the oldest such items from a set.

## Dense scenarios

The changes were tuned on scenarios/tuning. The `isolation` oracle searches eight bytes at a time and finds a client's notebooks in a vector:
its search fell from 7.5% to 3.0% of reconnect_storms.toml, from 4.9% to 2.6% of full_scale.toml and from 2.1% to 1.2% of `release`. The blocks of
text took dense_text.toml from 1,078 ms (1,049-1,144) to 859 ms (840-903). The other four are within the noise.

The target is missed. These are CPU milliseconds on scenarios/evaluation, from three simultaneous runs of 6 seeds, with equal trace hashes:

| Scenario | Before | After |
| --- | --- | --- |
| meeting.toml | 641 (619-671) | 634 (622-785) |
| task_board.toml | 922 (909-982) | 966 (928-1,030) |
| unstable_backend.toml | 573 (517-595) | 551 (547-575) |
| commuters.toml | 711 (699-720) | 700 (699-725) |
| documents.toml | 700 (645-754) | 640 (604-658) |

short.toml has no function above 11%: merging, the event loop, `memmove` and sending take about 9% each.

## Compiler options

The median CPU time of nine runs relative to the default profile, all versions at once. The second figure is from another such series.

| Options | `quick` | `release` | full_scale.toml |
| --- | --- | --- | --- |
| One codegen unit for the core, the sandbox and the generator | 1.04 | 1.11 | 0.96 |
| Thin LTO | 0.97 | 1.07 | 1.00 |
| Fat LTO and one codegen unit | 1.01, 0.92 | 1.00, 0.93 | 0.97, 1.03 |

The ranges are about 15% either way, so no gain is shown, and all three stay off. LTO cannot be set for one binary of a workspace.

`quick` has 2,697 events an execution, against 1,782 in release 0.1, and no function above 5%. So the goal of 15% more CPU time than that
release needs a quarter less time for each event than it had, with more checks. Nothing here moved it measurably.

## A Rust engine as a guest

With `--previous-engine` and release builds, 60 `quick` seeds took 66 times their linked CPU time, and 6 `release` seeds 28 and 42 times.
The kernel had 75% of the samples, and the switch between the processes alone 55%, although both are on one core. Shared memory would keep
that switch, so only fewer round trips can help: the guest would have to predict the results of calls such as `set_timer`. That was not built.

The simulator compares a whole file for each `read_file` of a guest. Skipping that for a file that was only appended to was written and
dropped, because `memcmp` had 1% of the samples.

## A TypeScript timer that does nothing

Two clients with a 100 ms interval and 3 edits took 11.7 s for 6 hours, or 25 µs for each of 473,000 events. Seven days without pauses would
take 5 minutes (extrapolated). With `[sessions]` and two hours of device time, seven days took 3.7 s. Node had 71% of the samples, with its
kernel time, and the runner 25%. A callback is opaque, so a tick cannot be skipped, and 1 s for 12 million ticks would leave 80 ns for each.
Nothing was changed.
