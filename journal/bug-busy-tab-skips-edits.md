# A busy tab made nearly all edits be skipped

**Found.** A review of the journal and the history. A tab that renews a lease every 200 ms disturbed each attempt to read in another tab,
and the campaign could still pass.

**Cause.** After 33 disturbed attempts, a read and its edit were skipped. Nothing stopped the writer, or bounded the share of such edits.

**Fix.** In every fourth attempt, the other processes of the device are frozen for twice the previous attempt's duration, and at most 10 s.
An execution that still skips most of its edits is `vacuous_execution`.

**Cost.** A busy tab gets short freezes that no step shows. The contract's `tab` allows them.

**Test.** `read_that_another_tab_keeps_disturbing_is_judged` and `skipped_edits_are_counted_as_not_judged_and_most_must_be_made` in
crates/syncsim-reference/tests/waiting_operations.rs. The first replaces a test that expected a skipped edit in the same plans, and which passed before.

**Other options and limits.** Freezing in every attempt would starve a read that waits for the other tab's lock.

**A freeze without `suspension`.** A review asked whether these freezes inject an undeclared fault. They do not: a device has several processes only under `tab`, which
includes freezes. `abandoned_read_is_counted_as_not_judged` checks that a read without a result is counted.
