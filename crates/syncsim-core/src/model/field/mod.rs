//! The history of the fields of one item, with one module for each type of field.

pub(super) mod atom;
mod cells;
mod counter;
mod difference;
mod inserted_text;
mod insertion_order;
mod interleaving;
mod list;
mod list_cells;
mod list_order;
mod moves;
mod placements;
pub(super) mod rich_text;
pub(super) mod set;
mod text;
mod text_cells;
pub(super) mod tree;
pub(super) mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;
use std::rc::Rc;

use self::counter::CounterHistory;
pub(super) use self::difference::describe_items;
use self::list::ListHistory;
use self::moves::ParentHistory;
use self::rich_text::{RichTextHistory, SeenText};
use self::set::SetHistory;
use self::text::TextHistory;
use super::history::{
    FailureKind, FieldHashes, FieldHistory, History, Register, Report, WriteOrder, combine_hashes,
    hash_value,
};
use super::record::Record;
use crate::contract::schema::{Collection, Field, FieldType};
use crate::id::{EditId, ItemId};

enum FieldState {
    Register(Register<String>),
    Set(SetHistory),
    Counter(CounterHistory),
    Text(TextHistory),
    List(ListHistory),
    Parent(ParentHistory),
}

/// The history of each field of an item of type `I`.
pub struct Fields<I> {
    collection: Rc<Collection>,
    states: Vec<FieldState>,
    /// By the index of its field, each edited text of the rich text model.
    rich_texts: BTreeMap<usize, RichTextHistory>,
    item_type: PhantomData<I>,
}

/// Defines the accessor of the field at an index, which must have the variant's type.
macro_rules! define_accessors {
    ($($name:ident: $variant:ident($history:ty)),*) => {$(
        pub(super) fn $name(&mut self, index: usize) -> &mut $history {
            match &mut self.states[index] {
                FieldState::$variant(history) => history,
                _ => unreachable!("field {index} is no {}", stringify!($variant)),
            }
        }
    )*};
}

impl<I> Fields<I> {
    define_accessors!(
        get_register_mut: Register(Register<String>),
        get_set_mut: Set(SetHistory),
        get_counter_mut: Counter(CounterHistory),
        get_text_mut: Text(TextHistory),
        get_list_mut: List(ListHistory),
        get_parent_mut: Parent(ParentHistory)
    );

    pub(super) fn get_rich_text_mut(
        &mut self,
        index: usize,
    ) -> (&mut TextHistory, &mut RichTextHistory) {
        let FieldState::Text(text) = &mut self.states[index] else {
            unreachable!("field {index} is no Text");
        };
        (text, self.rich_texts.entry(index).or_default())
    }

    fn list_states(&self) -> impl Iterator<Item = (&Field, &FieldState)> {
        self.collection.fields.iter().zip(&self.states)
    }

    pub(super) fn find_parent(&self) -> Option<(&Field, &ParentHistory)> {
        self.list_states().find_map(|(field, state)| match state {
            FieldState::Parent(history) => Some((field, history)),
            _ => None,
        })
    }
}

impl<I: Record> FieldHistory for Fields<I> {
    type Item = I;

    fn new(creation: EditId, collection: &Rc<Collection>, item: &I) -> Self {
        let create_state = |field: &Field| {
            let policy = collection.get_field_policy(field);
            match field.field_type {
                FieldType::Register => {
                    let value = item.read_string(field).into();
                    FieldState::Register(Register::from_text(creation, value, policy))
                }
                FieldType::Set => FieldState::Set(SetHistory::new(creation, policy)),
                FieldType::Counter => FieldState::Counter(CounterHistory::for_field()),
                FieldType::Text => FieldState::Text(TextHistory::default()),
                FieldType::List(element_type) => {
                    FieldState::List(ListHistory::new(element_type, field.policy, policy))
                }
                FieldType::Reference(_) => FieldState::Parent(ParentHistory::new(creation, policy)),
            }
        };
        Self {
            collection: collection.clone(),
            states: collection.fields.iter().map(create_state).collect(),
            rich_texts: BTreeMap::new(),
            item_type: PhantomData,
        }
    }

    fn record_recreation(&mut self, edit: EditId, item: &I) {
        for history in self.rich_texts.values_mut() {
            history.record_recreation();
        }
        for (field, state) in self.collection.fields.iter().zip(&mut self.states) {
            match state {
                FieldState::Register(register) => {
                    register.record_write(edit, "", item.read_string(field).into());
                }
                // An engine may keep the old content of the other fields, or clear it.
                FieldState::Parent(parent) => parent.register.record_write(edit, &None, None),
                FieldState::Set(set) => set.shared_tag.record_write(edit, &false, false),
                FieldState::List(list) => list.record_recreation(),
                FieldState::Counter(_) | FieldState::Text(_) => {}
            }
        }
    }

