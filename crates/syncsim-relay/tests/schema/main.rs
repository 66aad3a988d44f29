//! A declared schema gets edits and every check: correct libraries pass, and each defect is found.

mod previous_version;
mod replica;
mod sequence;

use syncsim::{Engine, EngineOptions, Seed};
use syncsim_core::plan::{Action, Plan};
use syncsim_core::result::{Coverage, ExecutionResult, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_relay::RelayEngine;

use crate::replica::*;

const CORRECT_SEED_COUNT: u64 = 300;
const MAX_SEED_COUNT: u64 = 1_500;
/// The replica's cost is quadratic in the length of a text.
const MAX_EDIT_BYTES: u32 = 12;

fn limit_edit_sizes(mut plan: Plan) -> Plan {
    for step in &mut plan.steps {
        if let Action::Edit(intent) = &mut step.action {
            intent.size_bytes = intent.size_bytes.min(MAX_EDIT_BYTES);
        }
    }
    plan
}

/// Returns the result of each of the `quick` seeds.
fn execute_seeds(
    variant: u8,
    seeds: std::ops::Range<u64>,
) -> impl Iterator<Item = ExecutionResult> {
    VARIANT.set(variant);
    let scenario = Scenario::get_preset("quick").unwrap();
    let engine = RelayEngine::<Document>::configure(&EngineOptions::new()).unwrap();
    let contract = engine.get_contract();
    seeds.map(move |seed| {
        let plan = limit_edit_sizes(generate_plan(&scenario, &contract, Seed(seed)).unwrap());
        execute_plan(&engine, &plan, Box::new(NullObserver))
    })
}

fn assert_passes(variant: u8) -> Coverage {
    let mut coverage = Coverage::default();
    for (seed, result) in execute_seeds(variant, 0..CORRECT_SEED_COUNT).enumerate() {
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
        coverage.merge(&result.coverage);
    }
    coverage
}

/// `expected` is an oracle and a failure kind.
fn assert_fails(variant: u8, expected: &str) {
    let is_expected = |result: ExecutionResult| match result.outcome {
        Outcome::Fail(violation) => format!("{} {}", violation.oracle, violation.kind) == expected,
        _ => false,
    };
    let seed = execute_seeds(variant, 0..MAX_SEED_COUNT).position(is_expected);
    println!("{expected}: seed {seed:?}");
    assert!(seed.is_some(), "no seed fails with {expected}");
}

#[test]
fn a_correct_library_passes_every_edit_kind_and_check() {
    let coverage = assert_passes(NO_DEFECT);
    let engine = RelayEngine::<Document>::configure(&EngineOptions::new()).unwrap();
    for kind in engine.get_contract().edit_kinds {
        assert!(
            coverage.edit_counts.contains_key(&kind.to_string()),
            "{kind} was never made"
        );
    }
    for check in ["own_edit_missing", "read_regressed", "interleaved_text"] {
        assert!(coverage.check_counts[check] > 0, "{check} judged nothing");
    }
}

#[test]
fn an_element_may_follow_its_moved_neighbor() {
    assert_passes(FOLLOWS_NEIGHBORS);
}

#[test]
fn an_update_may_restore_an_element_of_a_recreated_item_at_any_index() {
    let result = execute_seeds(NO_DEFECT, 7_678..7_679).next().unwrap();
    assert_eq!(result.outcome, Outcome::Pass);
}

#[test]
fn interleaved_runs_of_text_fail() {
    assert_fails(INTERLEAVES_TEXT, "model interleaved_text");
}

#[test]
fn a_move_that_copies_its_element_fails() {
    assert_fails(MOVE_DUPLICATES, "model duplicated_value");
}

#[test]
fn a_lost_move_fails() {
    assert_fails(IGNORES_MOVES, "durability missing_edit");
}

#[test]
fn an_index_that_ignores_concurrent_edits_fails() {
    assert_fails(KEEPS_INDEXES, "model misordered_list");
    assert_fails(KEEPS_INDEXES, "view misordered_list");
}

#[test]
fn a_lost_increment_of_an_element_fails() {
    assert_fails(INCREMENT_OVERWRITES, "durability missing_edit");
}

#[test]
fn a_write_that_is_lost_in_a_concurrent_move_fails() {
    assert_fails(MOVE_OVERWRITES, "durability missing_edit");
}

#[test]
fn an_element_that_outlives_its_deletion_fails_under_delete_wins() {
    assert_fails(WRITE_RESURRECTS, "model resurrected_value");
}

#[test]
fn a_recreated_item_that_stays_deleted_fails() {
    assert_fails(KEEPS_TOMBSTONES, "durability missing_edit");
}

#[test]
fn an_own_write_that_is_shown_late_fails_the_view_oracle() {
    assert_fails(SHOWS_WRITES_LATE, "view own_edit_missing");
}

#[test]
fn an_own_move_that_is_shown_late_fails_the_view_oracle() {
    assert_fails(SHOWS_MOVES_LATE, "view own_edit_missing");
}

#[test]
fn a_lost_update_after_concurrent_creations_fails() {
    assert_fails(
        FREEZES_AFTER_CONCURRENT_CREATIONS,
        "durability missing_edit",
    );
}

#[test]
fn a_lost_move_after_a_move_of_another_client_fails() {
    assert_fails(KEEPS_FIRST_MOVER, "durability missing_edit");
}

#[test]
fn a_misplaced_move_next_to_a_move_of_another_client_fails() {
    assert_fails(LOSES_MOVED_NEIGHBORS, "model misordered_list");
}

#[test]
fn a_lost_reference_to_a_recreated_parent_fails() {
    assert_fails(REFUSES_RECREATED_PARENTS, "durability missing_edit");
}
