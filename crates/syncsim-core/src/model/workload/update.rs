//! The edits of registers, sets, counters and text.

use std::ops::Range;

use super::{EditBuilder, Slot, Target, Update};
use crate::contract::schema::SchemaOperation;
use crate::engine::EngineResult;
use crate::model::Model;
use crate::model::field::atom::{Alphabet, find_next_boundary, find_previous_boundary};
use crate::model::field::set::SHARED_TAG;
use crate::model::history::{format_value, select_repeated_value};
use crate::model::queried_register::remove_prefix;
use crate::model::record::Record;
use crate::model::schema::edit::Change;
use crate::model::text_offset::TextOffset;
use crate::random::RandomKey;

impl<I: Record, M: Model<Item = I>> EditBuilder<'_, I, M> {
    /// Records an update of one of the fields at `field_indexes`. Returns `None` if the one that
    /// the selector chooses allows no `operation`.
    pub(super) fn prepare_update(
        &mut self,
        operation: SchemaOperation,
        field_indexes: &[usize],
        target: &Target<I>,
    ) -> EngineResult<Option<Update>> {
        let Some(slot) = &target.select_slot(field_indexes, self.intent.selector) else {
            return Ok(None);
        };
        let edit = self.edit;
        let non_ascii = self.intent.non_ascii;
        let change = match operation {
            SchemaOperation::Set => {
                let mut seen_value = slot.seen.read_string(slot.field);
                if self.is_queried(slot.field) {
                    seen_value = remove_prefix(seen_value);
                }
                let value = select_repeated_value(slot.id, seen_value, slot.selector)
                    .unwrap_or_else(|| format_value(&slot.field.name, edit, non_ascii));
                let value = self.add_prefix(slot.field, slot.selector, value);
                Some(self.write_register(slot, value))
            }
            SchemaOperation::ChangeSet => Some(self.change_set(slot)),
            SchemaOperation::Increment => (self.get_fields(slot).get_counter_mut(slot.index))
                .record_increment(edit)
                .map(|amount| Change::Increment { amount }),
            SchemaOperation::InsertText if non_ascii => {
                Some(self.insert_text(slot, Alphabet::NonAscii))
            }
            SchemaOperation::InsertText => Some(self.insert_text(slot, Alphabet::Plain)),
            SchemaOperation::DeleteText => self.delete_text(slot),
            SchemaOperation::SetParent => {
                (self.select_parent(slot)?).map(|parent| self.write_parent(slot, parent))
            }
            SchemaOperation::InsertElement => Some(self.insert_element(slot)),
            SchemaOperation::DeleteElement
            | SchemaOperation::MoveElement
            | SchemaOperation::SetElement
            | SchemaOperation::IncrementElement => self.change_element(operation, slot),
            SchemaOperation::MarkText => {
                return Ok(self.mark_text(slot).map(|change| (slot.index, change)));
            }
            SchemaOperation::Create | SchemaOperation::Delete | SchemaOperation::Undo => None,
        };
        Ok(change.map(|change| (slot.index, change.into())))
    }

    pub(super) fn write_register(&mut self, slot: &Slot<'_, I>, value: String) -> Change {
        let edit = self.edit;
        let register = self.get_fields(slot).get_register_mut(slot.index);
        register.record_write(edit, slot.seen.read_string(slot.field), value.clone());
        Change::Set { value }
    }

    pub(super) fn add_to_set(&mut self, slot: &Slot<'_, I>, value: String) -> Change {
        let edit = self.edit;
        let set = self.get_fields(slot).get_set_mut(slot.index);
        set.record_addition(edit, value.clone());
        Change::AddToSet { value }
    }

    pub(super) fn write_shared_tag(&mut self, slot: &Slot<'_, I>, is_addition: bool) -> Change {
        let edit = self.edit;
        let was_present = slot.seen.has_set_element(slot.field, SHARED_TAG);
        let set = self.get_fields(slot).get_set_mut(slot.index);
        set.shared_tag.record_write(edit, &was_present, is_addition);
        let value = SHARED_TAG.into();
        if is_addition {
            Change::AddToSet { value }
        } else {
            Change::RemoveFromSet { value }
        }
    }

    /// One selector in three removes an element, if the set has one.
    fn change_set(&mut self, slot: &Slot<'_, I>) -> Change {
        let edit = self.edit;
        let mut values = slot.seen.read_set(slot.field);
        let selector = slot.selector as usize;
        let index = selector / 3 % values.len().max(1);
        if selector % 3 == 2
            && let Some(value) = values.nth(index).cloned()
        {
            if value == SHARED_TAG {
                return self.write_shared_tag(slot, false);
            }
            (self.get_fields(slot).get_set_mut(slot.index)).record_removal(edit, &value);
            return Change::RemoveFromSet { value };
        }
        self.add_to_set(slot, format_value("tag", edit, self.intent.non_ascii))
    }

    pub(super) fn insert_text(&mut self, slot: &Slot<'_, I>, alphabet: Alphabet) -> Change {
        let edit = self.edit;
        let size_bytes = self.intent.size_bytes as usize;
        let body = slot.seen.read_string(slot.field);
        let offset = select_offset(body, self.intent.selector);
        let history = self.get_fields(slot).get_text_mut(slot.index);
        let text = history.record_insertion(edit, body, offset, size_bytes, alphabet);
        if I::HAS_RICH_TEXT {
            self.record_rich_insertion(slot, offset, &text);
        }
        Change::InsertText {
            offset: TextOffset::default().advance_over(&body[..offset]),
            text,
        }
    }

    fn delete_text(&mut self, slot: &Slot<'_, I>) -> Option<Change> {
        let edit = self.edit;
        let body = Some(slot.seen.read_string(slot.field)).filter(|body| !body.is_empty())?;
        let range = select_range(body, self.intent.selector, self.intent.size_bytes);
        if I::HAS_RICH_TEXT && !self.record_rich_deletion(slot, range.clone()) {
            return None;
        }
        let history = self.get_fields(slot).get_text_mut(slot.index);
        history.record_deletion(edit, body, range.clone());
        let start = TextOffset::default().advance_over(&body[..range.start]);
        let end = start.advance_over(&body[range]);
        Some(Change::DeleteText { start, end })
    }
}

/// A quarter of the selectors choose the end and an eighth the start, so that concurrent insertions
/// meet at one position. The others choose any position below `length`.
pub(super) fn select_position(length: usize, selector: u32) -> usize {
    match selector % 8 {
        0 | 4 => length,
        1 => 0,
        _ => RandomKey(0)
            .derive(selector.into())
            .draw_below(length as u64) as usize,
    }
}

/// Returns a boundary of tokens, which may be inside an earlier run.
pub(super) fn select_offset(body: &str, selector: u32) -> usize {
    find_previous_boundary(body, select_position(body.len(), selector))
}

/// Returns a non-empty range of whole tokens of the non-empty `body`.
fn select_range(body: &str, selector: u32, size_bytes: u32) -> Range<usize> {
    let size_bytes = (size_bytes as usize).clamp(1, body.len());
    match select_offset(body, selector) {
        end if end == body.len() => find_previous_boundary(body, end - size_bytes)..end,
        start => start..find_next_boundary(body, start + size_bytes),
    }
}
