# Any earlier update excused a lost deletion of a list element

**Found.** An independent reading of the oracles. With the specification corrected, the checker disagreed on 3 states of 6,000 histories.

**Cause.** Under `wall_clock` and `update_may_win`, every update of the element counted as concurrent with its deletion.

**Fix.** An update of the same process does not, if the deletion has the later clock.

**Cost.** None.

**Test.** `exhaustive::checkers_agree_on_lists_whose_updates_may_win` in the model tests of the core.
