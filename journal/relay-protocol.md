# The relay protocol of the CRDT adapters

## Problem

yrs and Loro merge updates and nothing else. To test them, something must store, send and retry updates
under every fault, without a bug of its own and without repairing theirs. A state-vector sync, the usual
protocol, sends again whatever the library lacks, which repairs both known yrs bugs.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| How do updates reach the library out of order? | Shuffle each page inside the client; send each entry as a message | Messages. A shuffle is a hidden fault that the shrinker cannot name or remove. With messages, a shrunk plan says which one was delayed. |
| How is a lost last message noticed? | Clients poll; clients acknowledge each entry; the backend repeats the log's length | The last. It costs two messages a burst, and the system goes idle, so settlement is exact. |
| What if update 2 of a wiped device arrives and update 1 never does? | Acknowledge only contiguous updates; push the outbox from its start | Push from the start. The log is then in causal order, so a snapshot of any prefix has nothing pending. |
| Are duplicates passed to the library? | Yes; no | Only the author's echo. A second delivery of a stuck update would repair it. |

## What was measured and changed

**Replica IDs were fully random.** A shrunk plan of yrs 0.28.2 then began with a crash whose only purpose
was to draw another ID, because the bug depends on which of two authors has the higher one. The high 6
bits now come from the node, and 47 stay random.

**Snapshot thresholds were 16 and 32 entries.** Two of the first four yrs failures went through a snapshot and
shrank only to 25 and 26 steps, mostly filler edits. They are now 4 and 8. Of 16 failures after both changes,
13 shrink to at most 16 steps, and the others to 35, 36 and 42.

**Time outside the library** on `full_scale.toml`, from `adapters/yrs/examples/harness_share.rs`, on a machine
shared with other load:

| Version | Runs |
| --- | --- |
| A storage key for each received entry; payloads serialized byte by byte; an entry encoded for each fetch | 32.7%, 30.8%, 33.3% |
| Entries stored in batches; `serde_bytes`; encoded entries kept | 21.2%, 20.3%, 20.6% |

The three changes were made together and not measured apart. Batches also keep the order of arrival, so a
restart replays what the library first got, where the keys had sorted it. By call stack, the rest is
12.6% relay, 7.7% simulator and 0.7% model. The harness's 8.4% misses the target of 5%: the relay's 640,000
events are many for the 3 s that yrs needs. Pages of entries would have fewer, and would hide the bugs.

## Loro and containment

In process the Loro adapter passed; under containment 556 of 600 seeds were trapped. Its block cache calls
`available_parallelism`, which opens `/proc/self/cgroup`. Any concurrent map does that, so the sandbox now
shows an engine one core, and the adapter needs no special case.

## Entries that were shown but never stored

The `view` oracle failed one `quick` seed in 6,000 on Loro, and the same seed on yrs, so the cause was the relay. A client stored its
applied entries when the next status arrived, on the assumption that a status follows every entry. If that status was dropped and the
client went offline, a restart lost what it had shown for minutes. Storing when the connection closes would miss a long burst of losses
on an open one, and storing each entry gives up the batches. A timer of one minute, set by the first entry after it last fired, covers both.
Loro then passed 10,000 seeds.

One yrs seed in 20,000 (508285) still fails `own_edit_missing`, also with four passes of the `prune_pending` workaround, and passes on
Loro. Before the restart, yrs had integrated another author's increment across a gap in that author's updates, and the client's own
increment followed it. After the restart the relay applies its log before its outbox, and the own increment stays hidden until the gap
is filled. Our reading is that the same updates, in the other order, wait behind the pending one. That was not reproduced without syncsim.

The relay now writes each local update into its log as well, so a restart replays the order that the library first got. The shrunk plan of
that seed fails on the earlier relay and passes on this one. So does the 4-step `recovery` plan of yrs 0.27.4, which needed a restart to
reorder the client's own updates. That version still fails `recovery` in 1 of 300 seeds of `scenarios/small.toml`, and the shrunk plan
of that seed (15 steps) is now the regression test.
