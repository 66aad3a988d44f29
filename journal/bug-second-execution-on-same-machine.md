# A second execution may run on the same machine

**Found by** a review of the manual. Guarantee 2 speaks of different machines.

**Cause.** The scheduler waits only 5 s for another machine.

**Not fixed.** It has no test yet.
