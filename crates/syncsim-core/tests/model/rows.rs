//! The row model.

use syncsim_core::contract::EditKind::*;
use syncsim_core::contract::{ConflictPolicy, ConflictScope, DeletionPolicy, OptionalEditKind};
use syncsim_core::id::{EditId, ItemId};
use syncsim_core::ledger::Requirement;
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

/// Client 0 inserts, updates, deletes and re-creates row 0. Returns the state after each edit.
fn run_recreation(policy: ConflictPolicy) -> (Harness<RowModel>, Vec<NotebookState<RowModel>>) {
    let mut harness = Harness::<RowModel>::new(policy);
    let mut states = Vec::new();
    let recreation = OptionalEditKind::RecreateItem.into();
    for kind in [InsertRow, UpdateRow, DeleteRow, recreation] {
        let seen = states.last().cloned().unwrap_or_default();
        states.push(harness.make_edit(&seen, create_intent(0, kind, 0, 0)));
    }
    (harness, states)
}

fn list_restoring_policies() -> impl Iterator<Item = ConflictPolicy> {
    let deletions = [DeletionPolicy::UpdateWins, DeletionPolicy::LastWriterWins];
    deletions.into_iter().flat_map(|deletion| {
        [ConflictScope::PerField, ConflictScope::PerRow].map(|scope| ConflictPolicy {
            deletion,
            scope,
            ..ConflictPolicy::default()
        })
    })
}

#[test]
fn only_a_concurrent_update_keeps_a_recreated_row_after_its_deletion() {
    for policy in list_restoring_policies() {
        let (mut harness, states) = run_recreation(policy);
        let deleted = harness.make_edit(&states[3], create_intent(0, DeleteRow, 0, 0));
        assert_eq!(harness.get_outcome(&deleted), "pass");
        let outcome = harness.get_outcome(&states[3]);
        assert_eq!(outcome, "model resurrected_item 4", "{policy:?}");
        let updated = harness.make_edit(&states[3], create_intent(1, UpdateRow, 0, 0));
        assert_eq!(harness.get_outcome(&updated), "pass", "{policy:?}");
    }
}

#[test]
fn only_a_concurrent_update_restores_the_columns_from_before_a_recreation() {
    for policy in list_restoring_policies() {
        let (mut harness, states) = run_recreation(policy);
        assert_eq!(harness.get_outcome(&states[3]), "pass");
        assert_ne!(harness.get_outcome(&states[1]), "pass", "{policy:?}");
        let updated = harness.make_edit(&states[1], create_intent(1, UpdateRow, 0, 1));
        assert_eq!(harness.get_outcome(&updated), "pass", "{policy:?}");
    }
}

#[test]
fn whole_version_must_lack_the_value_of_a_rejected_edit() {
    for scope in [ConflictScope::PerRow, ConflictScope::ServerWins] {
        let mut harness = Harness::<RowModel>::new(ConflictPolicy {
            scope,
            ..ConflictPolicy::default()
        });
        let inserted = harness.make_edit(&Default::default(), create_intent(0, InsertRow, 0, 0));
        let renamed = harness.make_edit(&inserted, create_intent(0, UpdateRow, 0, 0));
        let updated = harness.make_edit(&renamed, create_intent(0, UpdateRow, 0, 1));
        let mut rebased = updated.clone();
        let columns = &mut rebased.get_mut(&ItemId(0)).unwrap().columns;
        columns.insert("name".into(), inserted[&ItemId(0)].columns["name"].clone());
        assert_eq!(harness.get_outcome(&updated), "pass");
        assert_eq!(harness.get_outcome(&rebased), "model unknown_value");
        harness.set_requirement(1, Requirement::Rejected);
        assert_eq!(harness.get_outcome(&updated), "model rejected_edit 1");
        assert_eq!(harness.get_outcome(&rebased), "pass");
    }
}

#[test]
fn consecutive_updates_of_a_rejected_version_may_all_be_rebased() {
    let mut harness = Harness::<RowModel>::new(ConflictPolicy {
        scope: ConflictScope::PerRow,
        ..ConflictPolicy::default()
    });
    let inserted = harness.make_edit(&Default::default(), create_intent(0, InsertRow, 0, 0));
    let mut state = inserted.clone();
    for column_index in 0..3 {
        state = harness.make_edit(&state, create_intent(0, UpdateRow, 0, column_index));
    }
    harness.set_requirement(1, Requirement::Rejected);
    for (column, expected_outcome) in [("name", "pass"), ("status", "model unknown_value")] {
        let columns = &mut state.get_mut(&ItemId(0)).unwrap().columns;
        columns.insert(column.into(), inserted[&ItemId(0)].columns[column].clone());
        assert_eq!(harness.get_outcome(&state), expected_outcome);
    }
}

#[test]
fn optional_creation_is_present_in_all_columns_or_in_none() {
    let mut harness = Harness::<RowModel>::new(ConflictPolicy::default());
    let inserted = harness.make_edit(&Default::default(), create_intent(0, InsertRow, 0, 0));
    let mut state = harness.make_edit(&inserted, create_intent(0, UpdateRow, 0, 0));
    harness.set_requirement(0, Requirement::Optional);
    assert_eq!(harness.get_outcome(&state), "pass");
    for (column, expected_outcome) in [
        ("status", "model partial_edit 0"),
        ("owner", "model partial_edit 0"),
        // Only the update remains.
        ("comment", "pass"),
    ] {
        state.get_mut(&ItemId(0)).unwrap().columns.remove(column);
        assert_eq!(harness.get_outcome(&state), expected_outcome);
    }
}

#[test]
fn optional_recreation_replaces_all_columns_or_none() {
    let (mut harness, states) = run_recreation(ConflictPolicy::default());
    harness.set_requirement(2, Requirement::Optional);
    harness.set_requirement(3, Requirement::Optional);
    assert_eq!(harness.get_outcome(&states[1]), "pass");
    assert_eq!(harness.get_outcome(&states[3]), "pass");
    let mut mixed = states[3].clone();
    let columns = &mut mixed.get_mut(&ItemId(0)).unwrap().columns;
    columns.insert("name".into(), states[1][&ItemId(0)].columns["name"].clone());
    assert_eq!(harness.get_outcome(&mixed), "model partial_edit 3");
}
