# A correct custom model was vacuous in a seed of only `undo` edits

**Found.** A Yjs engine with the kinds `type`, `set_bold`, `clear_bold` and `undo`, in `quick` seed 30. The generator disables kinds at random, and left only `undo`.

**Cause.** A required edit that no read ever showed made the execution vacuous. That assumes that every edit has an effect, which only the built-in models know.
The control edits had the same gap: they repeated the plan's own kinds.

**Fix.** For a custom model the control edits decide, and end with one edit of each declared kind. Each has its own round, because an `undo` would revert the edit before it.
An engine on which no kind has an effect is still vacuous.

**Other options.** A key of the contract for kinds without an effect leaves the default wrong. Keeping one effective kind in each plan needs the same knowledge, and
an edit can also lack an effect because of its selector.

**Cost.** Up to two settlement timeouts, and one for each kind, in seeds that were harness errors before.

**Test.** `oracles::plan_of_only_undo_edits_is_vacuous_only_if_no_declared_kind_has_an_effect` in the simulator tests of the core.
