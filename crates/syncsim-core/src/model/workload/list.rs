//! The edits of lists.

use super::update::select_position;
use super::{EditBuilder, Slot};
use crate::contract::schema::{ElementType, FieldType, SchemaOperation};
use crate::model::Model;
use crate::model::history::format_value;
use crate::model::record::Record;
use crate::model::schema::edit::Change;

impl<I: Record, M: Model<Item = I>> EditBuilder<'_, I, M> {
    pub(super) fn insert_element(&mut self, slot: &Slot<'_, I>) -> Change {
        let edit = self.edit;
        let seen = slot.seen.read_list(slot.field);
        let index = select_position(seen.len(), slot.selector);
        let value = match slot.field.field_type {
            FieldType::List(ElementType::Counter) => String::new(),
            _ => format_value(&slot.field.name, edit, self.intent.non_ascii),
        };
        let list = self.get_fields(slot).get_list_mut(slot.index);
        list.record_insertion(edit, seen, index, &value);
        Change::InsertElement {
            index,
            element: edit.0,
            value,
        }
    }

    /// Deletes, moves or changes an element, unless the list has too few.
    pub(super) fn change_element(
        &mut self,
        operation: SchemaOperation,
        slot: &Slot<'_, I>,
    ) -> Option<Change> {
        let edit = self.edit;
        let non_ascii = self.intent.non_ascii;
        let seen = slot.seen.read_list(slot.field);
        let last_index = seen.len().checked_sub(1)?;
        let index = select_position(seen.len(), slot.selector).min(last_index);
        let element = seen[index].id;
        let list = self.get_fields(slot).get_list_mut(slot.index);
        // To edit an element that no edit inserted would excuse it.
        let element_index = list.find_element(element)?;
        Some(match operation {
            SchemaOperation::DeleteElement => {
                list.record_deletion(edit, element_index, seen);
                Change::DeleteElement { index, element }
            }
            SchemaOperation::MoveElement => {
                let distance = 1 + (slot.selector as usize / 8).checked_rem(last_index)?;
                let new_index = (index + distance) % seen.len();
                list.record_move(edit, element_index, seen, new_index);
                Change::MoveElement {
                    index,
                    element,
                    new_index,
                }
            }
            SchemaOperation::SetElement => {
                let value = format_value(&slot.field.name, edit, non_ascii);
                list.record_write(edit, element_index, &seen[index].value, value.clone());
                Change::SetElement {
                    index,
                    element,
                    value,
                }
            }
            _ => Change::IncrementElement {
                index,
                element,
                amount: list.record_increment(edit, element_index)?,
            },
        })
    }
}
