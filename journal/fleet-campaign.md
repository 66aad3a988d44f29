# The campaign on 1,000 machines

## Question

Would the leader be the limit? 100,000 executions of about 0.36 s on 994 single-core workers need 36 s of pure
execution, and bring the leader about 2,800 results and at least 1,000 requests a second.

## Result

It was not. The first attempt took 38.5 s, with 93% of the fleet's time in executions, the same share as at 10 and 50
workers (94% and 93%). The rate was 1,230 to 1,350 seeds a second throughout. What remains is 1.2 s until the last
worker has the build, and the last leases. No design change was needed, so none was tried: the only lever left is the
cost of an execution.

With 49 workers killed, 20 paused and the leader's power cut after 18 s, it took 41.8 s. Losing 7% of the workers for the
second half explains 1.5 s of the 3.3 (calculated); the rest is about one election. `verdicts.jsonl` was identical.

yrs reached 91% in a two-minute campaign. Its executions take 4.6 s, so the last ones weigh more.

## A scare: a store node that did not come back

After that power cut, the old leader's process exited at each start, and its log was not read before the machines were
released. The suspicion was a false corruption report after a power loss. The other candidate was the operator: its
`store.toml` had been edited with `sed -i`, without a sync, 110 s before the cut.

On a new cluster, four nodes whose configuration was untouched each lost power under load and recovered. The fifth got
the same `sed -i` and a power loss 110 s later: its `store.toml` had 0 bytes, and it refused to start with "missing field
`version`". With the file restored it recovered. So the product was right, and operations.md now says to sync an edited
configuration.

The same incident showed the price of the recovery rule in practice: with one node down, restarting the other four
stops the farm until the fifth returns.

## Faults on separate machines

Five store nodes and 40 workers of 8 cores ran two campaigns in a loop for five minutes: 3,000 `release` seeds of which
1,006 fail and are shrunk, and 2,000 correct full-scale seeds. [audit.md](audit.md#runs-of-earlier-versions) has the faults and figures. Nothing
failed. It did not find what the audit then found on one machine, a leader that can send but not receive and stalls saving
for 8 s, although it had one-way partitions: they were not aimed at the leader.

## With process reuse

A second fleet of 994 workers (`06c5ca8`) took 32.2, 31.9 and 31.6 s, with 294-300 ms an execution instead of 355 and the same 93% in
executions. With 50 workers killed, 20 paused and the leader's power cut it took 34.8 s. All four `verdicts.jsonl` were identical. The
hosts differ from those of the first fleet, so not all of the gain need be the code's: alternating runs on one host showed 11%.

## A real stack's night, with the gate

docs/performance.md has the run on PostgreSQL. An earlier one on the Yjs adapter had 4,964 of 5,000 verdicts after 485 s, and its end was not observed.
That adapter's backend rewrites its whole history for each update, so its longest seeds set the wall time. PostgreSQL has a shorter tail.

- Starting the longest seeds first makes the early estimate useless: it said 71 minutes after 22 s, and 4,996 verdicts took 189 s.
- The gate got few slots while seeds were pending: 21 of 226 failures were judged at 189 s. We had expected it to keep up, as it had on Yjs.
  The 824 workers that were then removed to save cost would have judged the rest at once, and the four last seeds would not have started again.
- More workers would not have shortened the last 360 s, in which six seeds were judged on 128 cores. One seed's judgement is a chain: the baseline, a remainder,
  its shrink, the baseline again. Starting the remainder before the shrink has ended is not possible, because the shrunk plan names the trigger.
- Of the 9 s for a changed build of 1 GiB, 3.7 are `syncsim build` itself. Its distribution took 1.7 s (1.6-4.6) to 3 machines and 3.9 s to 125.
