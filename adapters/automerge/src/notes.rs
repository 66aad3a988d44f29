//! The notes of `schema.toml` in an Automerge document: the root map holds a map for each note.
//!
//! The elements of a list are scalars, so each holds its ID beside its value.

use automerge::transaction::Transactable;
use automerge::{AutoCommit, ObjId, ObjType, ROOT, ReadDoc, ScalarValue};
use syncsim::model::schema::{Change, Edit, Element, ElementId, Item, Value, resolve_parent};
use syncsim::{EngineError, EngineResult, ItemId};

const CONTAINERS: [(&str, ObjType); 4] = [
    ("tags", ObjType::Map),
    ("body", ObjType::Text),
    ("checklist", ObjType::List),
    ("votes", ObjType::List),
];
/// The counter of an element stays below 2^32, so its ID has the bits above.
const ELEMENT_COUNTER_BITS: u32 = 32;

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

fn convert_number(scalar: &ScalarValue) -> Option<u64> {
    match scalar {
        ScalarValue::Uint(number) => Some(*number),
        ScalarValue::Counter(counter) => i64::from(counter).try_into().ok(),
        _ => None,
    }
}

/// An empty `value` is that of a counter.
fn encode_element(id: ElementId, value: &str) -> ScalarValue {
    match value {
        "" => ScalarValue::counter(i64::from(id) << ELEMENT_COUNTER_BITS),
        _ => format!("{id} {value}").into(),
    }
}

fn decode_element(scalar: ScalarValue) -> EngineResult<Element> {
    if let Some(number) = convert_number(&scalar) {
        return Ok(Element {
            id: (number >> ELEMENT_COUNTER_BITS).try_into()?,
            counter: number % (1 << ELEMENT_COUNTER_BITS),
            ..Element::default()
        });
    }
    let text = scalar.into_string().unwrap_or_default();
    let (id, value) = text.split_once(' ').unwrap_or_default();
    Ok(Element {
        id: id.parse()?,
        value: value.into(),
        ..Element::default()
    })
}

pub fn write_edit(document: &mut AutoCommit, edit: &Edit) -> EngineResult<()> {
    let key = edit.item.0.to_string();
    let field = edit.field.as_str();
    let note = &match edit.change {
        Change::Create { .. } => document.put_object(ROOT, &key, ObjType::Map)?,
        _ => get_object(document, &ROOT, &key)?,
    };
    let container = get_object(document, note, field);
    match &edit.change {
        Change::Create { values } => {
            document.put(note, "title", &values["title"])?;
            document.put(note, "counter", ScalarValue::counter(0))?;
            for (name, object_type) in CONTAINERS {
                document.put_object(note, name, object_type)?;
            }
        }
        Change::Delete {} => document.delete(ROOT, key)?,
        Change::SetParent { parent } => {
            let parent = parent.map_or(ScalarValue::Null, |parent| u64::from(parent.0).into());
            document.put(note, field, parent)?;
        }
        Change::Set { value } => document.put(note, field, value)?,
        Change::AddToSet { value } => document.put(container?, value, true)?,
        Change::RemoveFromSet { value } => document.delete(container?, value)?,
        Change::Increment { amount } => document.increment(note, field, (*amount).try_into()?)?,
        Change::InsertText { offset, text } => {
            document.splice_text(container?, offset.chars, 0, text)?
        }
        Change::DeleteText { start, end } => {
            let length = (end.chars - start.chars).try_into()?;
            document.splice_text(container?, start.chars, length, "")?;
        }
        Change::InsertElement {
            index,
            element,
            value,
        } => {
            document.insert(container?, *index, encode_element(*element, value))?;
        }
        Change::DeleteElement { index, .. } => document.delete(container?, *index)?,
        Change::SetElement {
            index,
            element,
            value,
        } => {
            document.put(container?, *index, encode_element(*element, value))?;
        }
        Change::IncrementElement { index, amount, .. } => {
            document.increment(container?, *index, (*amount).try_into()?)?;
        }
        Change::MoveElement { .. } => {
            return Err(EngineError::new("Automerge cannot move an element"));
        }
    }
    document.commit();
    Ok(())
}

pub fn list_notes(document: &AutoCommit) -> EngineResult<Vec<ItemId>> {
    let keys = document.keys(ROOT);
    keys.map(|key| Ok(ItemId(key.parse()?))).collect()
}

fn read_list(document: &AutoCommit, list: &ObjId) -> EngineResult<Value> {
    let elements = (0..document.length(list)).map(|index| {
        let scalar = document
            .get(list, index)?
            .and_then(|entry| entry.0.into_scalar().ok());
        decode_element(scalar.ok_or_else(|| {
            EngineError::new(format!(
                "the list has no scalar at index {index}, which is below its length"
            ))
        })?)
    });
    elements.collect::<EngineResult<_>>().map(Value::List)
}

pub fn read_note(document: &AutoCommit, id: ItemId) -> EngineResult<Option<Item>> {
    let Some(note) = &find_note(document, id) else {
        return Ok(None);
    };
    let get_stored_parent = |id| {
        let parent = convert_number(&get_scalar(document, &find_note(document, id)?, "parent"))?;
        parent.try_into().ok().map(ItemId)
    };
    let title = get_scalar(document, note, "title").into_string();
    let counter = convert_number(&get_scalar(document, note, "counter"));
    let mut item = Item::new("note");
    item.set_field("title", Value::String(title.unwrap_or_default()));
    item.set_field("counter", Value::Number(counter.unwrap_or_default()));
    item.set_field("parent", resolve_parent(id, get_stored_parent).into());
    for (name, object_type) in CONTAINERS {
        let container = &get_object(document, note, name)?;
        let value = match object_type {
            ObjType::Text => Value::String(document.text(container)?),
            ObjType::List => read_list(document, container)?,
            _ => Value::Set(document.keys(container).collect()),
        };
        item.set_field(name, value);
    }
    Ok(Some(item))
}
