//! Reproduces the Loro failures that syncsim found, without syncsim.
//!
//! It delivers the updates of a short history in two orders, which must give equal documents. The
//! argument is the name of the history: `moves`, `equal_values` or `cycle`.

use std::error::Error;

use loro::{ExportMode, LoroDoc, LoroResult, LoroValue, TreeID};

enum Edit {
    Create,
    /// A node is named by the index of the update that created it.
    Move(usize, Option<usize>),
    Set(&'static str, &'static str),
}

/// An author's ID, the earlier updates that the author has, and the edit.
type Step = (u64, &'static [usize], Edit);

/// A name, the steps, and the order to compare with that of the steps.
const HISTORIES: [(&str, &[Step], &[usize]); 3] = [
    (
        "moves",
        &[
            (1, &[], Edit::Create),
            (1, &[0], Edit::Create),
            (2, &[0], Edit::Create),
            (1, &[0, 1], Edit::Move(0, Some(1))),
            (2, &[0, 2], Edit::Move(0, Some(2))),
        ],
        &[0, 2, 4, 1, 3],
    ),
    (
        "equal_values",
        &[
            (1, &[], Edit::Set("title", "a")),
            (1, &[0], Edit::Set("title", "b")),
            (2, &[], Edit::Set("other", "x")),
            (2, &[2], Edit::Set("title", "a")),
        ],
        &[3, 0, 2, 1],
    ),
    (
        "cycle",
        &[
            (3, &[], Edit::Create),
            (2, &[0], Edit::Create),
            (2, &[0, 1], Edit::Set("other", "x")),
            (3, &[0, 1], Edit::Set("other", "y")),
            (1, &[0, 1, 3], Edit::Move(1, Some(0))),
            (1, &[0, 1, 3, 4], Edit::Move(1, None)),
            (2, &[0, 1, 2], Edit::Move(0, Some(1))),
            (3, &[0, 1, 3, 4, 5], Edit::Create),
        ],
        &[0, 1, 3, 4, 5, 2, 6, 7],
    ),
];

fn load_updates(updates: &[Vec<u8>], order: &[usize]) -> LoroResult<LoroDoc> {
    let document = LoroDoc::new();
    for &index in order {
        document.import(&updates[index])?;
    }
    Ok(document)
}

fn create_updates(steps: &[Step]) -> Result<Vec<Vec<u8>>, Box<dyn Error>> {
    let mut updates = Vec::new();
    let mut nodes = Vec::<Option<TreeID>>::new();
    for (author, known_updates, edit) in steps {
        let document = load_updates(&updates, known_updates)?;
        document.set_peer_id(*author)?;
        let version = document.oplog_vv();
        let tree = document.get_tree("tree");
        let mut created_node = None;
        match *edit {
            Edit::Create => created_node = Some(tree.create(None)?),
            Edit::Move(node, parent) => {
                let node = nodes[node].ok_or("the update created no node")?;
                tree.mov(node, parent.and_then(|parent| nodes[parent]))?;
            }
            Edit::Set(key, value) => document.get_map("map").insert(key, value)?,
        }
        nodes.push(created_node);
        document.commit();
        updates.push(document.export(ExportMode::updates(&version))?);
    }
    Ok(updates)
}

fn main() -> Result<(), Box<dyn Error>> {
    let name = std::env::args().nth(1).unwrap_or_default();
    let (_, steps, order) = (HISTORIES.iter().find(|history| history.0 == name))
        .ok_or("the argument must be moves, equal_values or cycle")?;
    let updates = create_updates(steps)?;
    let read_value =
        |order| -> LoroResult<LoroValue> { Ok(load_updates(&updates, order)?.get_deep_value()) };
    let step_order: Vec<usize> = (0..updates.len()).collect();
    if read_value(&step_order)? != read_value(order)? {
        println!("{name}: the order {order:?} gives another document");
    }
    Ok(())
}
