//! The relay must survive every fault with a correct library, and expose a defective one.

mod numbers;
mod short_ids;
mod table;

use std::collections::BTreeSet;

use syncsim::{Engine, EngineOptions, Seed};
use syncsim_core::result::{Coverage, ExecutionResult, Oracle, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_relay::{RelayEngine, Replica};

use crate::numbers::Numbers;
use crate::table::{
    COMPACTION_OMITS_DELETIONS, COMPACTS_HISTORY, DROPS_EARLY_UPDATES, NO_BUG,
    SNAPSHOT_OMITS_DELETIONS, Table,
};

fn execute_seeds<R: Replica>(scenario: &Scenario, seed_count: u64) -> Vec<ExecutionResult> {
    let engine = RelayEngine::<R>::configure(&EngineOptions::new()).unwrap();
    let execute_seed = |seed| {
        let plan = generate_plan(scenario, &engine.get_contract(), Seed(seed)).unwrap();
        execute_plan(&engine, &plan, Box::new(NullObserver))
    };
    (0..seed_count).map(execute_seed).collect()
}

fn parse_small_scenario() -> Scenario {
    Scenario::parse(include_str!("../../../../scenarios/small.toml")).unwrap()
}

fn list_failed_oracles<const BUG: u8>() -> BTreeSet<Oracle> {
    let results = execute_seeds::<Table<BUG>>(&parse_small_scenario(), 100).into_iter();
    let oracles = results.filter_map(|result| match result.outcome {
        Outcome::Fail(violation) => Some(violation.oracle),
        _ => None,
    });
    oracles.collect()
}

#[test]
fn a_correct_library_passes_under_every_fault() {
    let scenario = Scenario::get_preset("quick").unwrap();
    let mut coverage = Coverage::default();
    for (seed, result) in execute_seeds::<Table<NO_BUG>>(&scenario, 300)
        .iter()
        .enumerate()
    {
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
        coverage.merge(&result.coverage);
    }
    for fault in Table::<NO_BUG>::get_contract().survived_faults {
        assert!(
            coverage.fault_counts.get(&fault.to_string()) > Some(&0),
            "{fault} never fired"
        );
    }
}

#[test]
fn updates_reach_the_library_out_of_order_and_are_not_repaired() {
    assert!(list_failed_oracles::<DROPS_EARLY_UPDATES>().contains(&Oracle::Convergence));
}

#[test]
fn snapshots_are_loaded_by_restarted_and_by_new_clients() {
    let oracles = list_failed_oracles::<SNAPSHOT_OMITS_DELETIONS>();
    assert!(oracles.contains(&Oracle::Convergence) && oracles.contains(&Oracle::Recovery));
}

#[test]
fn a_compacted_replica_gets_no_update_that_needs_its_history() {
    let results =
        execute_seeds::<Table<COMPACTS_HISTORY>>(&Scenario::get_preset("quick").unwrap(), 300);
    for (seed, result) in results.iter().enumerate() {
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
    }
}

#[test]
fn new_clients_load_compacted_snapshots() {
    assert!(list_failed_oracles::<COMPACTION_OMITS_DELETIONS>().contains(&Oracle::Recovery));
}

#[test]
fn an_unknown_option_is_an_error() {
    let options = EngineOptions::from([("bug".into(), "x".into())]);
    let error = RelayEngine::<Table<NO_BUG>>::configure(&options)
        .err()
        .unwrap();
    assert!(error.to_string().contains("\"bug\""));
}

#[test]
fn the_convergence_only_model_compares_clients_and_checks_no_edit() {
    let engine = RelayEngine::<Numbers<true>>::configure(&EngineOptions::new()).unwrap();
    assert!(engine.checks_convergence_only());
    for result in execute_seeds::<Numbers<true>>(&parse_small_scenario(), 20) {
        assert_eq!(result.outcome, Outcome::Pass);
        assert_eq!(result.coverage.checked_edit_count, 0);
    }
    let result = execute_seeds::<Numbers<false>>(&parse_small_scenario(), 1).remove(0);
    let Outcome::Fail(violation) = result.outcome else {
        panic!("expected a failure, but got {:?}", result.outcome);
    };
    assert_eq!(violation.oracle, Oracle::Convergence);
    let mut details = violation.details.iter();
    assert!(details.any(|line| line.starts_with("+ from character")));
}
