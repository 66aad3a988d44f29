//! The plans of a build with several kinds of client.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::contract::{
    ClientKind, ClientShare, Contract, EditKind, FaultKind, PreviousVersion,
};
use syncsim_core::id::{NodeId, Seed};
use syncsim_core::plan::{Action, Plan};
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

fn combine_kinds(kinds: &[(&str, u32, Option<u32>, Contract)]) -> Contract {
    let client_kinds = kinds.iter().map(|(name, weight, max_count, contract)| {
        let share = ClientShare {
            name: name.to_string(),
            weight: *weight,
            max_count: *max_count,
        };
        ClientKind::new(share, contract)
    });
    Contract {
        client_kinds: client_kinds.collect(),
        ..Contract::combine_kinds(kinds.iter().map(|kind| &kind.3)).unwrap()
    }
}

fn generate_plans(scenario: &Scenario, contract: &Contract, seed_count: u64) -> Vec<Plan> {
    let plans = (0..seed_count).map(|seed| generate_plan(scenario, contract, Seed(seed)).unwrap());
    plans.inspect(|plan| plan.validate().unwrap()).collect()
}

fn count_clients(plan: &Plan, kind: &str) -> usize {
    let clients = plan.list_client_kinds();
    clients.filter(|(_, name)| *name == kind).count()
}

/// Returns the faults and the edit kinds of the steps that concern each kind of client.
fn list_features(plans: &[Plan]) -> BTreeMap<&str, BTreeSet<String>> {
    let mut features = BTreeMap::<_, BTreeSet<_>>::new();
    for plan in plans {
        let kinds: BTreeMap<_, _> = plan.list_client_kinds().collect();
        for step in &plan.steps {
            let faults = [step.find_fault_kind(), step.find_added_fault_kind()];
            let mut names = Vec::from_iter(faults.iter().flatten().map(ToString::to_string));
            names.extend(step.action.get_edit().map(|edit| edit.kind.to_string()));
            let mut clients = Vec::from_iter(step.action.list_clients());
            let is_backend_fault = step
                .find_fault_kind()
                .is_some_and(FaultKind::is_backend_fault);
            if is_backend_fault {
                clients.extend(kinds.keys());
            }
            for client in clients {
                features
                    .entry(kinds[&client])
                    .or_default()
                    .extend(names.clone());
            }
        }
    }
    features
}

#[test]
fn each_kind_gets_the_faults_and_edits_that_it_would_get_alone() {
    let scenario = Scenario::get_preset("quick").unwrap();
    // Each fault is declared by exactly one kind, or by two, in every combination of neighbors.
    for stride in [2, 3] {
        let create_kind = |(offset, name): (usize, &'static str)| {
            let faults = FaultKind::KNOWN.iter().skip(offset).step_by(stride);
            let mut contract = Contract {
                survived_faults: faults.copied().collect(),
                ..Contract::default()
            };
            contract
                .edit_kinds
                .remove(&EditKind::NOTEBOOK_KINDS[offset]);
            (name, 1, None, contract)
        };
        let kinds = Vec::from_iter(["a", "b", "c"].into_iter().enumerate().map(create_kind));
        let plans = generate_plans(&scenario, &combine_kinds(&kinds), 3_000);
        let features = list_features(&plans);
        for kind in kinds {
            let name = kind.0;
            let single_plans = generate_plans(&scenario, &combine_kinds(&[kind]), 1_000);
            assert_eq!(features[name], list_features(&single_plans)[name], "{name}");
        }
    }
}

#[test]
fn rare_kind_gets_every_fault_that_only_it_declares() {
    let scenario = Scenario::parse(
        "client_count = 200\nedit_count = 100\nduration = '1h'\nstorage.eviction_count = 5",
    )
    .unwrap();
    let mut rare = Contract::default();
    rare.survived_faults.insert(FaultKind::Eviction);
    let contract = combine_kinds(&[
        ("common", 1, None, Contract::default()),
        ("rare", 1, Some(1), rare),
    ]);
    let mut plans = generate_plans(&scenario, &contract, 40);
    plans.retain(|plan| count_clients(plan, "rare") > 0);
    assert!(plans.len() >= 30, "{}", plans.len());
    for plan in plans {
        let steps = plan.steps.iter();
        let evictions = steps.filter(|step| matches!(step.action, Action::Evict(_)));
        assert_eq!(evictions.count(), 5, "{}", plan.seed);
    }
}

#[test]
fn kinds_follow_their_weights_up_to_their_max_count() {
    let contract = combine_kinds(&[
        ("jvm", 100, Some(50), Contract::default()),
        ("web", 2, None, Contract::default()),
        ("native", 1, None, Contract::default()),
    ]);
    let create_scenario = |client_count: u32| {
        Scenario::parse(&format!(
            "client_count = {client_count}\nedit_count = 5\nduration = '1m'"
        ))
        .unwrap()
    };
    let plans = generate_plans(&create_scenario(200), &contract, 50);
    assert!(plans.iter().all(|plan| count_clients(plan, "jvm") == 50));
    let web_count: usize = plans.iter().map(|plan| count_clients(plan, "web")).sum();
    assert!((4_800..5_200).contains(&web_count), "{web_count}");
    for plan in generate_plans(&create_scenario(3), &contract, 50) {
        assert_eq!(plan.list_kind_names().len(), 3);
    }
}

#[test]
fn new_kind_has_no_previous_version_and_meets_no_old_backend() {
    let mut new = Contract::default();
    new.survived_faults.insert(FaultKind::Upgrade);
    let mut old = new.clone();
    old.previous_versions.push(PreviousVersion {
        is_separate_build: true,
        ..PreviousVersion::default()
    });
    let contract = combine_kinds(&[("new", 1, None, new), ("old", 1, None, old)]);
    let mut upgraded_nodes = BTreeSet::new();
    for plan in generate_plans(&Scenario::get_preset("quick").unwrap(), &contract, 300) {
        for step in &plan.steps {
            let Action::Upgrade(upgrade) = &step.action else {
                continue;
            };
            assert!(upgrade.node != NodeId::Backend || count_clients(&plan, "new") == 0);
            let kind = plan
                .topology
                .as_ref()
                .unwrap()
                .find_client_kind(upgrade.node);
            upgraded_nodes.insert(kind.unwrap_or("backend").to_owned());
        }
    }
    assert_eq!(Vec::from_iter(upgraded_nodes), ["backend", "old"]);
}
