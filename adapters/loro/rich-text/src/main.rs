//! Loro's marks and its `UndoManager` as a syncsim engine. The root map holds a text for each note.

use loro::{
    ExpandType, ExportMode, LoroDoc, LoroMap, LoroText, StyleConfig, StyleConfigMap, TextDelta,
    UndoManager,
};
use syncsim::model::rich_text::{RichEdit, RichItem, RichTextModel, Span};
use syncsim::model::schema::{Change, Collection, Field, FieldType, Item, Schema};
use syncsim::{Contract, EngineError, EngineResult, ItemId};
use syncsim_relay::{RelayEngine, Replica, ReplicaId};

syncsim::define_main!(RelayEngine<LoroReplica>);

struct LoroReplica {
    document: LoroDoc,
    notes: LoroMap,
    undo_manager: UndoManager,
}

impl LoroReplica {
    fn find_body(&self, note: ItemId) -> Option<LoroText> {
        let container = self.notes.get(&note.0.to_string())?.into_container();
        container.ok()?.into_text().ok()
    }

    fn write_edit(&mut self, edit: &RichEdit) -> EngineResult<()> {
        let (_, note, _) = edit.get_target();
        let key = note.0.to_string();
        let body = self
            .find_body(note)
            .ok_or_else(|| EngineError::new(format!("{note} is not visible")));
        let unsupported = || {
            Err(EngineError::new(format!(
                "the schema has no field for {edit:?}"
            )))
        };
        match edit {
            RichEdit::Plain(edit) => match &edit.change {
                Change::Create { .. } => _ = self.notes.insert_container(&key, LoroText::new())?,
                Change::Delete {} => self.notes.delete(&key)?,
                Change::InsertText { offset, text } => body?.insert(offset.chars, text)?,
                Change::DeleteText { start, end } => {
                    body?.delete(start.chars, end.chars - start.chars)?
                }
                _ => return unsupported(),
            },
            RichEdit::MarkText(mark) => {
                let range = mark.start.chars..mark.end.chars;
                match &mark.value {
                    Some(value) => body?.mark(range, &mark.name, value.as_str())?,
                    None => body?.unmark(range, &mark.name)?,
                }
            }
            RichEdit::Undo(_) => _ = self.undo_manager.undo()?,
            _ => return unsupported(),
        }
        Ok(())
    }
}

impl Replica for LoroReplica {
    type Model = RichTextModel;

    fn get_contract() -> Contract {
        let note = Collection::new("note", [Field::new("body", FieldType::Text)]);
        Contract::from_rich_text_schema(Schema::new([note]).expect("the schema is valid"))
    }

    fn create(id: ReplicaId) -> EngineResult<Self> {
        let document = LoroDoc::new();
        document.set_peer_id(id.0)?;
        let mut styles = StyleConfigMap::new();
        for (name, expand) in [("bold", ExpandType::After), ("link", ExpandType::None)] {
            styles.insert(name.into(), StyleConfig { expand });
        }
        document.config_text_style(styles);
        let mut undo_manager = UndoManager::new(&document);
        // An interval of 0 would still merge two edits into one step if the clock is set back between them.
        undo_manager.set_merge_interval(i64::MIN);
        Ok(Self {
            notes: document.get_map("notes"),
            undo_manager,
            document,
        })
    }

    fn apply_edit(&mut self, edit: &RichEdit) -> EngineResult<Vec<u8>> {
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
        let keys = self.notes.keys();
        keys.map(|key| Ok(ItemId(key.parse()?))).collect()
    }

    fn read_item(&mut self, note: ItemId) -> EngineResult<Option<RichItem>> {
        let convert_delta = |delta| {
            let TextDelta::Insert { insert, attributes } = delta else {
                return None;
            };
            let marks = attributes.into_iter().flatten();
            let marks =
                marks.filter_map(|(name, value)| Some((name, value.as_string()?.to_string())));
            Some(Span {
                text: insert,
                marks: marks.collect(),
            })
        };
        Ok(self.find_body(note).map(|body| {
            let mut item = RichItem::from(Item::new("note"));
            item.set_spans(
                "body",
                body.to_delta().into_iter().filter_map(convert_delta),
            );
            item
        }))
    }

    fn save_snapshot(&mut self) -> EngineResult<Vec<u8>> {
        Ok(self.document.export(ExportMode::Snapshot)?)
    }
}