    fn record_read(&mut self, edit: EditId, item: &I) {
        for (field, state) in self.collection.fields.iter().zip(&mut self.states) {
            match state {
                FieldState::Register(register) => {
                    register.record_read(edit, item.read_string(field))
                }
                FieldState::Set(set) => set.record_read(edit, item, field),
                FieldState::List(list) => list.record_read(edit, item.read_list(field)),
                FieldState::Parent(parent) => parent.record_read(edit, item.read_parent(field)),
                FieldState::Counter(_) | FieldState::Text(_) => {}
            }
        }
    }

    fn list_known_edits(&self, reader: EditId, item: &I, report: &Report<'_>) -> BTreeSet<EditId> {
        let list_edits = |(field, state): (&Field, &FieldState)| match state {
            FieldState::Register(register) => {
                WriteOrder::new(register).list_known_edits(reader, report)
            }
            FieldState::Set(set) => set.list_known_edits(reader, item.read_set(field), report),
            FieldState::Counter(counter) => {
                counter.list_known_edits(reader, item.read_counter(field), report)
            }
            FieldState::Text(text) => {
                text.list_known_edits(reader, item.read_string(field), report)
            }
            FieldState::List(list) => list.list_known_edits(reader, item.read_list(field), report),
            FieldState::Parent(_) => self.list_known_relation_edits(reader, report),
        };
        self.list_states().flat_map(list_edits).collect()
    }

    fn list_known_relation_edits(&self, reader: EditId, report: &Report<'_>) -> Vec<EditId> {
        self.find_parent().map_or(Vec::new(), |(_, parent)| {
            parent.create_order().list_known_edits(reader, report)
        })
    }

    fn list_unseen_edits(&self, reader: EditId, item: &I, report: &Report<'_>) -> BTreeSet<EditId> {
        let list_edits = |(field, state): (&Field, &FieldState)| match state {
            FieldState::Register(register) => {
                WriteOrder::new(register).list_unseen_edits(&item.read_string(field).into(), report)
            }
            FieldState::Set(set) => set.list_unseen_edits(reader, item, field, report),
            FieldState::Counter(counter) => {
                counter.list_unseen_edits(reader, item.read_counter(field), report)
            }
            FieldState::Text(text) => {
                text.list_unseen_edits(reader, item.read_string(field), report)
            }
            FieldState::List(list) => list.list_unseen_edits(reader, item.read_list(field), report),
            FieldState::Parent(_) => Vec::new(),
        };
        self.list_states().flat_map(list_edits).collect()
    }

    fn list_unseen_relation_edits(
        history: &History<Self>,
        state: &BTreeMap<ItemId, I>,
        reader: EditId,
        item: &I,
        report: &Report<'_>,
    ) -> Vec<EditId> {
        tree::list_unseen_moves(history, state, reader, item, report)
    }

    fn check_declaration(&self, item: &I, report: &mut Report<'_>) {
        if let Some(part) = item.describe_undeclared_part(&self.collection) {
            report.add(FailureKind::UnknownValue, &[], || {
                format!("it has {part}, which no edit wrote")
            });
        }
    }

    fn check_field(&self, index: usize, item: &I, report: &mut Report<'_>) {
        let field = &self.collection.fields[index];
        let name = &field.name;
        match &self.states[index] {
            FieldState::Register(register) => {
                register.check_text(name, &item.read_string(field).into(), report);
            }
            FieldState::Set(set) => set.check_set(item, field, report),
            FieldState::Counter(counter) => {
                counter.check_counter(name, item.read_counter(field), report);
            }
            FieldState::Text(text) => {
                let body = item.read_string(field);
                let atoms = text.check_text(name, body, report);
                if let Some(history) = self.rich_texts.get(&index) {
                    let policy = self.collection.get_field_policy(field);
                    let spans = &item.read_spans(field);
                    history.check_marks(
                        (field, policy),
                        (text, &atoms),
                        SeenText { body, spans },
                        report,
                    );
                }
            }
            FieldState::List(list) => list.check_list(name, item.read_list(field), report),
            FieldState::Parent(_) => {}
        }
    }

    fn check_relations<'a>(
        history: &'a History<Self>,
        state: &BTreeMap<ItemId, I>,
        report: &mut Report<'a>,
    ) {
        tree::check_tree(history, state, report);
    }

    fn hash_fields(&self, item: &I) -> FieldHashes {
        let hash_string = |text: &str| xxhash_rust::xxh3::xxh3_128(text.as_bytes());
        let hash_field = |field: &Field| match field.field_type {
            FieldType::Register | FieldType::Text => hash_string(item.read_string(field)),
            FieldType::Set => {
                (item.read_set(field).map(|value| hash_string(value))).fold(0, combine_hashes)
            }
            FieldType::Counter => item.read_counter(field).into(),
            FieldType::List(_) => hash_value(&item.read_list(field)),
            FieldType::Reference(_) => 0,
        };
        self.collection.fields.iter().map(hash_field).collect()
    }

    fn list_registers<'a>(
        &'a self,
        item: &'a I,
    ) -> impl Iterator<Item = (&'a Register<String>, &'a str)> {
        self.list_states().filter_map(|(field, state)| match state {
            FieldState::Register(register) => Some((register, item.read_string(field))),
            _ => None,
        })
    }
}
