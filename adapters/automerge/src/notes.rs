//! Notes in an Automerge document: the root map holds a map for each note.

use automerge::transaction::Transactable;
use automerge::{AutoCommit, ObjId, ObjType, ROOT, ReadDoc, ScalarValue};
use syncsim::model::notebook::{Note, NoteEdit, resolve_parent};
use syncsim::{EngineError, EngineResult, ItemId};

fn get_object(document: &AutoCommit, map: &ObjId, key: &str) -> EngineResult<ObjId> {
    let entry = document.get(map, key)?;
    (entry.map(|entry| entry.1))
        .ok_or_else(|| EngineError::new(format!("the map has no object at key {key:?}")))
}

fn find_note(document: &AutoCommit, id: ItemId) -> Option<ObjId> {
    get_object(document, &ROOT, &id.0.to_string()).ok()
}

fn get_scalar(document: &AutoCommit, map: &ObjId, key: &str) -> ScalarValue {
    let entry = document.get(map, key).ok().flatten();
    (entry.and_then(|entry| entry.0.into_scalar().ok())).unwrap_or(ScalarValue::Null)
}

pub fn write_edit(document: &mut AutoCommit, edit: &NoteEdit) -> EngineResult<()> {
    let key = edit.get_note_id().0.to_string();
    let note = &match edit {
        NoteEdit::CreateNote { .. } => document.put_object(ROOT, &key, ObjType::Map)?,
        _ => get_object(document, &ROOT, &key)?,
    };
    match edit {
        NoteEdit::CreateNote { title, .. } => {
            document.put(note, "title", title)?;
            document.put(note, "counter", ScalarValue::counter(0))?;
            document.put_object(note, "tags", ObjType::Map)?;
            document.put_object(note, "body", ObjType::Text)?;
        }
        NoteEdit::DeleteNote { .. } => document.delete(ROOT, key)?,
        NoteEdit::MoveNote { parent, .. } => {
            let parent = parent.map_or(ScalarValue::Null, |parent| u64::from(parent.0).into());
            document.put(note, "parent", parent)?;
        }
        NoteEdit::SetTitle { title, .. } => document.put(note, "title", title)?,
        NoteEdit::AddTag { tag, .. } => {
            document.put(get_object(document, note, "tags")?, tag, true)?;
        }
        NoteEdit::RemoveTag { tag, .. } => {
            document.delete(get_object(document, note, "tags")?, tag)?;
        }
        NoteEdit::IncrementCounter { amount, .. } => {
            document.increment(note, "counter", (*amount).try_into()?)?;
        }
        NoteEdit::InsertText { offset, text, .. } => {
            document.splice_text(get_object(document, note, "body")?, offset.chars, 0, text)?;
        }
        NoteEdit::DeleteText { start, end, .. } => {
            let length = (end.chars - start.chars).try_into()?;
            document.splice_text(get_object(document, note, "body")?, start.chars, length, "")?;
        }
    }
    document.commit();
    Ok(())
}

pub fn list_notes(document: &AutoCommit) -> EngineResult<Vec<ItemId>> {
    let keys = document.keys(ROOT);
    keys.map(|key| Ok(ItemId(key.parse()?))).collect()
}

pub fn read_note(document: &AutoCommit, id: ItemId) -> EngineResult<Option<Note>> {
    let Some(note) = &find_note(document, id) else {
        return Ok(None);
    };
    let get_stored_parent = |id| {
        let parent = get_scalar(document, &find_note(document, id)?, "parent").as_u64()?;
        parent.try_into().ok().map(ItemId)
    };
    Ok(Some(Note {
        title: get_scalar(document, note, "title")
            .into_string()
            .unwrap_or_default(),
        tags: document.keys(get_object(document, note, "tags")?).collect(),
        counter: get_scalar(document, note, "counter")
            .as_u64()
            .unwrap_or_default(),
        parent: resolve_parent(id, get_stored_parent),
        body: document.text(get_object(document, note, "body")?)?,
    }))
}
