# Devices and processes

## Problem

A node was one device, one process and one engine version, numbered by a `u32` with 0 for the backend. Tabs, upgrades and a
backend of several services all need those apart, and saved plans must keep their trace hashes.

## Decisions

**`NodeId` keeps its two variants.** Engines match on it. It now names the owner of a process: a client or the backend. A step
selects another than the node's first process with one field, `Step::process`. A field in each action would have been a dozen fields.

**Random keys use a process's number, not its index.** The number is the old node number plus the process's ordinal within its
node, so it is unchanged for today's plans, and stable when the shrinker removes another client's rows.

**Starts are numbered per device.** The oracles identified a start by its client and `start_count` in about 20 places. With one
counter for the device, that pair still identifies one start of one process. Only what a process inherits from an earlier start
(its own acknowledged edits, what it has shown, program order) needed the process as well.

**A blocking sync blocks the whole device.** A handler's writes reach the disk at once, and those after a blocking sync are rolled
back if the process crashes before they are issued. That works only while the writes that are not issued are the last ones.

| Option | Result |
| --- | --- |
| Let other processes run | They would read writes that have not happened, and a crash would have to undo writes in the middle of the log. |
| An overlay of pending writes for each process | Every storage read would look in two places. Not built. |
| Stop the device's other processes until the sync completes | Chosen. It is a schedule that a real system can produce. |

The price is that no other process acts between two writes of one handler, so such races are not explored. Asynchronous syncs do
interleave. After a sync the other processes run first, so that a sequence of syncs does not starve them.

**The host is not in the plan.** A process has a name and an engine version, and which host runs that pair is a property of the
build. A saved plan then stays valid when a service moves to another host. No build holds several hosts yet.

## Cost

Instructions by cachegrind, in millions, each change against its own parent. Every change has equal results and traces in 3,000
executions of the reference engine.

| Change | Relay workload | Full-scale execution |
| --- | --- | --- |
| Devices, processes and typed indexes | 837.6 to 862.4 (+3.0%) | 2,019.8 to 2,050.9 (+1.5%) |
| The topology in the plan | 862.3 to 862.4 | 2,059.2 to 2,059.5 |
| [One module for each fault](fault-modules.md) | 888.6 to 890.4 (+0.2%) | 2,064.2 to 2,066.7 (+0.1%) |
| The world's components, and the sender's node kept in the connection | 901.6 to 897.6 (-0.4%) | 2,073.1 to 2,071.1 (-0.1%) |
| Sum of the differences | +22.8 (+2.7%) | +31.9 (+1.6%) |

The first row is lookups that had been arithmetic: a process's node, and its device's clock for each handler's frame. It used up
the whole budget of 3%, which is why the fourth row keeps the node where a delivery already reads.
