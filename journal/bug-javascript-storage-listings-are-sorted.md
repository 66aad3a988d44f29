# `localStorage` and OPFS listed their names in ascending order

**Found.** An independent test of the JavaScript host. An engine that replayed its operations in the order of a listing passed 30 seeds. Chromium listed them as 8, 1, 4, 5, 3, 6, 2, 7 and in reverse.

**Cause.** The host sorted the names, which is the one order that hides this defect.

**Fix.** They are ordered by a hash whose salt the seed chooses for each session of the browser, so the order is stable while the names are.

**Cost.** A hash of each name in each listing.

**Test.** `typescript_browser_defects::listings_are_not_sorted`.
