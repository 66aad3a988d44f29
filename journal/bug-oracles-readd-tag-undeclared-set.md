# `readd_tag` changed an undeclared set

**Found.** An independent test of the oracles. An engine whose contract lacked `change_set` for one of two sets got edits of that set, in 40
of 40 seeds.

**Cause.** `readd_tag` and `rewrite_value` selected among all fields of the type.

**Fix.** Both select among the fields that the contract declares.

**Cost.** None.

**Test.** `schemas::optional_kinds_change_only_the_sets_that_the_contract_declares` in the model tests of the core.
