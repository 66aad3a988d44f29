//! What each version of an item inherits from the version that its author read.
//!
//! Several writes may have the version that was read. A version certainly inherits what all of them have.

use std::collections::{BTreeMap, BTreeSet};

use super::{Report, WriteOrder};
use crate::id::EditId;

/// The field that an update changed.
#[derive(Clone, Copy)]
pub(super) struct ChangedField {
    pub index: usize,
    /// Whether the update replaces all of the field's value.
    pub is_replaced: bool,
}

#[derive(Default)]
pub(super) struct Inheritance {
    /// Whether the version that was read may be that of a rejected edit, or of an update of one.
    pub may_have_rejected_base: bool,
    /// For the index of each field that has a rejected change, the edit that made it.
    pub rejected_changes: BTreeMap<usize, EditId>,
    /// The index of the latest write that the version was certainly built from.
    ancestor_index: Option<usize>,
}

/// One [`Inheritance`] for each write.
pub(super) struct Ancestry(Vec<Inheritance>);

impl Ancestry {
    /// `changed_fields` has an entry for each write of `order`, which is `None` unless it is an update.
    pub fn derive(
        order: &WriteOrder<'_, Option<u128>>,
        changed_fields: impl Iterator<Item = Option<ChangedField>>,
        report: &Report<'_>,
    ) -> Self {
        let writes = order.get_register().get_writes();
        let has_rejection = writes.iter().any(|write| report.is_rejected(write.edit));
        let is_rejected_change =
            |index: usize| !writes[index].is_redundant && report.is_rejected(writes[index].edit);
        let mut ancestry = Self(Vec::new());
        for (index, field) in changed_fields.enumerate() {
            let Some(field) = field.filter(|_| has_rejection) else {
                ancestry.0.push(Inheritance::default());
                continue;
            };
            let base_indexes = list_base_indexes(order, index, report);
            let bases = || base_indexes.iter().map(|&base| &ancestry.0[base]);
            let mut rejected_changes =
                (bases().next()).map_or_else(BTreeMap::new, |base| base.rejected_changes.clone());
            rejected_changes
                .retain(|field, _| bases().all(|base| base.rejected_changes.contains_key(field)));
            let edit = writes[index].edit;
            // Another client may have built on an edit that is rejected only after a restore.
            if report.is_rejected(edit) && !report.may_be_retracted(edit) {
                rejected_changes.extend(is_rejected_change(index).then_some((field.index, edit)));
            } else if field.is_replaced {
                rejected_changes.remove(&field.index);
            }
            let inheritance = Inheritance {
                may_have_rejected_base: bases().any(|base| base.may_have_rejected_base)
                    || base_indexes.iter().any(|&base| is_rejected_change(base)),
                rejected_changes,
                ancestor_index: ancestry.find_common_ancestor(base_indexes.iter().copied()),
            };
            ancestry.0.push(inheritance);
        }
        ancestry
    }

    pub fn get_inheritance(&self, index: usize) -> &Inheritance {
        &self.0[index]
    }

    /// Returns the indexes of the writes that each version of `indexes` is, or was built from.
    pub fn list_common_ancestors(&self, indexes: impl Iterator<Item = usize>) -> BTreeSet<usize> {
        let latest_index = self.find_common_ancestor(indexes);
        std::iter::successors(latest_index, |&index| self.0[index].ancestor_index).collect()
    }

    fn find_common_ancestor(&self, mut indexes: impl Iterator<Item = usize>) -> Option<usize> {
        let first_index = indexes.next()?;
        indexes.try_fold(first_index, |mut first, mut second| {
            while first != second {
                (first, second) = (first.min(second), self.0[first.max(second)].ancestor_index?);
            }
            Some(first)
        })
    }
}

/// Returns the indexes of the writes that explain the version which the author of the write at `index`
/// read. One whose replacement that read had to show explains it only if no other does.
fn list_base_indexes(
    order: &WriteOrder<'_, Option<u128>>,
    index: usize,
    report: &Report<'_>,
) -> Vec<usize> {
    let register = order.get_register();
    let writes = register.get_writes();
    let Some(base_index) = writes[index].base_index else {
        return Vec::new();
    };
    let equal_indexes = register.list_write_indexes(&writes[base_index].value);
    let equal_indexes = &equal_indexes[..equal_indexes.partition_point(|&other| other < index)];
    let is_replaced = |base: usize| {
        (order.list_known_replacements(base, index, report)).any(|other| {
            order.precedes(base, other, report)
                && report.is_due_before(writes[other].edit, writes[index].edit)
        })
    };
    let mut indexes = equal_indexes.to_vec();
    indexes.retain(|&base| equal_indexes.len() == 1 || !is_replaced(base));
    match indexes.is_empty() {
        true => equal_indexes.to_vec(),
        false => indexes,
    }
}
