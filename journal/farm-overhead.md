# The farm's cost for short seeds

## Problem and bound

The target is 400 verified seeds of small.toml a second on each core: 1.25 ms for each execution, with
everything included. All figures are from `scripts/benchmark-campaign` on an otherwise idle 32-core AMD
EPYC VM, three runs each, and include the farm's start and stop.

| Commit | Cores | Seeds a second a core | CPU of an execution | Share of CPU in executions | Cores busy |
| --- | --- | --- | --- | --- | --- |
| 8a91081, first complete farm | 1 | 319-328 | 1.38-1.42 ms | 90-91% | 100% |
| | 8 | 281-289 | 1.48-1.53 ms | 94% | 91% |
| | 32 | 167-170 | 2.19-2.28 ms | 96% | 78-79% |
| 4042369, cheaper fork | 1 | 355-382 | 1.18-1.25 ms | 89-91% | 99-100% |
| | 32 | 196-213 | 1.69-1.79 ms | 95% | 72-77% |

So the store, TLS and the worker's logic were never the limit: together they take 4-5% of the CPU time of
a long campaign. A job runs up to 200 ms of seeds on its slot's thread before it returns to the event loop,
and a lease is a second of work, so nothing but the executor call happens for each seed. Two other things
were: a quarter of the cores was idle, and an execution costs 45% more when 32 run at once.

## Idle cores

The first guess was the scheduler: a slow ramp of lease sizes, a long tail, or prefetching that did not
hide the commit. Sampling the machine's load every 0.4 s ruled that out. It was flat from the first sample
to the last, and it did not depend on anything that the scheduler sees.

| 60,000 seeds on 32 cores | Seeds a second a core | Cores busy in mid-campaign |
| --- | --- | --- |
| 2 workers of 16 slots | 202-219 | 69-79% |
| 2 workers of 24 slots | 219-237 | 88% over the whole run |
| 32 workers of 1 slot | 163-171 | 61-66% |
| The same 32 workers, each under `taskset` | 251-261 | 98-100% |

The last two rows differ only in affinity. A slot's thread, its runner and the runner's child wake each
other in every execution, and none runs long enough for the kernel's load balancer to separate two such
chains that have met on one core.

| Option | Why not, or why |
| --- | --- |
| More slots than cores | Gains half as much, and multiplies the memory of large scenarios. |
| Always pin slot `i` to core `i` | Two workers on one machine would share the low cores, and a minute-long execution could not leave a busy core. |
| **Claim a core while leases have 64 or more seeds** | Chosen. Such a lease implies short executions and enough work for every slot. |

The claim is an abstract socket name, so it is unique across workers and ends with the process. Under a CPU
quota nothing is pinned, because other containers' claims are not visible.

On 8 cores of a machine with a load average of 80, alternating runs gave 179, 199 and 269 seeds a second a
core with pinning, and 170, 235 and 252 without. It costs nothing measurable there. Its gain on an idle
machine is known only from the `taskset` row above, not from a run of the built-in pinning.

## What remains

An execution takes 1.2 ms alone and 1.7 ms beside 31 others, and over 40% of all CPU time is in the kernel:
the fork, zeroing a huge page, and tearing the process down. Reusing a process would remove that, but also
the isolation that makes a seed independent of the seeds before it.

process-reuse.md did that without losing the isolation. Before it, the built-in pinning gave 157 seeds a second a core
in one idle run, and 175-193 in three more on another host, with 54% of the CPU time in the kernel. That is below the `taskset`
row. Whether the hosts or the pinning differed was not found out, because the cost went away with the forks.
