# A seed in which no edit took effect could pass

**Found.** A review of the manual. An engine that rejected each of 19 edits passed, as did one that rejected any number of offline edits.
And by a review of the journal, the correct design `validating` could get `vacuous_execution`: one rejected creation takes all later edits with it.

**Cause.** A count of rejections cannot tell an engine that keeps nothing from a correct one with bad luck.

**Fix.** An experiment decides both. If no edit is required, and none took effect or the rejections are many, the harness repeats edits
of the plan under new IDs after the other oracles: one, and then 19. The execution is vacuous unless they change the settled state of a member.

**Cost.** One or two more settlement timeouts in those seeds.

**Test.** `oracles::rejecting_every_edit_is_vacuous_unless_the_engine_keeps_a_later_one` in the simulator tests of the core. It replaces a
test that expected the two passes above, and which passed before.

**Other options and limits.** Calling every such seed vacuous would fail the campaigns of correct engines whose edits a fault destroys.
The repeated edits are not judged otherwise. Requiring all members to agree on them turned a seed of a reference bug into a harness error.
If every author has lost access, the count of rejections still decides.

**A false alarm of the fix.** An independent test of it used an engine that rejects values above 20 bytes. In 7 of 200 seeds with up to 30
edits, the repetitions were as large as the plan's edits, and were all rejected. Every second one now has the smallest content, and they
cover all notebooks. The test is `oracles::rejecting_the_only_edit_for_its_size_is_not_vacuous`.
