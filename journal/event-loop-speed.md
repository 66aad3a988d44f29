# The cost of one event

## Problem and roofline

The target is 20 times madsim's event rate on the relay workload (`benchmarks/peers`), about 100 ns a
delivery. A bare loop with a timing wheel and a hash, without faults, connections or oracles, had been
measured at 55 to 63 ns, and with a `BinaryHeap` at 99 to 118 ns. turmoil and madsim were rejected as a
base for the same reason: 35 to 500 times the bare loop, and neither keeps a plan that can be shrunk.

The first complete simulator took 117 ns beside madsim's 2,094: 17.9x, a miss.

## Changes, one at a time

Each binary ran 21 executions, alternating with the others, three or four times, on a 32-core VM with
a load average near 20. Medians of one binary ranged over 40%, so the table has both the median of the
medians and the fastest execution. The VM has no cycle counters.

| Change (cumulative) | Median ns | Fastest ns | Verdict |
| --- | --- | --- | --- |
| First version | 120, 118 | 88, 78 | |
| Force inlining of queue push and pop | 112 | 82 | Small gain |
| Force inlining of the payload pool | 117 | 84 | Within noise |
| Force inlining of handler entry and fault draws | 117, 104 | 75, 78 | Small gain |
| Wheel tick of 128 µs instead of 1,024 µs | 96, 94 | 77, 66 | The largest gain |
| Hot node fields in two cache lines | 98 | 76 | Within noise; kept because it costs nothing |
| Keep the delivery decision in registers | 90 | 55 | Gain |

Two numbers in a cell are two separate series.

- The tick was the wrong guess. 200 messages spread over 190 ms put two or more entries into most
  1 ms slots, and each such slot went through the heap: 16% of the profile. At 128 µs most slots hold
  one entry, which leaves without sorting.
- The last row was a store-forwarding stall worth 10% of `send`: a cold path took `&mut Delivery`, so
  the struct was written by fields and read back by words on the hot path too.
- What remains is a chain of dependent loads: slot, entry, node, connection, payload.
- With all 5,000 edits in 10 virtual seconds, 10,000 messages are in flight and the first version took
  390 to 750 ns: slots of 100 entries, and payloads that fall out of the cache.

## The trace hash

A streaming XXH3 state cannot be published cheaply before each handler, and a segfault must leave a
hash behind. So payloads go through one-shot XXH3 and the chain is a two-round Feistel permutation of
128 bits, two multiplications an update. Being a permutation, it never forgets a difference. A message
is hashed once when sent; its delivery hashes only its key.
