# A correct list engine with delayed reads failed

**Found.** An independent test of the oracles. An engine that shows an edit once it is confirmed failed 7 of 300 `quick` seeds, with one
client and no fault.

**Cause.** A placement was anchored at the last placement of its neighbor if program order made that known. But an index refers to the read,
which may lack an own move until it is due.

**Fix.** Such a move anchors a placement only if the read showed it or had to. It still supersedes by program order.

**Cost.** `view` does not know yet which edits are due, so it judges a move next to an own move only if the read identifies that.

**Test.** `delayed_reads` in tests/verdicts: a correct schema engine with delayed reads, and a variant that loses moves.
