//! Decides which edits certainly come after the last creation of a re-created item.

use std::collections::BTreeSet;

use super::{Register, Report, WriteOrder};
use crate::id::EditId;

/// The index of the first creation among the writes of an item's existence.
pub(super) const FIRST_CREATION_INDEX: usize = 1;

/// The last lifetime of a re-created item: from the creation that won to the final state.
pub struct Lifetime<'a> {
    pub(super) order: WriteOrder<'a, bool>,
    /// The edits whose authors read a write that a register still has in the final state. Every
    /// creation writes every register, so no creation won after that write.
    final_readers: BTreeSet<EditId>,
    /// Whether no update can undo a deletion, and so restore the content from before a creation.
    pub(super) are_deletions_final: bool,
    /// Whether the final state has the item.
    exists: bool,
}

impl<'a> Lifetime<'a> {
    pub(super) fn new(
        existence: &'a Register<bool>,
        final_readers: BTreeSet<EditId>,
        exists: bool,
    ) -> Self {
        Self {
            order: WriteOrder::new(existence),
            final_readers,
            are_deletions_final: existence.policy.is_deletion_final(),
            exists,
        }
    }

    /// Returns true if no creation or deletion may undo `edit`, which is an edit of the item.
    pub(super) fn contains_edit(&self, edit: EditId, report: &Report<'_>) -> bool {
        let has_read_winner = self.final_readers.contains(&edit);
        let existence = self.order.get_register();
        // If the item exists, a creation follows each deletion that has taken effect. A restore of the
        // backend may undo a deletion, but not what it has destroyed.
        let ignores_deletions = self.exists
            && existence.policy.is_deletion_final()
            && (existence.get_writes()[FIRST_CREATION_INDEX..].iter()).all(|write| {
                write.value || (write.edit != edit && !report.may_be_retracted(write.edit))
            });
        (has_read_winner || self.are_deletions_final)
            && self.follows_all_writes(edit, has_read_winner, ignores_deletions, report)
    }

    /// Returns true if the item exists from `edit` on, whose author read it.
    pub fn exists_since(&self, edit: EditId, report: &Report<'_>) -> bool {
        // Otherwise an update may restore the item, with its registers, after `edit`.
        let has_read_winner = self.order.get_register().policy.is_deletion_final()
            && self.final_readers.contains(&edit);
        self.follows_all_writes(edit, has_read_winner, false, report)
    }

    /// Returns true if the author of `edit` knew a required creation that happens after `deletion`.
    pub(super) fn follows_deletion(
        &self,
        edit: EditId,
        deletion: EditId,
        report: &Report<'_>,
    ) -> bool {
        let writes = self.order.get_register().get_writes();
        let is_known = self.order.select_known_writes(edit, report);
        let position = writes.iter().position(|write| write.edit == deletion);
        position.is_some_and(|deletion_index| {
            (deletion_index..writes.len()).any(|index| {
                writes[index].value
                    && report.is_required(writes[index].edit)
                    && is_known(index)
                    && self.order.precedes(deletion_index, index, report)
            })
        })
    }

    /// Returns true if each creation and deletion comes before `edit`: it is or precedes a required
    /// creation that the author knew or, if `has_read_winner`, it had been acknowledged or rejected.
    /// With `ignores_deletions`, only the creations count.
    fn follows_all_writes(
        &self,
        edit: EditId,
        has_read_winner: bool,
        ignores_deletions: bool,
        report: &Report<'_>,
    ) -> bool {
        // The excuses follow from this order, so they must not change it.
        let report = &report.create_empty_copy();
        let register = self.order.get_register();
        let writes = register.get_writes();
        let is_known = self.order.select_known_writes(edit, report);
        let has_earlier_clock = |index: usize, later: EditId| {
            !(register.policy)
                .may_reverse_order(|| report.has_later_wall_clock(later, writes[index].edit))
        };
        let precedes_known_creation = |index: usize| {
            (index..writes.len()).rev().any(|other| {
                let creation = writes[other].edit;
                writes[other].value
                    && report.is_required(creation)
                    && is_known(other)
                    && (other == index
                        || (self.order.precedes(index, other, report)
                            && has_earlier_clock(index, creation)))
            })
        };
        (FIRST_CREATION_INDEX..writes.len()).rev().all(|index| {
            let write = &writes[index];
            (!write.value && (ignores_deletions || report.is_rejected(write.edit)))
                || (has_earlier_clock(index, edit)
                    && ((has_read_winner && report.was_decided_before(write.edit, edit))
                        || precedes_known_creation(index)))
        })
    }
}
