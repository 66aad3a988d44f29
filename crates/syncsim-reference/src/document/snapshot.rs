//! The serialized form of a document. It has no links and no deleted text.

use std::borrow::Cow;
use std::cell::RefCell;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use syncsim::ItemId;

use super::text::Span;
use super::{Document, NoteFields, NoteState};

#[derive(Serialize, Deserialize)]
struct StoredDocument<Notes> {
    /// Ascending, so that equal documents have equal encodings.
    note_ids: Vec<ItemId>,
    /// In the order of `note_ids`.
    notes: Notes,
    timestamp: u32,
}

#[derive(Serialize, Deserialize)]
struct StoredNote<'a> {
    /// In document order.
    spans: Cow<'a, [Span]>,
    /// The visible text.
    #[serde(with = "serde_bytes")]
    content: &'a [u8],
    fields: Cow<'a, NoteFields>,
}

/// Serializes as a [`StoredNote`], which it assembles in buffers that all notes share.
struct NoteView<'a> {
    document: &'a Document,
    note: &'a NoteState,
    buffers: &'a RefCell<(Vec<Span>, Vec<u8>)>,
}

impl Serialize for NoteView<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (spans, content) = &mut *self.buffers.borrow_mut();
        spans.clear();
        (self.document.texts).read_text(self.note.body, content, |span| spans.push(span));
        let stored = StoredNote {
            spans: Cow::Borrowed(spans),
            content,
            fields: Cow::Borrowed(&self.note.fields),
        };
        stored.serialize(serializer)
    }
}

impl Serialize for Document {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.prefetch_notes();
        self.texts.prefetch_content();
        let buffers = &RefCell::default();
        let mut notes = Vec::from_iter(self.notes.iter().map(|note| NoteView {
            document: self,
            note,
            buffers,
        }));
        notes.sort_by_key(|view| view.note.id);
        let stored = StoredDocument {
            note_ids: notes.iter().map(|view| view.note.id).collect(),
            notes,
            timestamp: self.timestamp,
        };
        stored.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Document {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let stored = StoredDocument::<Vec<StoredNote<'de>>>::deserialize(deserializer)?;
        let mut document = Self {
            timestamp: stored.timestamp,
            ..Self::default()
        };
        for (id, note) in stored.note_ids.into_iter().zip(stored.notes) {
            let body = (document.texts.load_text(&note.spans, note.content))
                .ok_or_else(|| serde::de::Error::custom("a body is shorter than its spans"))?;
            let fields = note.fields.into_owned();
            document.push_note(NoteState { id, body, fields });
        }
        Ok(document)
    }
}
