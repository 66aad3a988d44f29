//! Reproduces the yrs failures that syncsim found, without syncsim.
//!
//! It delivers the updates of a short history in every order, each exactly once. The receiver must
//! then equal the author, and its snapshot must be usable. It prints one line
//! for each kind of failure.

use std::collections::BTreeMap;
use std::error::Error;

use yrs::types::ToJson;
use yrs::updates::decoder::Decode;
use yrs::{
    Any, Doc, Map, MapPrelim, MapRef, ReadTxn, StateVector, Text, TextPrelim, TextRef, Transact,
    TransactionMut, Update,
};

enum Edit {
    Create(&'static str),
    Append(&'static str, &'static str),
}

/// Each edit has the ID of its author, who has seen all earlier edits.
type History = &'static [(u64, Edit)];

const HISTORIES: [(&str, History); 3] = [
    (
        "one_author",
        &[
            (1, Edit::Create("a")),
            (1, Edit::Append("a", "1")),
            (1, Edit::Create("b")),
        ],
    ),
    (
        "two_authors",
        &[
            (1, Edit::Create("a")),
            (2, Edit::Append("a", "1")),
            (1, Edit::Create("b")),
            (1, Edit::Append("a", "2")),
        ],
    ),
    (
        "snapshot",
        &[
            (1, Edit::Create("a")),
            (1, Edit::Create("b")),
            (1, Edit::Append("b", "1")),
            (1, Edit::Create("c")),
            (1, Edit::Create("d")),
            (1, Edit::Append("a", "2")),
            (1, Edit::Append("a", "3")),
        ],
    ),
];

fn write_edit(notes: &MapRef, writer: &mut TransactionMut<'_>, edit: &Edit) -> Option<()> {
    match *edit {
        Edit::Create(id) => {
            let note = notes.insert(writer, id, MapPrelim::default());
            note.insert(writer, "title", id);
            note.insert(writer, "body", TextPrelim::new(""));
        }
        Edit::Append(id, text) => {
            let note: MapRef = notes.get(writer, id)?.cast().ok()?;
            let body: TextRef = note.get(writer, "body")?.cast().ok()?;
            body.push(writer, text);
        }
    }
    Some(())
}

fn load_updates(
    updates: impl IntoIterator<Item: AsRef<[u8]>>,
    client: u64,
) -> Result<Doc, Box<dyn Error>> {
    let document = Doc::with_client_id(client);
    for update in updates {
        document
            .transact_mut()
            .apply_update(Update::decode_v1(update.as_ref())?)?;
    }
    Ok(document)
}

fn read_notes(document: &Doc) -> Any {
    document
        .get_or_insert_map("notes")
        .to_json(&document.transact())
}

fn list_orders(count: usize) -> Vec<Vec<usize>> {
    let Some(last) = count.checked_sub(1) else {
        return vec![Vec::new()];
    };
    let insert_last = |order: Vec<usize>| {
        (0..count).map(move |index| [&order[..index], &[last], &order[index..]].concat())
    };
    list_orders(last)
        .into_iter()
        .flat_map(insert_last)
        .collect()
}

fn list_failures(receiver: &Doc, expected: &Any, later_update: &[u8]) -> Vec<&'static str> {
    let mut failures = Vec::new();
    if read_notes(receiver) != *expected {
        failures.push("an update is never applied");
    }
    let snapshot = receiver
        .transact()
        .encode_state_as_update_v1(&StateVector::default());
    let loaded_notes = load_updates([&snapshot], 4)
        .ok()
        .map(|loaded| read_notes(&loaded));
    if loaded_notes.is_none_or(|notes| notes != *expected && notes != read_notes(receiver)) {
        failures.push("the snapshot is corrupt");
    }
    if load_updates([&snapshot[..], later_update], 4).is_err() {
        failures.push("a valid update is an error after loading the snapshot");
    }
    failures
}

fn create_update(
    earlier_updates: &[Vec<u8>],
    author: u64,
    edit: &Edit,
) -> Result<Vec<u8>, Box<dyn Error>> {
    let document = load_updates(earlier_updates, author)?;
    let notes = document.get_or_insert_map("notes");
    let mut writer = document.transact_mut();
    write_edit(&notes, &mut writer, edit).ok_or("the edit's note does not exist")?;
    Ok(writer.encode_update_v1())
}

fn main() -> Result<(), Box<dyn Error>> {
    for (name, history) in HISTORIES {
        let mut updates = Vec::new();
        for (author, edit) in history {
            updates.push(create_update(&updates, *author, edit)?);
        }
        let later_update = create_update(&updates, 1, &Edit::Create("z"))?;
        let expected = read_notes(&load_updates(&updates, 3)?);
        let mut failing_orders: BTreeMap<&str, Vec<Vec<usize>>> = BTreeMap::new();
        for order in list_orders(updates.len()) {
            let receiver = load_updates(order.iter().map(|&index| &updates[index]), 3)?;
            for failure in list_failures(&receiver, &expected, &later_update) {
                failing_orders
                    .entry(failure)
                    .or_default()
                    .push(order.clone());
            }
        }
        for (failure, orders) in failing_orders {
            println!(
                "{name}: {failure} (orders: {}, such as {:?})",
                orders.len(),
                orders[0]
            );
        }
    }
    Ok(())
}
