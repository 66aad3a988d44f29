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
