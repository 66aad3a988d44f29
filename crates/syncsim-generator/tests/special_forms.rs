//! The `release` preset has long sessions and imports among its first seeds, and few of them.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::contract::{Contract, EditKind, FaultKind, OptionalEditKind};
use syncsim_core::id::Seed;
use syncsim_core::plan::{Action, NetworkCondition, Plan, action};
use syncsim_core::time::VirtualDuration;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

fn count_release_plans(contract: &Contract, predicate: impl Fn(&Plan) -> bool) -> usize {
    let scenario = Scenario::get_preset("release").unwrap();
    (0..300)
        .map(|seed| generate_plan(&scenario, contract, Seed(seed)).unwrap())
        .filter(predicate)
        .count()
}

#[test]
fn a_few_plans_close_no_connection_for_five_days() {
    let plan_count = count_release_plans(&Contract::default(), |plan| {
        plan.barrier >= VirtualDuration::from_secs(5 * 86_400).into()
            && plan.steps.iter().all(|step| {
                matches!(
                    step.action,
                    Action::Edit(_)
                        | Action::Read(_)
                        | Action::ShiftClock(_)
                        | Action::DriftClock(_)
                        | Action::SyncLatency(_)
                        | Action::Network(action::Network {
                            condition: NetworkCondition::Latency(_),
                            ..
                        })
                )
            })
    });
    assert!((1..=15).contains(&plan_count), "{plan_count} plans");
}

#[test]
fn a_few_plans_insert_more_than_a_mebibyte_during_their_last_outage() {
    assert_few_plans_have_imports(&Contract::default());
}

#[test]
fn large_edits_of_the_row_model_have_the_kind_that_uses_its_size() {
    let contract = Contract {
        edit_kinds: EditKind::list_model_kinds("rows"),
        ..Contract::default()
    };
    let scenario = "[workload]\nlarge_insert_count = 1\nlarge_insert_bytes = 70000";
    let scenario = Scenario::parse(scenario).unwrap();
    let large_kinds: BTreeSet<_> = (0..20)
        .flat_map(|seed| {
            generate_plan(&scenario, &contract, Seed(seed))
                .unwrap()
                .steps
        })
        .filter_map(|step| step.action.get_edit().cloned())
        .filter(|edit| edit.size_bytes == 70_000)
        .map(|edit| edit.kind)
        .collect();
    assert_eq!(large_kinds, [OptionalEditKind::WriteEdgeCase.into()].into());
}

#[test]
fn a_few_plans_of_the_row_model_have_an_import() {
    assert_few_plans_have_imports(&Contract {
        edit_kinds: EditKind::list_model_kinds("rows"),
        ..Contract::default()
    });
}

fn assert_few_plans_have_imports(contract: &Contract) {
    let plan_count = count_release_plans(contract, |plan| {
        plan.steps.iter().enumerate().any(|(index, step)| {
            let Action::Offline(action::Offline {
                client, duration, ..
            }) = step.action
            else {
                return false;
            };
            let later_edits = plan.steps[index..]
                .iter()
                .filter_map(|step| step.action.get_edit());
            let own_edits = later_edits.filter(|edit| edit.client == client);
            step.at + duration >= plan.barrier
                && own_edits.map(|edit| edit.size_bytes).sum::<u32>() > 1 << 20
        })
    });
    assert!((1..=20).contains(&plan_count), "{plan_count} plans");
}

#[test]
fn some_plans_have_edit_ids_that_ascend_only_within_each_client() {
    let plan_count = count_release_plans(&Contract::default(), |plan| {
        let edits: Vec<_> = (plan.steps.iter())
            .filter_map(|step| Some((step.id, step.action.get_edit()?)))
            .collect();
        let mut latest_ids = BTreeMap::new();
        let mut earlier_ids = BTreeSet::new();
        for (id, edit) in &edits {
            assert!(latest_ids.insert(edit.client, id) < Some(id), "{id}");
            assert!(edit.target.is_none_or(|item| earlier_ids.contains(&item.0)));
            assert!(earlier_ids.insert(id.0), "{id}");
        }
        !edits.is_sorted_by_key(|(id, _)| id)
    });
    assert!((50..=100).contains(&plan_count), "{plan_count} plans");
}

