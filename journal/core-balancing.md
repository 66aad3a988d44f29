# Keeping pinned executions off each other's core

## Problem

A host with child processes pins them and the runner to the core on which the execution starts, which saves about a third of its CPU
time ([typescript-execution-cost.md](typescript-execution-cost.md)). The runner's server waits on that core, so the next execution
starts there too. Three shrinks once shared one core for 12 minutes beside four idle ones.

## Options

| Option | Verdict |
| --- | --- |
| No pinning | Loses the gain. |
| Each slot claims a core with a lock, as slots with millisecond executions do | Other programs and other containers do not take the lock, and a 10-minute execution could not leave their core. It also needs one more core than there are while slots are shared. |
| Choose an idle core when an execution starts | Executions that start together choose the same one. Confinement hides the load from the runner. |
| The executor moves a tree that gets less than 70% of its core to an idle one | Chosen. It measures the harm itself, whoever causes it, and works for saved builds. |

The executor already samples each runner's processes for stalls ([machine-faults.md](machine-faults.md)). Workers do not see each
other's decisions, so a tree moves with probability one half in each sample, to a random idle core. Only a runnable thread says which
core a tree uses: a fork server of the host may sleep on another.

On an 8-core VM with six executions of Hocuspocus, a busy loop was pinned to the core of one of them three times. The execution moved to an idle core
after 0.3, 0.9 and 1.4 s. A worker with 8 executions of PostgreSQL used about 1% of its machine itself, sampling included.
