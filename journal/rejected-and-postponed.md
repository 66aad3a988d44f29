# Ideas that were measured and not built

Commit 2cd748d4. A red night costs [up to 16 times its limit](night-first-table.md), and these ideas competed for the work on it. Most figures are single runs of a
prototype on a loaded machine, so a ratio below 1.15 is weak evidence. *W* is the mean CPU time of one execution.

## Guided search: postponed

Eleven deep bugs of a model-written engine, each of which fails between 1 in 744 and 1 in 120,000 `quick` seeds, at equal CPU time. A speed is the geometric mean
relative to blind `quick`, and is uncertain by 30% or more.

| Strategy | Speed |
| --- | --- |
| A corpus of plans, mutated at rare features of the trace | 1.1 |
| Richer features, and trimming | 0.8 |
| Edge coverage of the engine | 0.6 |
| Mutation without feedback | 0.6 |
| A crash after each effect and a fault for each message; pairs of those | 0.2; 0.1 |
| Blind `wide`; blind `release` | 0.4; 0.3 |
| A blind scenario with dense faults | 2.3 on the bugs that it was chosen on; 0.9 to 1.8 on three others |

On three other bugs, guidance was 0.4 to 0.8 times as fast as blind seeds. But it alone found a twelfth bug: 7 times in about 4,000 core-seconds, against none in 4,100.
So it is postponed, not refuted. The simplest design that keeps one verdict for each seed makes a seed a whole deterministic search on one worker. Generations across
a fleet need a lag of about ten, because a strict barrier costs 3.6 times the wall time (calculated).

## Snapshots for shrinking: no

The guess was that candidates mostly repeat the start of an earlier execution. Snapshots are exact and cheap: a fork of the simulator and Node took 1.4 to 29 ms, and 9 of 9
branches had the original's trace hash. But at most 16% (`quick`, 54 shrinks) and 21% (`release`, 21 shrinks) of the candidates' events are a prefix of any earlier
execution, which bounds the gain at 1.27 times.

## Durable snapshots of executions: no

A prototype stopped the process host at an arbitrary moment, saved all processes and continued in new ones. Eight restores ended with the hash of an undisturbed execution.

| Execution | Processes | Save | Restore | MiB | With zstd |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL, a `release` seed | 31 | 173 ms | 217 ms | 202 | 8 |
| PostgreSQL, 189 clients | 208 | 1.4 s | 2.2 s | 2,391 | 113 |

A lost worker wastes only 31 s of PostgreSQL on average (calculated). A restore on another machine also needs the same addresses, glibc and format of vector registers, and
confinement denies the files. Reconsider it if restarts of long seeds set a night's tail.

## Slicing by happens-before: no

The causal cone of the failure had every step in 26 of 26 failures, because all clients share the backend.

## Sampling the second execution: no

Repeating only failures and 5% of the passes would gain 1.9 times (calculated), and would miss most leaks of nondeterminism that show in 1 execution of 20,000. A replay of each
node's recorded inputs costs 0.62 to 0.67 of an execution on small seeds, but it checks neither the simulator nor another machine.

## A statistical gate: no

After a harmless change, the gate was red in 31 of 60 campaigns of this draw. The best statistical rule left 5 of 60, and missed 2 of 65 campaigns with an added bug. A sign test over
the campaign's seeds left 4, and missed 22. A build with the known bug fixed left none and missed none, although it accepted 8 of the 772 seeds that expose the added bug.

## Smaller ideas for an execution's cost: no

| Idea | Result |
| --- | --- |
| Cheaper interception of system calls | Nothing is left to gain. The cost is cache misses: repeating a read at once took the guest from 61 to 20 µs. |
| Another allocator | At most 7% in the process host. mimalloc under Node gave 0.92 to 1.01. |
| Node 24; Node 22 with Maglev | 0.8 and 0.5 times the speed on Yjs, and 0.9 to 1.06 on the others, because each context compiles again. |
| Idle timers on a grid of up to 1 s | 1.10 to 1.25 on the JVM, and nothing on PostgreSQL. The trace hashes differ and one probe no longer ran, so it is a weaker test. |
| A warm Node for several executions | 1.5 to 2.9 times for the host, but it reopens [a leak between executions](bug-known-warm-node-keeps-state.md). |

## Changing the number of store nodes: postponed

This was assessed from the code, not measured. The set of nodes is in the store's identity, the bootstrap entry, the validation of peers and the majorities of blobs. Recovery asks all
peers before Raft starts, so a wiped node cannot learn the membership from the log, and the model check of recovery covers only a fixed one. That is the highest risk of all the
proposals, and it gains nothing for a night.
