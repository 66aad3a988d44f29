//! Notes in a yrs document.
//!
//! A notebook is a document whose root map holds a map for each note. yrs has neither a counter nor
//! a tree, so a counter is an array of increments and a parent is a register.

use syncsim::model::notebook::{Note, NoteEdit, NotebookModel, resolve_parent};
use syncsim::{EngineError, EngineResult, ItemId};
use syncsim_relay::{Replica, ReplicaId};
use yrs::updates::decoder::Decode;
use yrs::{
    Array, ArrayPrelim, ArrayRef, Doc, GetString, Map, MapPrelim, MapRef, Out, ReadTxn,
    StateVector, Text, TextPrelim, TextRef, Transact, TransactionMut, Update,
};

pub struct YrsReplica {
    document: Doc,
    notes: MapRef,
}

/// Returns the shared type that `map` has at `key`.
fn get_child<T: TryFrom<Out, Error = Out>>(
    map: &MapRef,
    reader: &impl ReadTxn,
    key: &str,
) -> EngineResult<T> {
    let child = map.get(reader, key).and_then(|value| value.cast().ok());
    child.ok_or_else(|| EngineError::new(format!("the map has no shared type at key {key:?}")))
}

/// A register is empty between the deletion of its old value and the arrival of its new one.
fn get_register(map: &MapRef, reader: &impl ReadTxn, key: &str) -> String {
    let value = map.get(reader, key);
    value.map_or_else(String::new, |value| value.to_string(reader))
}

impl YrsReplica {
    fn find_note(&self, reader: &impl ReadTxn, id: ItemId) -> Option<MapRef> {
        self.notes.get(reader, &id.0.to_string())?.cast().ok()
    }

    fn write_edit(&self, writer: &mut TransactionMut<'_>, edit: &NoteEdit) -> EngineResult<()> {
        let key = edit.get_note_id().0.to_string();
        let note: MapRef = match edit {
            NoteEdit::CreateNote { .. } => self.notes.insert(writer, &*key, MapPrelim::default()),
            _ => get_child(&self.notes, writer, &key)?,
        };
        match edit {
            NoteEdit::CreateNote { title, .. } => {
                note.insert(writer, "title", title.as_str());
                note.insert(writer, "tags", MapPrelim::default());
                note.insert(writer, "increments", ArrayPrelim::default());
                note.insert(writer, "body", TextPrelim::new(""));
            }
            NoteEdit::DeleteNote { .. } => {
                self.notes.remove(writer, &key);
            }
            NoteEdit::MoveNote { parent, .. } => {
                let parent = parent.map_or_else(String::new, |parent| parent.0.to_string());
                note.insert(writer, "parent", parent);
            }
            NoteEdit::SetTitle { title, .. } => {
                note.insert(writer, "title", title.as_str());
            }
            NoteEdit::AddTag { tag, .. } => {
                get_child::<MapRef>(&note, writer, "tags")?.insert(writer, tag.as_str(), true);
            }
            NoteEdit::RemoveTag { tag, .. } => {
                get_child::<MapRef>(&note, writer, "tags")?.remove(writer, tag);
            }
            NoteEdit::IncrementCounter { amount, .. } => {
                let increments: ArrayRef = get_child(&note, writer, "increments")?;
                increments.push_back(writer, amount.to_string());
            }
            NoteEdit::InsertText { offset, text, .. } => {
                let body: TextRef = get_child(&note, writer, "body")?;
                body.insert(writer, offset.bytes.try_into()?, text);
            }
            NoteEdit::DeleteText { start, end, .. } => {
                let body: TextRef = get_child(&note, writer, "body")?;
                let length = (end.bytes - start.bytes).try_into()?;
                body.remove_range(writer, start.bytes.try_into()?, length);
            }
        }
        Ok(())
    }
}

impl Replica for YrsReplica {
    type Model = NotebookModel;

    fn create(id: ReplicaId) -> EngineResult<Self> {
        let document = Doc::with_client_id(id.0);
        let notes = document.get_or_insert_map("notes");
        Ok(Self { document, notes })
    }

    fn apply_edit(&mut self, edit: &NoteEdit) -> EngineResult<Vec<u8>> {
        let mut writer = self.document.transact_mut();
        self.write_edit(&mut writer, edit)?;
        Ok(writer.encode_update_v1())
    }

    fn apply_update(&mut self, update: &[u8]) -> EngineResult<()> {
        let mut writer = self.document.transact_mut();
        Ok(writer.apply_update(Update::decode_v1(update)?)?)
    }

    fn list_items(&mut self) -> EngineResult<Vec<ItemId>> {
        let reader = self.document.transact();
        let keys = self.notes.keys(&reader);
        keys.map(|key| Ok(ItemId(key.parse()?))).collect()
    }

    fn read_item(&mut self, item: ItemId) -> EngineResult<Option<Note>> {
        let reader = &self.document.transact();
        let Some(note) = self.find_note(reader, item) else {
            return Ok(None);
        };
        let get_stored_parent = |id| {
            let parent = get_register(&self.find_note(reader, id)?, reader, "parent");
            parent.parse().ok().map(ItemId)
        };
        let tags: MapRef = get_child(&note, reader, "tags")?;
        let increments: ArrayRef = get_child(&note, reader, "increments")?;
        Ok(Some(Note {
            title: get_register(&note, reader, "title"),
            tags: tags.keys(reader).map(String::from).collect(),
            counter: (increments.iter(reader))
                .map(|amount| amount.to_string(reader).parse::<u64>())
                .sum::<Result<_, _>>()?,
            parent: resolve_parent(item, get_stored_parent),
            body: get_child::<TextRef>(&note, reader, "body")?.get_string(reader),
        }))
    }

    fn save_snapshot(&mut self) -> EngineResult<Vec<u8>> {
        let reader = self.document.transact();
        Ok(reader.encode_state_as_update_v1(&StateVector::default()))
    }
}
