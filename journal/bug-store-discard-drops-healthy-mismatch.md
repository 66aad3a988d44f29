# A discard removed a healthy machine's mismatch

**Found by** an independent check of a farm's history. After two discards, `nondeterminism` became `fail`, although a healthy failure and a healthy shrink's mismatch about it remained.

**Cause.** A mismatch did not say which failure it contradicts. The discard guessed, and took a seed's own mismatch for a copy when a copied failure vanished. Both cases have the same rows, so no better guess exists.

**Fix.** From version 4 on, each mismatch has a row with that failure's fingerprint, and a copied mismatch replaces no such one. A field of the seed's row would have changed the layout of version 4. Older mismatches keep the guess.

**Test.** `a_shrink_mismatch_outlasts_the_discard_of_a_copied_failure`. It was not run without the fix; the finder's script failed before and passes now.
