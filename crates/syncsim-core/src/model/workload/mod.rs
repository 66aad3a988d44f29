//! Turns an edit intent into an edit of the item that its author sees, and records it.

mod list;
mod optional_kinds;
mod parent;
mod rich_text;
mod update;

use std::rc::Rc;

use super::field::Fields;
use super::history::{Applicability, History, format_value};
use super::kind_table::KindTable;
use super::operation::{AnyChange, Operation};
use super::queried_register::{QueriedRegister, select_prefix};
use super::record::Record;
use super::schema::edit::Change;
use super::undo_stack::{UndoSession, UndoStacks};
use super::{Model, StateReader};
use crate::contract::schema::{Collection, Field, FieldType, SchemaEditKind, SchemaOperation};
use crate::contract::{EditKind, OptionalEditKind};
use crate::engine::EngineResult;
use crate::id::{EditId, ItemId};
use crate::plan::EditIntent;

/// Makes one edit.
pub(super) struct EditBuilder<'a, I: Record, M: Model<Item = I>> {
    pub history: &'a mut History<Fields<I>>,
    pub kinds: &'a KindTable,
    pub queried_register: Option<&'a QueriedRegister>,
    pub edit: EditId,
    pub intent: &'a EditIntent,
    pub reader: &'a mut dyn StateReader<M>,
    /// Receives the version that an update or a deletion applies to.
    pub seen_item: &'a mut Option<I>,
    /// `None` if the author undoes nothing.
    pub undo_session: Option<UndoSession>,
    pub undo_stacks: &'a mut UndoStacks,
}

/// The item of an update, as its author sees it.
struct Target<I> {
    id: ItemId,
    collection: Rc<Collection>,
    seen: I,
}

/// One field of a target.
struct Slot<'a, I> {
    id: ItemId,
    index: usize,
    field: &'a Field,
    seen: &'a I,
    /// What remains of the intent's selector after the choice of the field.
    selector: u32,
}

impl<I> Target<I> {
    /// Returns the one of `field_indexes` that `selector` chooses, unless there is none.
    fn select_slot(&self, field_indexes: &[usize], selector: u32) -> Option<Slot<'_, I>> {
        let count = field_indexes.len() as u32;
        let index = field_indexes[selector.checked_rem(count)? as usize];
        Some(Slot {
            id: self.id,
            index,
            field: &self.collection.fields[index],
            seen: &self.seen,
            selector: selector / count,
        })
    }
}

/// A recorded change of the field with this index.
type Update = (usize, AnyChange);

