//! A creation writes every register of its item, so it must be present in all of them or in none.

use super::lifetime::FIRST_CREATION_INDEX;
use super::{FailureKind, FieldHistory, ItemHistory, Report, WriteOrder, quote_text};
use crate::id::EditId;

impl<F: FieldHistory> ItemHistory<F> {
    /// Checks that no register of `item` lacks a creation that the item shows, even an optional one.
    pub(super) fn check_shown_creations(&self, item: &F::Item, report: &mut Report<'_>) {
        // Otherwise an update may restore some registers of an earlier lifetime.
        if self.is_recreated && !self.collection.policy.is_deletion_final() {
            return;
        }
        // The check of each register has covered this case.
        if !self.is_recreated && report.is_required(self.creation) {
            return;
        }
        let has_update = (self.updates.iter()).any(|update| !report.is_rejected(update.0));
        let writers = (self.fields.list_registers(item))
            .filter_map(|(register, text)| register.find_only_writer(text))
            .chain((!self.is_recreated && !has_update).then_some(self.creation));
        for writer in writers {
            if let Some(text) = self.find_value_without_creation(writer, item, report) {
                return report.add(FailureKind::PartialEdit, &[writer], || {
                    let value = quote_text(text);
                    format!("part of {writer} is missing: a field is {value}, as it was before")
                });
            }
        }
    }

    /// Returns the value of a register of `item` that `edit` must have replaced, if that is a creation.
    fn find_value_without_creation<'a>(
        &'a self,
        edit: EditId,
        item: &'a F::Item,
        report: &Report<'_>,
    ) -> Option<&'a str> {
        // The author of a later creation need not have received the first.
        let follows_first_creation = edit != self.creation && {
            let existence = self.existence.as_deref()?;
            let index = (existence.get_writes().iter()).position(|write| write.edit == edit)?;
            let report = &report.create_empty_copy();
            WriteOrder::new(existence).precedes(FIRST_CREATION_INDEX, index, report)
        };
        let mut registers = self.fields.list_registers(item);
        let incomplete_register = registers.find(|&(register, text)| {
            let writes = register.get_writes();
            let order = WriteOrder::new(register);
            let creation_index = writes.iter().position(|write| write.edit == edit);
            let is_replaced = |index: usize| {
                (index > 0 || follows_first_creation)
                    && creation_index.is_some_and(|creation_index| {
                        creation_index > 0 && order.supersedes(creation_index, index, report)
                    })
            };
            (register.list_write_indexes(text).iter())
                .all(|&index| report.is_rejected(writes[index].edit) || is_replaced(index))
        });
        incomplete_register.map(|(_, text)| text)
    }
}
