//! The meaning of an edit, whichever Rust type a model gives it.

use std::ops::Range;
use std::rc::Rc;

use super::schema::edit::Change;
use super::text_offset::TextOffset;
use crate::contract::schema::Collection;
use crate::id::{EditId, ItemId};

/// An edit in the terms of its schema.
pub struct Operation {
    pub item: ItemId,
    pub collection: Rc<Collection>,
    /// `None` for a creation or a deletion.
    pub field_index: Option<usize>,
    pub change: AnyChange,
}

/// A change of any model.
pub enum AnyChange {
    Plain(Change),
    MarkText {
        range: Range<TextOffset>,
        name: &'static str,
        value: Option<String>,
    },
    Undo {
        undone_edit: EditId,
    },
}

impl From<Change> for AnyChange {
    fn from(change: Change) -> Self {
        Self::Plain(change)
    }
}

impl Operation {
    /// Returns `None` for a mark or an undo.
    pub fn find_plain_change(&self) -> Option<&Change> {
        match &self.change {
            AnyChange::Plain(change) => Some(change),
            AnyChange::MarkText { .. } | AnyChange::Undo { .. } => None,
        }
    }

    /// # Panics
    /// For a mark or an undo, which only the rich text model has.
    pub fn copy_plain_change(&self) -> Change {
        let change = self.find_plain_change();
        change.expect("the model has no rich text").clone()
    }

    /// It is empty for a creation or a deletion.
    pub fn get_field_name(&self) -> &str {
        self.field_index
            .map_or("", |index| &self.collection.fields[index].name)
    }
}
