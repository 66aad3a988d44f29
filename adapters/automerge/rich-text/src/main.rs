//! Automerge's marks as a syncsim engine. The root map holds a text for each note.

use automerge::marks::{ExpandMark, Mark};
use automerge::transaction::Transactable;
use automerge::{AutoCommit, ObjId, ObjType, ROOT, ReadDoc, TextEncoding};
use syncsim::model::rich_text::{RichEdit, RichItem, RichTextModel, Span};
use syncsim::model::schema::{Change, Collection, Field, FieldType, Item, Schema};
use syncsim::{Contract, EngineError, EngineResult, ItemId};
use syncsim_relay::{RelayEngine, Replica, ReplicaId};

syncsim::define_main!(RelayEngine<AutomergeReplica>);

struct AutomergeReplica {
    document: AutoCommit,
    id: ReplicaId,
}

impl AutomergeReplica {
    fn find_body(&self, note: ItemId) -> EngineResult<Option<ObjId>> {
        Ok(self
            .document
            .get(ROOT, note.0.to_string())?
            .map(|entry| entry.1))
    }

    fn write_edit(&mut self, edit: &RichEdit) -> EngineResult<()> {
        let (_, note, _) = edit.get_target();
        let key = note.0.to_string();
        let body = self
            .find_body(note)?
            .ok_or_else(|| EngineError::new(format!("{note} is not visible")));
        let unsupported = || {
            Err(EngineError::new(format!(
                "the contract has no kind for {edit:?}"
            )))
        };
        let document = &mut self.document;
        match edit {
            RichEdit::Plain(edit) => match &edit.change {
                Change::Create { .. } => _ = document.put_object(ROOT, key, ObjType::Text)?,
                Change::Delete {} => document.delete(ROOT, key)?,
                Change::InsertText { offset, text } => {
                    document.splice_text(body?, offset.chars, 0, text)?
                }
                Change::DeleteText { start, end } => {
                    let length = (end.chars - start.chars).try_into()?;
                    document.splice_text(body?, start.chars, length, "")?;
                }
                _ => return unsupported(),
            },
            RichEdit::MarkText(mark) => {
                let [start, end] = [mark.start.chars, mark.end.chars];
                let expand = match mark.name.as_str() {
                    "bold" => ExpandMark::After,
                    _ => ExpandMark::None,
                };
                match &mark.value {
                    Some(value) => document.mark(
                        body?,
                        Mark::new(mark.name.clone(), value, start, end),
                        expand,
                    )?,
                    None => document.unmark(body?, &mark.name, start, end, expand)?,
                }
            }
            _ => return unsupported(),
        }
        Ok(())
    }
}

impl Replica for AutomergeReplica {
    type Model = RichTextModel;

    fn get_contract() -> Contract {
        let note = Collection::new("note", [Field::new("body", FieldType::Text)]);
        let mut contract =
            Contract::from_rich_text_schema(Schema::new([note]).expect("the schema is valid"));
        // Automerge has no undo.
        contract
            .edit_kinds
            .retain(|kind| kind.to_string() != "undo(note.body)");
        contract
    }

    fn create(id: ReplicaId) -> EngineResult<Self> {
        let document = AutoCommit::new_with_encoding(TextEncoding::UnicodeCodePoint);
        Ok(Self { document, id })
    }

    fn apply_edit(&mut self, edit: &RichEdit) -> EngineResult<Vec<u8>> {
        // A load into an empty document replaces it, with its actor.
        self.document.set_actor(self.id.0.to_be_bytes()[..].into());
        let heads = self.document.get_heads();
        self.write_edit(edit)?;
        self.document.commit();
        Ok(self.document.save_after(&heads))
    }

    fn apply_update(&mut self, update: &[u8]) -> EngineResult<()> {
        self.document.load_incremental(update)?;
        Ok(())
    }

    fn list_items(&mut self) -> EngineResult<Vec<ItemId>> {
        let keys = self.document.keys(ROOT);
        keys.map(|key| Ok(ItemId(key.parse()?))).collect()
    }

    fn read_item(&mut self, note: ItemId) -> EngineResult<Option<RichItem>> {
        let Some(body) = self.find_body(note)? else {
            return Ok(None);
        };
        let spans = self.document.spans(&body)?.filter_map(|span| {
            let automerge::Span::Text { text, marks } = span else {
                return None;
            };
            let marks = marks.iter().flat_map(|marks| marks.iter());
            let marks =
                marks.filter_map(|(name, value)| Some((name.into(), value.as_str()?.into())));
            Some(Span {
                text,
                marks: marks.collect(),
            })
        });
        let mut item = RichItem::from(Item::new("note"));
        item.set_spans("body", spans);
        Ok(Some(item))
    }

    fn save_snapshot(&mut self) -> EngineResult<Vec<u8>> {
        Ok(self.document.save())
    }
}
