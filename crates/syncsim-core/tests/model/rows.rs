//! The row model.

use syncsim_core::contract::ConflictPolicy;
use syncsim_core::contract::EditKind::*;
use syncsim_core::id::{EditId, ItemId};
use syncsim_core::model::rows::RowModel;
use syncsim_core::model::{Model, NotebookState};

use crate::harness::{Harness, create_intent};

#[test]
fn each_column_is_a_register_and_a_deletion_wins() {
    let mut harness = Harness::<RowModel>::new(ConflictPolicy::default());
    let empty = NotebookState::<RowModel>::new();
    let inserted = harness.make_edit(&empty, create_intent(0, UpdateRow, 0, 0));
    assert_eq!(harness.get_outcome(&empty), "durability missing_edit 0");
    let renamed = harness.make_edit(&inserted, create_intent(0, UpdateRow, 0, 0));
    let mut merged = harness.make_edit(&inserted, create_intent(1, UpdateRow, 0, 1));
    assert_eq!(harness.get_outcome(&renamed), "durability missing_edit 2");
    assert_eq!(harness.get_outcome(&merged), "durability missing_edit 1");

    let id = ItemId(0);
    let difference = (harness.model).describe_difference(id, inserted.get(&id), renamed.get(&id));
    assert_eq!(
        difference.lines,
        ["- name: \"name-0\"", "+ name: \"name-1\""]
    );
    assert_eq!(difference.edit, Some(EditId(1)));

    let columns = &mut merged.get_mut(&id).unwrap().columns;
    columns.insert("name".into(), "name-1".into());
    assert_eq!(harness.check_state(&merged), Ok(3));
    for column in ["owner", "extra"] {
        let mut state = merged.clone();
        let columns = &mut state.get_mut(&id).unwrap().columns;
        columns.insert(column.into(), "x".into());
        assert_eq!(harness.get_outcome(&state), "model unknown_value");
    }

    harness.make_edit(&inserted, create_intent(2, DeleteRow, 0, 0));
    assert_eq!(harness.get_outcome(&merged), "model resurrected_item 3");
    assert_eq!(harness.check_state(&empty), Ok(1));
}
