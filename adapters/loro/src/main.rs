//! Loro as a syncsim engine.
//!
//! A notebook is a document with a movable tree, whose nodes hold the notes' fields, and a map from
//! each visible note to its node. A deletion removes only the map's entry, because deleting a node
//! would delete its children.

use loro::{
    Container, ExportMode, LoroCounter, LoroDoc, LoroError, LoroMap, LoroText, LoroTree,
    LoroTreeError, TreeID, TreeParentId,
};
use syncsim::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim::{EngineError, EngineResult, ItemId};
use syncsim_relay::{RelayEngine, Replica, ReplicaId};

syncsim::define_main!(RelayEngine<LoroReplica>);

struct LoroReplica {
    document: LoroDoc,
    tree: LoroTree,
    nodes: LoroMap,
}

fn find_string(map: &LoroMap, key: &str) -> Option<String> {
    Some(map.get(key)?.as_value()?.as_string()?.to_string())
}

/// Returns the container at `key`, which `convert` casts to its type.
fn get_child<T>(
    map: &LoroMap,
    key: &str,
    convert: fn(Container) -> Result<T, Container>,
) -> EngineResult<T> {
    let child = map.get(key).and_then(|value| value.into_container().ok());
    (child.and_then(|container| convert(container).ok()))
        .ok_or_else(|| EngineError::new(format!("the note has no container at key {key:?}")))
}

impl LoroReplica {
    fn find_node(&self, note: ItemId) -> Option<TreeID> {
        TreeID::try_from(find_string(&self.nodes, &note.0.to_string())?.as_str()).ok()
    }

    fn get_node(&self, note: ItemId) -> EngineResult<TreeID> {
        (self.find_node(note)).ok_or_else(|| EngineError::new(format!("{note} is not visible")))
    }

    fn write_edit(&self, edit: &NoteEdit) -> EngineResult<()> {
        let key = edit.get_note_id().0.to_string();
        let node = match edit {
            NoteEdit::CreateNote { .. } => self.tree.create(TreeParentId::Root)?,
            _ => self.get_node(edit.get_note_id())?,
        };
        let fields = self.tree.get_meta(node)?;
        let get_tags = || get_child(&fields, "tags", Container::into_map);
        let get_body = || get_child(&fields, "body", Container::into_text);
        match edit {
            NoteEdit::CreateNote { title, .. } => {
                self.nodes.insert(&key, node.to_string())?;
                fields.insert("id", key)?;
                fields.insert("title", title.as_str())?;
                fields.insert_container("tags", LoroMap::new())?;
                fields.insert_container("counter", LoroCounter::new())?;
                fields.insert_container("body", LoroText::new())?;
            }
            NoteEdit::DeleteNote { .. } => self.nodes.delete(&key)?,
            NoteEdit::MoveNote { parent, .. } => {
                let parent = parent.map(|parent| self.get_node(parent)).transpose()?;
                match self.tree.mov(node, parent) {
                    // The user cannot see a cycle that passes through a deleted note.
                    Err(LoroError::TreeError(LoroTreeError::CyclicMoveError)) => {}
                    result => result?,
                }
            }
            NoteEdit::SetTitle { title, .. } => fields.insert("title", title.as_str())?,
            NoteEdit::AddTag { tag, .. } => get_tags()?.insert(tag, true)?,
            NoteEdit::RemoveTag { tag, .. } => get_tags()?.delete(tag)?,
            NoteEdit::IncrementCounter { amount, .. } => {
                // The model keeps every sum below 2^53, so floating-point addition is exact.
                get_child(&fields, "counter", Container::into_counter)?
                    .increment(*amount as f64)?;
            }
            NoteEdit::InsertText { offset, text, .. } => get_body()?.insert(offset.chars, text)?,
            NoteEdit::DeleteText { start, end, .. } => {
                get_body()?.delete(start.chars, end.chars - start.chars)?;
            }
        }
        Ok(())
    }

    fn get_parent(&self, node: TreeID) -> EngineResult<Option<ItemId>> {
        let Some(TreeParentId::Node(parent)) = self.tree.parent(node) else {
            return Ok(None);
        };
        let id = find_string(&self.tree.get_meta(parent)?, "id").unwrap_or_default();
        Ok(Some(ItemId(id.parse()?)))
    }
}

impl Replica for LoroReplica {
    type Model = NotebookModel;

    fn create(id: ReplicaId) -> EngineResult<Self> {
        let document = LoroDoc::new();
        document.set_peer_id(id.0)?;
        Ok(Self {
            tree: document.get_tree("tree"),
            nodes: document.get_map("nodes"),
            document,
        })
    }

    fn apply_edit(&mut self, edit: &NoteEdit) -> EngineResult<Vec<u8>> {
        let version = self.document.oplog_vv();
        self.write_edit(edit)?;
        self.document.commit();
        Ok(self.document.export(ExportMode::updates(&version))?)
    }

    fn apply_update(&mut self, update: &[u8]) -> EngineResult<()> {
        self.document.import(update)?;
        Ok(())
    }

    fn list_items(&mut self) -> EngineResult<Vec<ItemId>> {
        let keys = self.nodes.keys();
        keys.map(|key| Ok(ItemId(key.parse()?))).collect()
    }

    fn read_item(&mut self, item: ItemId) -> EngineResult<Option<Note>> {
        let Some(node) = self.find_node(item) else {
            return Ok(None);
        };
        let fields = self.tree.get_meta(node)?;
        let tags = get_child(&fields, "tags", Container::into_map)?;
        Ok(Some(Note {
            title: find_string(&fields, "title").unwrap_or_default(),
            tags: tags.keys().map(|tag| tag.to_string()).collect(),
            counter: get_child(&fields, "counter", Container::into_counter)?.get() as u64,
            parent: self.get_parent(node)?,
            body: get_child(&fields, "body", Container::into_text)?.to_string(),
        }))
    }

    fn save_snapshot(&mut self) -> EngineResult<Vec<u8>> {
        Ok(self.document.export(ExportMode::Snapshot)?)
    }

    fn save_compacted_snapshot(&mut self) -> EngineResult<Option<Vec<u8>>> {
        let heads = self.document.oplog_frontiers();
        Ok(Some(
            self.document.export(ExportMode::shallow_snapshot(&heads))?,
        ))
    }
}
