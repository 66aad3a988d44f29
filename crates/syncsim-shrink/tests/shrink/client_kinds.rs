//! Plans of a build with the kinds of client `first`, `second` and `third`.

use syncsim_core::contract::{ClientKind, ClientShare};
use syncsim_runner::plan_contract::check_plan_contract;

use super::*;

/// Only the second kind survives wipes, and a plan has at most one client of the third.
fn create_contract() -> Contract {
    let mut common = Contract::default();
    common.survived_faults.remove(&FaultKind::Wipe);
    let create_kind = |name: &str, max_count, contract: &Contract| {
        let share = ClientShare {
            name: name.into(),
            weight: 1,
            max_count,
        };
        ClientKind::new(share, contract)
    };
    Contract {
        client_kinds: vec![
            create_kind("first", None, &common),
            create_kind("second", None, &Contract::default()),
            create_kind("third", Some(1), &common),
        ],
        ..common
    }
}

/// Returns the kinds that remain in a plan which fails while `is_failing` accepts it and its kinds.
fn list_remaining_kinds(is_failing: impl Fn(&Plan, BTreeSet<&str>) -> bool) -> Vec<String> {
    let contract = create_contract();
    let scenario = "client_count = 6\nedit_count = 20\nduration = '5m'\ndevices.wipe_count = 2";
    let scenario = Scenario::parse(scenario).unwrap();
    let mut plans = (0..).map(|seed| generate_plan(&scenario, &contract, Seed(seed)).unwrap());
    let plan = plans
        .find(|plan| plan.list_kind_names().len() == 3)
        .unwrap();
    let judge_plan = |plan: &Plan| {
        assert_eq!(check_plan_contract(plan, &contract), Ok(()));
        let contracts = plan.resolve_contracts(contract.clone());
        let clients = plan.clients.iter();
        let kinds =
            Vec::from_iter(clients.filter_map(|client| contracts.find_kind_name(client.id.into())));
        assert!(kinds.iter().filter(|&&name| name == "third").count() <= 1);
        fail_if(is_failing(plan, kinds.into_iter().collect()))
    };
    let mut executor = PredicateExecutor(contract.clone(), judge_plan);
    let shrunk = expect_shrunk(shrink_plan(&mut executor, &plan, ShrinkOptions::default()));
    shrunk
        .plan
        .list_kind_names()
        .into_iter()
        .map(String::from)
        .collect()
}

#[test]
fn failure_of_every_kind_names_none() {
    assert!(list_remaining_kinds(|_, _| true).is_empty());
    assert!(list_remaining_kinds(|plan, _| plan.clients.len() >= 3).is_empty());
}

#[test]
fn failure_of_some_kinds_names_the_earliest() {
    assert_eq!(
        list_remaining_kinds(|_, kinds| kinds.contains("first")),
        ["first"]
    );
    assert_eq!(
        list_remaining_kinds(|_, kinds| kinds.contains("third")),
        ["third"]
    );
    assert_eq!(
        list_remaining_kinds(|_, kinds| kinds != ["first"].into()),
        ["second"]
    );
}

#[test]
fn failure_between_kinds_keeps_the_earliest_partner() {
    let kinds = list_remaining_kinds(|_, kinds| kinds.contains("third") && kinds.len() > 1);
    assert_eq!(kinds, ["first", "third"]);
}

#[test]
fn fault_that_one_kind_declares_stays_with_that_kind() {
    assert_eq!(
        list_remaining_kinds(|plan, _| has_step_kind(plan, "wipe")),
        ["second"]
    );
}
