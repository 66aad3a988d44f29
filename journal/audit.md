# A black-box audit of the farm

## Problem

The farm's other fault tests share code and assumptions with the farm. The audit was written from the
promises, the user documentation and `--help` alone, so it also tests whether those are enough.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How to read and submit | The JSON protocol, one record for each attempt at each node | The command hides which node answered, and one submission took 0.38 s against a median of 7 ms |
| How to order a worker's confirmation and a client's read | By log index | Clocks of separate machines cannot be compared |
| How to check linearizability | Every observed value is monotonic, so each read is compared with the running maximum before it | A general search is not needed |
| How to partition | A TCP proxy for each ordered pair of nodes, which holds bytes and later delivers them or resets | Packet filters need root |
| How to force a refusal on any machine | Workers start after the first flood | Submitting faster than workers finish depends on the machine |
| How to bound the history | Rate limits, and a costlier scenario for the flood | At 2.3 ms an execution, six jobs could record over 2,000 results a second |

## Does it detect anything?

Unit tests doctor a correct history for every check. In addition, a one-off run rolled back all three
disks by 3 s, which is beyond the documented limits. The checks for lost campaigns, counts, verdicts,
results, log IDs and reused campaign IDs all failed, and a worker stopped with an error, as documented.

## Wrong guesses

- The first check for lost results required a seed's `execution_count` to include every confirmed result.
  It failed in all three runs of 150 s, always on a surplus result after the verdict. That field
  counts only the results that the verdict rests on, and the campaign's `result_count` had the others.
  The replacement bounds `result_count` by the confirmed results from below and the sent ones from above,
  and requires a verdict once a seed has enough confirmed results. The same three records pass it.
- One rollback seemed to stop saving for 12 s. The next fault, a 7 s outage of all nodes, had begun before
  any write. Such faults are now reported separately.

## Finding

With only the traffic into the leader blocked for 20 s, saving stopped for 8.3 s on the first such fault
and 2.6 s on the second, with 3 and with 5 nodes. A killed leader costs about 1.5 s. The leader gave up its
role after 1.5 s, but no other node was elected. No answer was wrong.

## Second version: engines, disks, commands and roles

A second auditor, who also read no Rust code, listed every documented promise and added what the first version left out.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How to check promise 3 | An engine whose clients share one copy, so exactly one final state is right. It damages that state in one of 11 ways, or diverges, keeps changing, omits acknowledgements or forgets at a restart. The audit applies the trace's edits to its own model and requires a pass if and only if the logged states match. | The reference engine's trace has digests but no content, so it shows agreement only. A model of concurrent edits would be a second copy of the oracles. |
| How to make the lost-result check exact | Resend the confirmed batches as a worker: `result_count` must not grow. One new execution ID, which must add 1, is the control. | Tighter bounds cannot tell a lost confirmed result from a saved unconfirmed one. That affects 20 of 7,206 campaigns in 30 minutes, and deleted ones are still only bounded. |
| How to judge nondeterministic engines without a baseline | The documented verdict function over the workers' records, and agreement between retained campaigns. Half of these campaigns reuse seeds. | With random seeds a 40 s run revised no verdict. With reuse, 4 minutes revise 39 to 84. |
| How to fill a disk | A file size limit of 0, with the log on a pipe | A small file system needs root |
| How to see a write that was confirmed but not made | Fill a majority, then lose the other disks | Reads during the fault are legal, so the majority check does not apply |
| How to keep the check fast | Parse the history once, with the garbage collector off. Replays, resends and checks of a 30-minute run take 28 s. | Each of 30 checks parsing the file again |

### Wrong guesses

- The reader of worker histories looked for `{"version"` to find a line that was appended to a torn one. Workers
  write sorted keys, so it would have dropped that line and reported its results as invented.
- An engine whose state depends only on the clock did not fail `settlement`, but `model`: without an event, nobody
  reads it again. It now sets a timer.
- The engine first wrote its states to stderr, which `trace` does not show for a child process. It uses `log` effects.
- An execution of the Python engine cost 115 ms, most of it in a version manager's `python3` shim. The audit puts its
  own interpreter first on `PATH`.
- The store counts at most 16 equal results of a seed, so the control cannot be repeated without limit. A different
  17th result still gave `nondeterminism`.

### Finding

A node whose build file had one flipped bit reported that it had recovered 0.3 to 0.8 s before it noticed the damage.
Damaging the three nodes in turn, each after all had recovered, lost the build, and its campaign stayed queued. With 3 s
between the nodes it was repaired. Random faults never hit this, because they are at least 0.1 s apart and rarely repeat,
so it has a probe of its own. A log line in a passing run, which named a damaged build after the recovery, gave it away.

## The fix for damaged builds

Recovery fetched only the builds whose file was missing, and left verification to the repair loop a second later. It now verifies
every build first, four at a time. A restart so reads all builds once, which a node with many large builds will notice.

After that fix, 30 minutes with 5 and with 3 store nodes (seeds 88006 and 88007, commit `7bc8012`) and 4 minutes on separate machines
found no violation. Fuzzing and the fleet then led to three more fixes, and the audit was repeated after them (docs/guarantees.md).
