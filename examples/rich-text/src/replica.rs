//! One copy of a notebook: the operations of each note, and their result.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use syncsim::model::parse_schema;
use syncsim::model::rich_text::{RichEdit, RichItem, RichTextModel};
use syncsim::model::schema::{Change, Item, Value};
use syncsim::{Contract, EngineError, EngineResult, FaultKind, ItemId, OptionalEditKind};
use syncsim_relay::{Replica, ReplicaId};

use crate::author::Author;
use crate::options::{Design, OPTIONS, Options};
use crate::text::{OperationId, Text, TextOperation};

#[derive(Clone, Serialize, Deserialize)]
enum Action {
    Create(String),
    Delete,
    SetTitle(String),
    ChangeText(TextOperation),
}

#[derive(Clone, Serialize, Deserialize)]
struct Operation {
    id: OperationId,
    note: ItemId,
    /// The creation whose content it changes. A note that is created again starts empty.
    creation: OperationId,
    /// The operations that it waits for.
    dependencies: Vec<OperationId>,
    action: Action,
}

#[derive(Default)]
struct Content {
    title: (OperationId, String),
    body: Text,
}

#[derive(Default)]
struct Note {
    /// Both applied and pending ones, for snapshots.
    operations: BTreeMap<OperationId, Operation>,
    /// Only a read applies them, because most replicas never read most notes.
    pending_ids: BTreeSet<OperationId>,
    /// The applied operations on which no other depends.
    heads: Vec<OperationId>,
    latest_deletion: OperationId,
    /// By creation. The latest is visible.
    contents: BTreeMap<OperationId, Content>,
}

impl Note {
    /// An operation has a higher ID than all that it needs, so one ascending pass applies all that are ready.
    fn apply_pending_operations(&mut self) {
        for id in self.pending_ids.clone() {
            let operation = &self.operations[&id];
            let is_applied =
                |id| self.operations.contains_key(id) && !self.pending_ids.contains(id);
            if !operation.dependencies.iter().all(is_applied) {
                continue;
            }
            match (
                &operation.action,
                self.contents.get_mut(&operation.creation),
            ) {
                (Action::Create(title), _) => {
                    self.contents.entry(id).or_default().title = (id, title.clone());
                }
                (Action::Delete, _) => self.latest_deletion = self.latest_deletion.max(id),
                (Action::SetTitle(title), Some(content)) => {
                    if content.title.0 < id {
                        content.title = (id, title.clone());
                    }
                }
                (Action::ChangeText(change), Some(content)) if content.body.can_apply(change) => {
                    content.body.apply_operation(id, change);
                }
                _ => continue,
            }
            self.heads
                .retain(|head| !operation.dependencies.contains(head));
            self.heads.push(id);
            self.pending_ids.remove(&id);
        }
    }

    fn find_visible_content(&self) -> Option<(OperationId, &Content)> {
        let (&creation, content) = self.contents.last_key_value()?;
        (creation > self.latest_deletion).then_some((creation, content))
    }
}

/// The notes of one notebook on one node.
pub struct Notes {
    id: ReplicaId,
    options: Options,
    timestamp: u64,
    notes: BTreeMap<ItemId, Note>,
    author: Author,
}

impl Notes {
    fn create_operation(&mut self, edit: &RichEdit) -> EngineResult<Operation> {
        let id = (self.timestamp + 1, self.id.0);
        let (_, note_id, _) = edit.get_target();
        let note = self.notes.entry(note_id).or_default();
        note.apply_pending_operations();
        let content = note.find_visible_content();
        let words = &content.map_or(Vec::new(), |(_, content)| {
            content.body.list_visible_words(self.options)
        });
        let author = &mut self.author;
        let action = match edit {
            RichEdit::Plain(edit) => {
                match &edit.change {
                    Change::Create { values } => Some(Action::Create(values["title"].clone())),
                    Change::Delete {} => Some(Action::Delete),
                    Change::Set { value } => Some(Action::SetTitle(value.clone())),
                    Change::InsertText { offset, text } => Some(Action::ChangeText(
                        author.insert_text(id, words, offset.bytes, text),
                    )),
                    Change::DeleteText { start, end } => Some(Action::ChangeText(
                        author.delete_text(id, words, start.bytes..end.bytes),
                    )),
                    _ => None,
                }
            }
            RichEdit::MarkText(edit) => Some(Action::ChangeText(author.mark_text(id, words, edit))),
            RichEdit::Undo(_) => author.undo_edit(id, words).map(Action::ChangeText),
            _ => None,
        };
        Ok(Operation {
            id,
            note: note_id,
            creation: content.map_or(id, |(creation, _)| creation),
            dependencies: match self.options.design {
                Design::Ranges => note.heads.clone(),
                Design::Attributes => Vec::new(),
            },
            action: action
                .ok_or_else(|| EngineError::new(format!("the replica cannot apply {edit:?}")))?,
        })
    }
}

impl Replica for Notes {
    type Model = RichTextModel;

    fn get_contract() -> Contract {
        let schema = parse_schema("schema.toml", include_str!("../schema.toml"));
        let mut contract = Contract::from_rich_text_schema(schema.expect("schema.toml is valid"));
        let optional_kinds = [
            OptionalEditKind::WriteEdgeCase,
            OptionalEditKind::RecreateItem,
        ];
        contract.edit_kinds.extend(optional_kinds.map(Into::into));
        contract
            .survived_faults
            .extend([FaultKind::Grant, FaultKind::Revoke]);
        contract.forbids_interleaving = true;
        contract
    }

    fn create(id: ReplicaId) -> EngineResult<Self> {
        let options = OPTIONS
            .get()
            .expect("the engine sets the options before a start");
        Ok(Self {
            id,
            options,
            timestamp: 0,
            notes: BTreeMap::new(),
            author: Author::new(options),
        })
    }

    fn apply_edit(&mut self, edit: &RichEdit) -> EngineResult<Vec<u8>> {
        let update = postcard::to_allocvec(&vec![self.create_operation(edit)?])?;
        self.apply_update(&update)?;
        Ok(update)
    }

    fn apply_update(&mut self, update: &[u8]) -> EngineResult<()> {
        for operation in postcard::from_bytes::<Vec<Operation>>(update)? {
            let id = operation.id;
            self.timestamp = self.timestamp.max(id.0);
            let note = self.notes.entry(operation.note).or_default();
            if note.operations.insert(id, operation).is_none() {
                note.pending_ids.insert(id);
            }
        }
        Ok(())
    }

    fn list_items(&mut self) -> EngineResult<Vec<ItemId>> {
        let ids = self.notes.iter_mut().filter_map(|(&id, note)| {
            note.apply_pending_operations();
            note.find_visible_content().map(|_| id)
        });
        Ok(ids.collect())
    }

    fn read_item(&mut self, id: ItemId) -> EngineResult<Option<RichItem>> {
        Ok(self.notes.get_mut(&id).and_then(|note| {
            note.apply_pending_operations();
            let (_, content) = note.find_visible_content()?;
            let mut item = Item::new("note");
            item.set_field("title", Value::String(content.title.1.clone()));
            let mut item = RichItem::from(item);
            item.set_spans("body", content.body.list_spans(self.options));
            Some(item)
        }))
    }

    fn save_snapshot(&mut self) -> EngineResult<Vec<u8>> {
        let operations = self
            .notes
            .values()
            .flat_map(|note| note.operations.values());
        Ok(postcard::to_allocvec(&Vec::from_iter(operations))?)
    }
}
