//! Reads that are wrong in their order, in an item that is deleted, or among each other.

use syncsim_core::contract::Check;
use syncsim_core::model::notebook::{NoteEdit, NotebookModel, TextOffset};
use syncsim_core::model::rows::RowEdit;
use syncsim_core::result::{ExecutionResult, Outcome};
use syncsim_generator::scenario::Scenario;

use crate::design::Design;
use crate::{
    ONE_CLIENT_SCENARIO, assert_seeds_pass, assert_view_fails, create_row_design, execute_seeds,
    load_quick_scenario,
};

fn has_failure_kind(result: &ExecutionResult, kind: &str) -> bool {
    matches!(&result.outcome, Outcome::Fail(violation) if violation.kind == kind)
}

#[test]
fn pending_insertion_that_is_shown_at_the_start_of_the_body_fails() {
    let design = Design::<NotebookModel> {
        alters_pending_edit: |edit, _| {
            if let NoteEdit::InsertText { offset, .. } = edit {
                *offset = TextOffset::default();
            }
        },
        ..Design::default()
    };
    let scenario = Scenario::parse(ONE_CLIENT_SCENARIO).unwrap();
    assert_view_fails(design, scenario, "misordered_text", "where its author");
}

#[test]
fn stale_column_of_a_row_that_is_deleted_fails() {
    // A pending deletion restores the value that the row had before its last pending update.
    let design = create_row_design(|design| {
        design.alters_pending_edit = |edit, outbox| {
            let RowEdit::DeleteRow { row } = *edit else {
                return;
            };
            let mut reverting_updates =
                outbox.iter().filter_map(|operation| match &operation.edit {
                    RowEdit::UpdateRow {
                        row: id, column, ..
                    } if *id == row => Some(RowEdit::UpdateRow {
                        row,
                        column: column.clone(),
                        value: operation.base.as_ref()?.columns.get(column)?.clone(),
                    }),
                    _ => None,
                });
            if let Some(update) = reverting_updates.next_back() {
                *edit = update;
            }
        };
        // This check would report the row's presence before its columns.
        design
            .contract
            .disabled_checks
            .insert(Check::OwnEditMissing);
    });
    assert_view_fails(
        design,
        load_quick_scenario(),
        "read_regressed",
        "instead of",
    );
}

#[test]
fn item_that_differs_between_two_kinds_of_read_fails() {
    // The final state is right, because `read_notebook` gives it.
    let design = create_row_design(|design| design.alters_read_item = |row| row.columns.clear());
    let mut results = execute_seeds(design, load_quick_scenario()).take(20);
    assert!(results.any(|(_, result)| has_failure_kind(&result, "inconsistent_item")));
}

#[test]
fn only_a_partial_cache_may_list_an_item_that_it_has_not_loaded() {
    let create_design = |is_declared| {
        create_row_design(|design| {
            design.evicts_items = true;
            design.lists_evicted_items = true;
            design.contract.partial_cache = is_declared;
        })
    };
    let mut results = execute_seeds(create_design(false), load_quick_scenario()).take(20);
    assert!(results.any(|(_, result)| has_failure_kind(&result, "unreadable_item")));
    assert_seeds_pass(create_design(true), load_quick_scenario());
}
