//! The edits of each [`OptionalEditKind`]. They use only the operations that the contract's other
//! edit kinds use.

use super::{EditBuilder, Slot, Target};
use crate::contract::OptionalEditKind;
use crate::contract::schema::{FieldType, SchemaOperation};
use crate::engine::EngineResult;
use crate::model::Model;
use crate::model::field::atom::Alphabet;
use crate::model::field::set::SHARED_TAG;
use crate::model::history::{
    format_nul_value, format_special_value, is_large_size, select_edge_case,
};
use crate::model::operation::Operation;
use crate::model::record::Record;
use crate::model::schema::edit::Change;

impl<I: Record, M: Model<Item = I>> EditBuilder<'_, I, M> {
    /// Deletes or creates a deleted item again, if `kind` does that and the author misses one.
    pub(super) fn prepare_absent_item_edit(
        &mut self,
        kind: OptionalEditKind,
    ) -> EngineResult<Option<Operation>> {
        let mut fields = (self.kinds.collections.iter()).flat_map(|collection| &collection.fields);
        // The odd selectors of `delete_absent` remove an absent element of a set.
        let is_deletion = kind == OptionalEditKind::DeleteAbsent
            && (self.intent.selector.is_multiple_of(2)
                || fields.all(|field| field.field_type != FieldType::Set));
        if !is_deletion && kind != OptionalEditKind::RecreateItem {
            return Ok(None);
        }
        let history = &mut *self.history;
        let target =
            history.select_absent_target(self.edit, self.intent, !is_deletion, self.reader)?;
        Ok(target.map(|id| {
            if is_deletion {
                return self.delete_item(id, None);
            }
            let collection = self.history.get_item_mut(id).collection.clone();
            let (operation, item) = self.prepare_creation(id, &collection);
            (self.history.get_item_mut(id)).record_recreation(self.edit, &item);
            operation
        }))
    }

    /// Records an update of one field. Returns `None` if the target allows none of `kind`.
    pub(super) fn prepare_optional_update(
        &mut self,
        kind: OptionalEditKind,
        target: &Target<I>,
    ) -> EngineResult<Option<(usize, Change)>> {
        let edit = self.edit;
        let has_shared_tag = |slot: &Slot<'_, I>| slot.seen.has_set_element(slot.field, SHARED_TAG);
        Ok(match kind {
            OptionalEditKind::ReaddTag => (self.select_field(target, SchemaOperation::ChangeSet))
                .map(|slot| {
                    (
                        slot.index,
                        self.write_shared_tag(&slot, !has_shared_tag(&slot)),
                    )
                }),
            OptionalEditKind::RewriteValue => self.rewrite_value(target)?,
            OptionalEditKind::DeleteAbsent => (self
                .select_field(target, SchemaOperation::ChangeSet))
            .filter(|slot| !has_shared_tag(slot))
            .map(|slot| (slot.index, self.write_shared_tag(&slot, false))),
            OptionalEditKind::WriteEdgeCase => self.write_edge_case(target),
            OptionalEditKind::WriteNul => {
                self.select_field(target, SchemaOperation::Set).map(|slot| {
                    let value = format_nul_value(&slot.field.name, edit);
                    (slot.index, self.write_register(&slot, value))
                })
            }
            OptionalEditKind::RepeatIncrement => {
                (self.select_field(target, SchemaOperation::Increment)).and_then(|slot| {
                    let counter = self.get_fields(&slot).get_counter_mut(slot.index);
                    let amount = counter.record_repeated_increment(edit)?;
                    Some((slot.index, Change::Increment { amount }))
                })
            }
            OptionalEditKind::RecreateItem => None,
        })
    }

    /// Returns a field for which the contract has `operation`.
    fn select_field<'t>(
        &self,
        target: &'t Target<I>,
        operation: SchemaOperation,
    ) -> Option<Slot<'t, I>> {
        let indexes = self.list_declared_fields(&target.collection, operation);
        target.select_slot(&indexes, self.intent.selector)
    }

    /// Writes the parent, the shared tag or a register as the author read it, as the selector
    /// chooses. To write a value that no edit wrote would excuse it.
    fn rewrite_value(&mut self, target: &Target<I>) -> EngineResult<Option<(usize, Change)>> {
        let choice = self.intent.selector % 3;
        if choice == 2
            && let Some(slot) = &self.select_field(target, SchemaOperation::SetParent)
        {
            let parent = slot.seen.read_parent(slot.field);
            let is_valid =
                parent.map_or(Ok(true), |parent| self.is_valid_parent(slot.id, parent))?;
            let register = &self.get_fields(slot).get_parent_mut(slot.index).register;
            if is_valid && !register.list_write_indexes(&parent).is_empty() {
                return Ok(Some((slot.index, self.write_parent(slot, parent))));
            }
        }
        let fields = &target.collection.fields;
        let set_indexes = self.list_declared_fields(&target.collection, SchemaOperation::ChangeSet);
        let tag_index = (set_indexes.iter().copied())
            .find(|&index| target.seen.has_set_element(&fields[index], SHARED_TAG));
        if choice != 0
            && let Some(slot) = &target.select_slot(tag_index.as_slice(), 0)
        {
            return Ok(Some((slot.index, self.write_shared_tag(slot, true))));
        }
        Ok(self
            .select_field(target, SchemaOperation::Set)
            .and_then(|slot| {
                let value = slot.seen.read_string(slot.field);
                let register = self.get_fields(&slot).get_register_mut(slot.index);
                (!register.list_write_indexes(value).is_empty())
                    .then(|| (slot.index, self.write_register(&slot, value.into())))
            }))
    }

    /// Writes a register, inserts text or adds to a set, as the selector chooses.
    fn write_edge_case(&mut self, target: &Target<I>) -> Option<(usize, Change)> {
        let fields = &target.collection.fields;
        let list_fields = |field_type: FieldType| {
            (0..fields.len()).filter(move |&index| fields[index].field_type == field_type)
        };
        let mut candidates: Vec<usize> = list_fields(FieldType::Register).collect();
        let register_count = candidates.len();
        candidates.extend(list_fields(FieldType::Text).chain(list_fields(FieldType::Set)));
        // Registers have the most edge cases, so they appear twice.
        if candidates.len() > register_count {
            candidates.extend_from_within(..register_count);
        }
        let selector = self.intent.selector;
        let size_bytes = self.intent.size_bytes;
        let mut first_index = (selector as usize).checked_rem(candidates.len())?;
        // A large value goes to a register, if the contract has any: the elements of sets are short.
        if is_large_size(size_bytes) {
            first_index = first_index.checked_rem(register_count).unwrap_or(0);
        }
        candidates.rotate_left(first_index);
        let &index = candidates.iter().find(|&&index| {
            let operation = SchemaOperation::list_for_type(&fields[index].field_type)[0];
            self.list_declared_fields(&target.collection, operation)
                .contains(&index)
        })?;
        let slot = &target.select_slot(&[index], selector / candidates.len() as u32)?;
        let change = match slot.field.field_type {
            FieldType::Register => {
                // A special value starts with a space, so it has the prefix of a query without matching that.
                let name = self.add_prefix(slot.field, selector, slot.field.name.clone());
                let seen = slot.seen.read_string(slot.field);
                let value = select_edge_case(&name, self.edit, seen, slot.selector, size_bytes);
                self.write_register(slot, value)
            }
            FieldType::Set => self.add_to_set(slot, format_special_value("tag", self.edit)),
            _ => self.insert_text(slot, Alphabet::Special),
        };
        Some((index, change))
    }
}
