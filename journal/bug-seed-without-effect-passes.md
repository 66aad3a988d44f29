# A seed in which no edit took effect can pass

**Found by** a review of the manual. Guarantee 3 calls that a harness error.

**Cause.** `find_vacuity` exempts a seed without a required edit that has few rejections, or whose edits faults removed before one was due.

**Not fixed.** It has no test yet.