#[test]
fn plans_reach_the_stated_counts_of_large_insertions_and_access_changes() {
    let mut contract = Contract::default();
    (contract.survived_faults).extend([FaultKind::Grant, FaultKind::ReadOnlyMember]);
    type Predicate = fn(&Action) -> bool;
    let cases: [(&str, Predicate); 3] = [
        (
            "workload = { large_insert_count = 5, large_insert_bytes = 9000 }",
            |action| {
                action
                    .get_edit()
                    .is_some_and(|edit| edit.size_bytes == 9_000)
            },
        ),
        ("access.grant_count = 5", |action| {
            matches!(action, Action::Grant(_))
        }),
        ("access.read_only_count = 5", |action| {
            matches!(action, Action::ReadOnlyMember(_))
        }),
    ];
    for (keys, is_counted) in cases {
        let scenario =
            Scenario::parse(&format!("client_count = 6\nedit_count = 60\n{keys}")).unwrap();
        for seed in 0..20 {
            let plan = generate_plan(&scenario, &contract, Seed(seed)).unwrap();
            let steps = plan.steps.iter().filter(|step| is_counted(&step.action));
            assert_eq!(steps.count(), 5, "{keys}, seed {seed}");
        }
    }
}

#[test]
fn each_preset_has_queries_from_the_start_and_changes_them_offline() {
    let mut contract = Contract::default();
    contract.survived_faults.insert(FaultKind::Subscription);
    for preset in ["quick", "wide", "release"] {
        let scenario = Scenario::get_preset(preset).unwrap();
        let mut forms = BTreeSet::new();
        for seed in 0..40 {
            let plan = generate_plan(&scenario, &contract, Seed(seed)).unwrap();
            for step in &plan.steps {
                let Action::Subscribe(query) = &step.action else {
                    continue;
                };
                let is_offline = plan.steps.iter().any(|other| {
                    matches!(other.action, Action::Offline(outage)
                        if outage.client == query.client && (other.at..other.at + outage.duration).contains(&step.at))
                });
                forms.insert(match (step.at.0, &query.prefixes) {
                    (0, _) => "initial",
                    (_, None) => "everything",
                    _ if is_offline => "offline",
                    _ => "online",
                });
            }
        }
        assert_eq!(
            Vec::from_iter(forms),
            ["everything", "initial", "offline", "online"],
            "{preset}"
        );
    }
}

fn create_bandwidth_contract() -> Contract {
    let mut contract = Contract::default();
    contract.survived_faults.insert(FaultKind::BandwidthLimit);
    contract
}

#[test]
fn each_preset_limits_links_only_for_an_engine_that_declares_it() {
    for preset in ["quick", "wide", "release"] {
        let scenario = Scenario::get_preset(preset).unwrap();
        let mut directions = BTreeSet::new();
        for seed in (0..20).map(Seed) {
            let plan = generate_plan(&scenario, &create_bandwidth_contract(), seed).unwrap();
            directions.extend(plan.list_bandwidth_limits().into_keys().map(|link| link.1));
            let undeclared = generate_plan(&scenario, &Contract::default(), seed).unwrap();
            assert!(undeclared.list_bandwidth_limits().is_empty());
        }
        assert_eq!(directions.len(), 2, "{preset}");
    }
}

#[test]
fn stated_bandwidth_limits_every_link_and_0_limits_none() {
    let list_rates = |text| {
        let scenario = Scenario::parse(text).unwrap();
        let plans = (0..20).map(|seed| {
            generate_plan(&scenario, &create_bandwidth_contract(), Seed(seed)).unwrap()
        });
        Vec::from_iter(plans.flat_map(|plan| plan.list_bandwidth_limits().into_values()))
    };
    // Each of the 20 plans has 3 clients with 2 directions.
    assert_eq!(
        list_rates("network.bandwidth_bits_per_second = 50000"),
        [50_000; 120]
    );
    assert!(list_rates("swarm = true\nnetwork.bandwidth_bits_per_second = 0").is_empty());
    assert!(list_rates("edit_count = 10").is_empty());
}
