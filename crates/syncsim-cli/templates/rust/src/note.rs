//! A note as this engine stores it, and the effect of an edit on it.

use syncsim::EngineResult;
use syncsim::model::notebook::{Note, NoteEdit, collect_tags};

#[derive(Clone, Default)]
pub struct StoredNote {
    title: String,
    tags: Vec<String>,
    counter: u64,
}

impl StoredNote {
    /// Returns what the user sees. `collect_tags` reports a duplicate, which a set would hide.
    pub fn into_note(self) -> EngineResult<Note> {
        Ok(Note {
            title: self.title,
            tags: collect_tags(self.tags)?,
            counter: self.counter,
            ..Note::default()
        })
    }
}

/// `None` is a note that does not exist. An edit of a deleted note has no effect.
pub fn apply_edit_to_note(note: Option<StoredNote>, edit: &NoteEdit) -> Option<StoredNote> {
    let mut note = match edit {
        NoteEdit::CreateNote { .. } => StoredNote::default(),
        _ => note?,
    };
    match edit {
        NoteEdit::DeleteNote { .. } => return None,
        NoteEdit::CreateNote { title, .. } | NoteEdit::SetTitle { title, .. } => {
            note.title.clone_from(title)
        }
        // Two users may add the same tag.
        NoteEdit::AddTag { tag, .. } if note.tags.contains(tag) => {}
        NoteEdit::AddTag { tag, .. } => note.tags.push(tag.clone()),
        NoteEdit::RemoveTag { tag, .. } => note.tags.retain(|other| other != tag),
        NoteEdit::IncrementCounter { amount, .. } => note.counter += amount,
        NoteEdit::MoveNote { .. } | NoteEdit::InsertText { .. } | NoteEdit::DeleteText { .. } => {
            unreachable!("the contract excludes this edit kind")
        }
    }
    Some(note)
}
