//! The edit kinds `write_edge_case`, `write_nul` and `repeat_increment`.
//!
//! Each uses only the operations that the contract's other edit kinds use.

use super::atom::Alphabet;
use super::prepare::Request;
use super::{NoteEdit, NotebookModel};
use crate::contract::EditKind;
use crate::model::history::{
    format_nul_value, format_special_value, is_large_size, select_edge_case,
};

/// The kinds whose operations carry text. Titles have the most edge cases, so they appear twice.
const TEXT_KINDS: [EditKind; 4] = [
    EditKind::SetTitle,
    EditKind::InsertText,
    EditKind::SetTag,
    EditKind::SetTitle,
];

impl NotebookModel {
    /// Sets the title, inserts text or adds a tag, as the selector chooses.
    pub(super) fn prepare_edge_case(&mut self, request: &Request<'_>) -> Option<NoteEdit> {
        let selector = request.intent.selector;
        // A large value is a title, if the contract has titles: tags are short.
        let first_index = if is_large_size(request.intent.size_bytes) {
            0
        } else {
            selector as usize % TEXT_KINDS.len()
        };
        let kind = (TEXT_KINDS.into_iter().cycle())
            .skip(first_index)
            .take(TEXT_KINDS.len())
            .find(|kind| self.edit_kinds.contains(kind))?;
        let Request {
            edit,
            id: note,
            seen,
            ..
        } = *request;
        let fields = &mut self.history.get_item_mut(note).fields;
        Some(match kind {
            EditKind::SetTitle => {
                let title = select_edge_case(
                    "title",
                    edit,
                    &seen.title,
                    selector / TEXT_KINDS.len() as u32,
                    request.intent.size_bytes,
                );
                fields.title.record_write(edit, &seen.title, title.clone());
                NoteEdit::SetTitle { note, title }
            }
            EditKind::SetTag => {
                let tag = format_special_value("tag", edit);
                fields.record_tag_addition(edit, tag.clone());
                NoteEdit::AddTag { note, tag }
            }
            _ => self.prepare_text_insertion(request, Alphabet::Special),
        })
    }

    /// Sets a title that contains a NUL.
    pub(super) fn prepare_nul_title(&mut self, request: &Request<'_>) -> Option<NoteEdit> {
        if !self.edit_kinds.contains(&EditKind::SetTitle) {
            return None;
        }
        let title = format_nul_value("title", request.edit);
        let register = &mut self.history.get_item_mut(request.id).fields.title;
        register.record_write(request.edit, &request.seen.title, title.clone());
        Some(NoteEdit::SetTitle {
            note: request.id,
            title,
        })
    }

    /// Increments the counter by the same amount as its latest increment.
    pub(super) fn prepare_repeated_increment(&mut self, request: &Request<'_>) -> Option<NoteEdit> {
        if !self.edit_kinds.contains(&EditKind::IncrementCounter) {
            return None;
        }
        let counter = &mut self.history.get_item_mut(request.id).fields.counter;
        let amount = counter.record_repeated_increment(request.edit)?;
        Some(NoteEdit::IncrementCounter {
            note: request.id,
            amount,
        })
    }
}
