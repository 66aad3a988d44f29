//! The `quick` preset reveals each defect of the outbox engine.

use std::collections::BTreeMap;

use syncsim::{Engine, FaultKind, Seed};
use syncsim_core::result::Outcome;
use syncsim_core::simulator::execute_plan;
use syncsim_core::stage::Stage;
use syncsim_core::trace::NullObserver;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

use super::outbox_engine::{OutboxDefect, OutboxEngine};
use crate::harness::QUICK;

/// Asserts that some seeds fail with `defect`, and that those pass without it.
#[track_caller]
fn assert_quick_seeds_reveal(defect: OutboxDefect, optional_faults: &'static [FaultKind]) {
    // One failing seed could be chance.
    const MIN_FAILURE_COUNT: usize = 3;
    let scenario = Scenario::get_preset(QUICK.scenario).unwrap();
    let execute_seed = |defect, seed| {
        let engine = OutboxEngine {
            defect,
            optional_faults,
        };
        let plan = generate_plan(&scenario, &engine.get_contract(), Seed(seed)).unwrap();
        execute_plan(&engine, &plan, Box::new(NullObserver)).outcome
    };
    let failing_seeds = (0..QUICK.seed_count)
        .filter(|&seed| matches!(execute_seed(Some(defect), seed), Outcome::Fail(_)));
    if std::env::var_os("PRINT_FAILURE_RATES").is_some() {
        let mut counts = BTreeMap::<String, u64>::new();
        for seed in failing_seeds.clone() {
            if let Outcome::Fail(violation) = execute_seed(Some(defect), seed) {
                *counts.entry(violation.kind).or_default() += 1;
            }
        }
        println!("{defect:?}: failures {counts:?}");
    }
    let seeds: Vec<_> = failing_seeds.take(MIN_FAILURE_COUNT).collect();
    assert_eq!(seeds.len(), MIN_FAILURE_COUNT, "failing seeds: {seeds:?}");
    for seed in seeds {
        assert_eq!(execute_seed(None, seed), Outcome::Pass, "seed {seed}");
    }
}

#[test]
fn engine_that_orders_writes_by_edit_id_fails() {
    assert_quick_seeds_reveal(OutboxDefect::OrdersByEditId, &[]);
}

#[test]
fn epoch_that_is_stored_before_the_reupload_fails() {
    assert_quick_seeds_reveal(OutboxDefect::EpochStoredFirst, &[FaultKind::BackendRestore]);
}

#[test]
fn reupload_that_is_only_in_memory_fails() {
    assert_quick_seeds_reveal(
        OutboxDefect::ReuploadNotStored,
        &[FaultKind::BackendRestore],
    );
}

#[test]
fn retried_write_that_other_tabs_do_not_learn_of_fails() {
    let faults = &[FaultKind::Tab, FaultKind::StorageError];
    assert_quick_seeds_reveal(OutboxDefect::RetryWithoutNotification, faults);
}

#[test]
fn reset_that_discards_edits_without_a_rejection_fails() {
    assert_quick_seeds_reveal(OutboxDefect::SilentReset, &[FaultKind::BackendRestore]);
}

#[test]
fn tab_that_purges_the_outbox_for_a_stale_revocation_fails() {
    let faults = &[FaultKind::Tab, FaultKind::Grant, FaultKind::Revoke];
    assert_quick_seeds_reveal(OutboxDefect::StaleRevocationPurges, faults);
}

#[test]
fn connected_tab_that_does_not_push_the_outbox_of_a_closed_one_fails() {
    let scenario = Scenario::get_preset(QUICK.scenario).unwrap();
    let execute_seed = |defect, seed| {
        let engine = OutboxEngine {
            defect,
            optional_faults: &[FaultKind::Tab],
        };
        let mut contract = engine.get_contract();
        contract.survived_faults = [FaultKind::Tab].into();
        let plan = generate_plan(&scenario, &contract, Seed(seed)).unwrap();
        execute_plan(&engine, &plan, Box::new(NullObserver)).outcome
    };
    let defect = Some(OutboxDefect::OutboxLoadedOnlyOnConnect);
    let seeds = Vec::from_iter((0..100).filter(|&seed| {
        matches!(execute_seed(defect, seed), Outcome::Fail(violation) if violation.kind == "missing_edit")
    }));
    println!("failing seeds: {seeds:?}");
    assert!(seeds.len() >= 5, "failing seeds: {seeds:?}");
    for seed in seeds {
        assert_eq!(execute_seed(None, seed), Outcome::Pass, "seed {seed}");
    }
}

#[test]
fn outbox_of_a_closed_tab_is_checked_although_the_faults_of_the_plan_repair_it() {
    let scenario = Scenario::get_preset(QUICK.scenario).unwrap();
    let execute_seed = |defect, seed| {
        let engine = OutboxEngine {
            defect,
            optional_faults: &[FaultKind::Tab],
        };
        let plan = generate_plan(&scenario, &engine.get_contract(), Seed(seed)).unwrap();
        execute_plan(&engine, &plan, Box::new(NullObserver)).outcome
    };
    let defect = Some(OutboxDefect::OutboxLoadedOnlyOnConnect);
    let seeds = Vec::from_iter((0..200).filter(|&seed| {
        matches!(execute_seed(defect, seed), Outcome::Fail(violation) if Stage::from_violation(&violation) == Stage::Probes && violation.kind == "missing_edit")
    }));
    println!("failing seeds: {seeds:?}");
    assert!(seeds.len() >= 3, "failing seeds: {seeds:?}");
    for seed in seeds {
        assert_eq!(execute_seed(None, seed), Outcome::Pass, "seed {seed}");
    }
}