impl<I: Record, M: Model<Item = I>> EditBuilder<'_, I, M> {
    /// Returns the edit and whether it is a substitute, or `None` for a kind of another model
    /// and for an edit that is impossible and has no substitute.
    pub fn resolve_intent(&mut self) -> EngineResult<Option<(Operation, bool)>> {
        let kinds = self.kinds;
        let meaning = kinds.find_meaning(&self.intent.kind);
        let optional_kind = OptionalEditKind::from_edit_kind(&self.intent.kind);
        let collection = match (meaning, optional_kind) {
            (None, None) => return Ok(None),
            (Some(meaning), _) if meaning.operation == SchemaOperation::Create => {
                return Ok(Some((self.create_item(&meaning.collection), false)));
            }
            (Some(meaning), _) => {
                if meaning.operation == SchemaOperation::Undo
                    && let Some(operation) = self.prepare_undo(meaning)?
                {
                    return Ok(Some((operation, false)));
                }
                Some(&meaning.collection)
            }
            (None, Some(kind)) => {
                if let Some(operation) = self.prepare_absent_item_edit(kind)? {
                    return Ok(Some((operation, false)));
                }
                None
            }
        };
        let history = &mut *self.history;
        let Some((id, seen)) =
            history.select_target(self.edit, self.intent, collection, self.reader)?
        else {
            let collection = collection.unwrap_or_else(|| kinds.get_default_collection());
            return Ok(self.create_substitute_item(collection));
        };
        let collection = history.get_item_mut(id).collection.clone();
        let target = Target {
            id,
            collection,
            seen,
        };
        let mut update = match (meaning, optional_kind) {
            (Some(meaning), _) if meaning.operation == SchemaOperation::Delete => {
                let operation = self.delete_item(id, Some(&target.seen));
                *self.seen_item = Some(target.seen);
                return Ok(Some((operation, false)));
            }
            (Some(meaning), _) => {
                self.prepare_update(meaning.operation, &meaning.field_indexes, &target)?
            }
            (None, Some(kind)) => {
                let update = self.prepare_optional_update(kind, &target)?;
                update.map(|(index, change)| (index, change.into()))
            }
            (None, None) => None,
        };
        let is_substitute = update.is_none();
        if is_substitute
            && let Some(fallback) =
                kinds.find_fallback(&target.collection, |kind| self.reader.has_edit_kind(kind))
        {
            update = self.prepare_update(fallback.operation, &fallback.field_indexes, &target)?;
        }
        Ok(match update {
            Some(update) => Some((self.finish_update(target, update), is_substitute)),
            None => self.create_substitute_item(&target.collection),
        })
    }

    /// Returns the creation that replaces an impossible edit, unless the author's kind of client lacks it.
    fn create_substitute_item(&mut self, collection: &Rc<Collection>) -> Option<(Operation, bool)> {
        let is_allowed = |kind: &EditKind| self.reader.has_edit_kind(kind);
        if self.kinds.is_created_by_others(collection, is_allowed) {
            return None;
        }
        Some((self.create_item(collection), true))
    }

    /// Returns the indexes of the fields of `collection` for which the author has `operation`.
    fn list_declared_fields(
        &self,
        collection: &Rc<Collection>,
        operation: SchemaOperation,
    ) -> Vec<usize> {
        self.kinds
            .list_declared_fields(collection, operation, |kind| {
                self.reader.has_edit_kind(kind)
            })
    }

    /// A register that a previous version lacks begins empty, which is how that version reads it. An
    /// author with that version gets no value for it.
    fn find_initial_value(&self, collection: &Collection, register: &Field) -> Option<String> {
        if !self.kinds.is_added_field(&collection.name, &register.name) {
            let value = format_value(&register.name, self.edit, self.intent.non_ascii);
            return Some(self.add_prefix(register, self.intent.selector, value));
        }
        let write = SchemaEditKind {
            operation: SchemaOperation::Set,
            collection: &collection.name,
            field: Some(&register.name),
        };
        self.reader.has_edit_kind(&write.into()).then(String::new)
    }

    fn is_queried(&self, field: &Field) -> bool {
        self.queried_register
            .is_some_and(|register| register.is_field(field))
    }

    /// Gives `value` a prefix if queries apply to `field`. That moves its item into and out of subsets.
    fn add_prefix(&self, field: &Field, selector: u32, mut value: String) -> String {
        if self.is_queried(field) {
            value.insert_str(0, select_prefix(selector));
        }
        value
    }

    /// Returns the creation of `id`, and the new item.
    fn prepare_creation(&self, id: ItemId, collection: &Rc<Collection>) -> (Operation, I) {
        let values = (collection.fields.iter())
            .filter(|field| field.field_type == FieldType::Register)
            .filter_map(|field| {
                Some((
                    field.name.clone(),
                    self.find_initial_value(collection, field)?,
                ))
            });
        let operation = Operation {
            item: id,
            collection: collection.clone(),
            field_index: None,
            change: AnyChange::Plain(Change::Create {
                values: values.collect(),
            }),
        };
        let item = I::apply_edit(&I::convert_operation(&operation), None);
        (operation, item.expect("a creation gives an item"))
    }

    fn create_item(&mut self, collection: &Rc<Collection>) -> Operation {
        let (operation, item) = self.prepare_creation(ItemId(self.edit.0), collection);
        (self.history).record_creation(self.intent.notebook, self.edit, collection, &item);
        operation
    }

    fn delete_item(&mut self, id: ItemId, seen: Option<&I>) -> Operation {
        self.history.record_deletion(id, self.edit, seen);
        Operation {
            item: id,
            collection: self.history.get_item_mut(id).collection.clone(),
            field_index: None,
            change: Change::Delete {}.into(),
        }
    }

    fn finish_update(&mut self, target: Target<I>, (index, change): Update) -> Operation {
        let is_unconditional = match &change {
            AnyChange::Plain(Change::Set { value }) => {
                value != target.seen.read_string(&target.collection.fields[index])
            }
            AnyChange::Plain(Change::AddToSet { value }) => value != super::field::set::SHARED_TAG,
            AnyChange::Plain(Change::Increment { .. }) => true,
            _ => false,
        };
        let applicability = if is_unconditional {
            Applicability::Always
        } else {
            Applicability::Conditional
        };
        let operation = Operation {
            item: target.id,
            collection: target.collection,
            field_index: Some(index),
            change,
        };
        let item = self.history.get_item_mut(target.id);
        item.record_update(self.edit, index, applicability, &target.seen, |before| {
            I::apply_edit(&I::convert_operation(&operation), before)
        });
        *self.seen_item = Some(target.seen);
        operation
    }

    fn get_fields(&mut self, slot: &Slot<'_, I>) -> &mut Fields<I> {
        &mut self.history.get_item_mut(slot.id).fields
    }
}
