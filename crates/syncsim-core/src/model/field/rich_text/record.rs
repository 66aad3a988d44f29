//! What the author of each edit of a rich text saw.

use crate::id::EditId;
use crate::model::history::ElementIndex;
use crate::model::rich_text::span::MARK_NAMES;

/// The value of each of `MARK_NAMES` on one atom.
pub(super) type MarkValues = [Option<String>; MARK_NAMES.len()];

/// A range of a text, as the author of an edit saw it.
pub(super) struct SeenRange {
    /// Each atom of the range with its marks.
    pub atoms: Vec<(ElementIndex, MarkValues)>,
    /// The nearest atoms before and after the range, both in the order of the text.
    pub surroundings: [Vec<ElementIndex>; 2],
}

impl SeenRange {
    pub fn list_elements(&self) -> impl Iterator<Item = ElementIndex> {
        self.atoms.iter().map(|atom| atom.0)
    }

    pub fn find_neighbors(&self) -> [Option<ElementIndex>; 2] {
        let [before, after] = &self.surroundings;
        [before.last().copied(), after.first().copied()]
    }
}

pub(super) enum Content {
    /// The atom before and the atom after the insertion, with their marks.
    Insertion([Option<(ElementIndex, MarkValues)>; 2]),
    Deletion(SeenRange),
    Mark {
        range: SeenRange,
        /// An index of `MARK_NAMES`.
        name_index: usize,
        value: Option<String>,
    },
    /// The index of the undone edit.
    Undo(usize),
}

pub(super) struct TextEdit {
    pub edit: EditId,
    pub content: Content,
    /// The edit that undid this one.
    pub undo: Option<EditId>,
}
