//! The history of the fields of one note.

use std::collections::BTreeMap;

use super::body::BodyHistory;
use super::counter::CounterHistory;
use crate::id::{EditId, ItemId};
use crate::model::history::{ElementIndex, ElementSet, Register};

pub(super) struct NoteFields {
    pub title: Register<String>,
    pub parent: Register<Option<ItemId>>,
    /// The edits whose authors read no parent after the note had been moved, in execution order.
    pub top_level_readers: Vec<EditId>,
    pub body: BodyHistory,
    pub counter: CounterHistory,
    pub shared_tag: Register<bool>,
    /// The tags other than [`SHARED_TAG`].
    pub tags: ElementSet,
    pub tag_elements: BTreeMap<String, ElementIndex>,
}

impl NoteFields {
    pub fn record_tag_addition(&mut self, edit: EditId, tag: String) {
        let element = self.tags.record_insertion(edit, 1, [None; 2]).start;
        self.tag_elements.insert(tag, element);
    }

    pub fn record_tag_removal(&mut self, edit: EditId, tag: &str) {
        let elements = self.tag_elements.get(tag).into_iter().copied().collect();
        self.tags.record_removal(edit, elements);
    }
}
