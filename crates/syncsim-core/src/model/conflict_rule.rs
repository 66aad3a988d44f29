//! What a conflict policy requires of two edits. The model and the `view` oracle both judge by it.
//!
//! A caller supplies its evidence as functions, because deriving it is costly. Each returns true only
//! if its claim is certain, so less evidence never requires more of an engine.

use crate::contract::{ConflictPolicy, ConflictScope, DeletionPolicy, RegisterPolicy};

/// The state in which a write is expected.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum JudgedState {
    /// A read during the plan, before the conflict may have been resolved.
    Read,
    /// The state after settlement.
    Final,
}

impl ConflictPolicy {
    pub(crate) fn uses_wall_clock(self) -> bool {
        self.registers == RegisterPolicy::WallClock
    }

    /// Returns true if a write to one field may lose to a write to another.
    pub(crate) fn keeps_whole_versions(self) -> bool {
        self.scope != ConflictScope::PerField
    }

    /// Returns true if the backend drops an edit of any version but its own, whatever the clocks say.
    pub(crate) fn drops_stale_edits(self) -> bool {
        self.scope == ConflictScope::ServerWins
    }

    /// Returns false if a clock or a backend may order an edit before one that its author saw.
    pub(crate) fn is_causal(self) -> bool {
        !self.uses_wall_clock() && !self.drops_stale_edits()
    }

    /// Returns true if an update may undo a deletion that has taken effect.
    pub(crate) fn may_undo_deletion(self) -> bool {
        self.deletion != DeletionPolicy::DeleteWins
    }

    /// Returns true if only a creation that is not before a deletion can undo it.
    pub(crate) fn is_deletion_final(self) -> bool {
        self.is_causal() && !self.may_undo_deletion()
    }

    /// Returns true if a wall clock may order an edit before one that happens before it.
    pub(crate) fn may_reverse_order(self, has_later_clock: impl FnOnce() -> bool) -> bool {
        self.uses_wall_clock() && !has_later_clock()
    }

    /// Returns true if a write must replace another one in `state`. `is_accepted` says that the
    /// backend had the other one's version when it received the write.
    pub(crate) fn must_supersede(
        self,
        state: JudgedState,
        happens_after: impl FnOnce() -> bool,
        has_later_clock: impl FnOnce() -> bool,
        is_accepted: impl FnOnce() -> bool,
    ) -> bool {
        match state {
            JudgedState::Final if self.drops_stale_edits() => is_accepted() && happens_after(),
            JudgedState::Final if self.uses_wall_clock() => has_later_clock(),
            _ => happens_after() && !self.may_reverse_order(has_later_clock),
        }
    }

    /// Returns true if a deletion must remove the item in spite of an update. The evidence is that of
    /// the deletion against the update.
    pub(crate) fn must_delete_item(
        self,
        happens_after: impl FnOnce() -> bool,
        has_later_clock: impl FnOnce() -> bool,
    ) -> bool {
        match self.deletion {
            DeletionPolicy::DeleteWins if !self.drops_stale_edits() => true,
            DeletionPolicy::UpdateWins => {
                !self.may_reverse_order(has_later_clock) && happens_after()
            }
            _ if self.uses_wall_clock() => has_later_clock(),
            _ => happens_after(),
        }
    }

    /// Returns true if an update must keep the item in spite of a deletion. The evidence is that of the
    /// update against the deletion, and `is_unseen` says that the deletion's author did not know it.
    pub(crate) fn must_keep_item(
        self,
        happens_after: impl FnOnce() -> bool,
        has_later_clock: impl FnOnce() -> bool,
        is_unseen: impl FnOnce() -> bool,
    ) -> bool {
        match self.deletion {
            _ if self.drops_stale_edits() => false,
            DeletionPolicy::DeleteWins => false,
            DeletionPolicy::UpdateWins => is_unseen() && !self.may_reverse_order(has_later_clock),
            DeletionPolicy::LastWriterWins if self.uses_wall_clock() => has_later_clock(),
            DeletionPolicy::LastWriterWins => happens_after(),
        }
    }

    /// Says why a write wins under the register policy.
    pub(crate) fn describe_order(self) -> &'static str {
        match self.registers {
            RegisterPolicy::Causal => "causally later",
            RegisterPolicy::WallClock => "at a later wall-clock time",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_policies() -> Vec<ConflictPolicy> {
        use {ConflictScope::*, DeletionPolicy::*};
        let mut policies = Vec::new();
        for registers in [RegisterPolicy::Causal, RegisterPolicy::WallClock] {
            for scope in [PerField, PerRow, ServerWins] {
                for deletion in [DeleteWins, UpdateWins, LastWriterWins] {
                    policies.push(ConflictPolicy {
                        registers,
                        scope,
                        deletion,
                    });
                }
            }
        }
        policies
    }

    /// Each of the three low bits of `evidence` is one claim.
    fn list_requirements(policy: ConflictPolicy, evidence: u8) -> [bool; 4] {
        let [first, second, third] = [1, 2, 4].map(|bit| move || evidence & bit != 0);
        [
            policy.must_supersede(JudgedState::Read, first, second, third),
            policy.must_supersede(JudgedState::Final, first, second, third),
            policy.must_delete_item(first, second),
            policy.must_keep_item(first, second, third),
        ]
    }

    #[test]
    fn less_evidence_never_requires_more() {
        for policy in list_policies() {
            for (evidence, extra_bit) in (0..8).flat_map(|bits| [1, 2, 4].map(|bit| (bits, bit))) {
                let with_more = list_requirements(policy, evidence | extra_bit);
                for (is_required, is_required_with_more) in list_requirements(policy, evidence)
                    .into_iter()
                    .zip(with_more)
                {
                    assert!(
                        !is_required || is_required_with_more,
                        "{policy:?} {evidence}"
                    );
                }
            }
        }
    }

    #[test]
    fn accepted_write_that_a_read_must_show_also_wins_in_the_final_state() {
        for policy in list_policies() {
            for evidence in 4..8 {
                let [in_read, in_final_state, ..] = list_requirements(policy, evidence);
                assert!(!in_read || in_final_state, "{policy:?} {evidence}");
            }
            assert_eq!(list_requirements(policy, 7)[..3], [true; 3], "{policy:?}");
        }
    }
}
