# Replica IDs of the relay

## Problem

The relay's IDs had 53 bits. yrs up to 0.25 keeps all of them in memory and encodes 32, so an author and its peers
disagreed about every update, and every seed failed without any fault.

## Options

| Option | Result |
| --- | --- |
| 32 random bits | 2,000 starts in one execution collide with a probability of 1 in 2,000, which is about 23 false alarms in 50,000 seeds. |
| A counter on the node's disk | A wipe or a restore repeats it, and those are the cases that need a new ID. |
| A counter in a static | It depends on what the process executed before. |
| 14 bits of the node's number, and 18 of a counter that the simulator keeps for the node | Unique by construction. Chosen. |

The counter is `Context::allocate_serial_number`. It is multiplied by an odd number, so that a later start can have the
lower ID, as with random IDs. The cost is that the relay no longer tests a library with IDs above 2^32.
