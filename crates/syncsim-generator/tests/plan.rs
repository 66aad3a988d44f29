//! Generation and validation of plans.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use syncsim_core::contract::{Contract, EditKind, FaultKind, TransportMode};
use syncsim_core::id::{ClientId, NodeId, NotebookId, Seed, StepId};
use syncsim_core::plan::{Action, EditIntent, Plan, UnsyncedWrites, action};
use syncsim_core::time::{VirtualDuration, VirtualTime};
use syncsim_generator::scenario::Scenario;
use syncsim_generator::{generate_plan, list_disabled_features};

const EXTREME_NUMBERS: [&str; 5] = [
    "0",
    "1",
    "-500000",
    "300",
    "{ log_normal = { median = 1, p99 = 100 } }",
];
const EXTREME_DURATIONS: [&str; 6] = [
    "'0s'",
    "'1ms'",
    "'1d'",
    "'3650d'",
    "{ log_normal = { median = '1us', p99 = '1d' } }",
    "{ log_normal = { median = '1ms', p99 = '3650d' } }",
];

fn load_scenario(name: &str) -> Scenario {
    match name {
        "full_scale" => {
            Scenario::parse(include_str!("../../../scenarios/full_scale.toml")).unwrap()
        }
        "small" => Scenario::parse(include_str!("../../../scenarios/small.toml")).unwrap(),
        _ => Scenario::get_preset(name).unwrap(),
    }
}

fn create_plan(name: &str, seed: u64) -> Plan {
    generate_plan(&load_scenario(name), &Contract::default(), Seed(seed)).unwrap()
}

fn list_edits(plan: &Plan) -> impl Iterator<Item = &EditIntent> {
    plan.steps.iter().filter_map(|step| step.action.get_edit())
}

/// Returns the fault kinds that a step needs, independently of the generator's own table.
fn list_fault_kinds(at: VirtualTime, action: &Action) -> Vec<FaultKind> {
    let mut kinds = match action.get_kind_name() {
        "offline" => vec![FaultKind::Offline],
        "connection_reset" => vec![FaultKind::ConnectionReset],
        "half_open_connection" => vec![FaultKind::HalfOpenConnection],
        "suspension" => vec![FaultKind::Suspension],
        "late_join" => vec![FaultKind::LateJoin],
        "backend_crash" => vec![FaultKind::BackendCrash],
        "client_crash" => vec![FaultKind::ClientCrash],
        "grant" => vec![FaultKind::Grant],
        "revoke" => vec![FaultKind::Revoke],
        "read_only_member" => vec![FaultKind::ReadOnlyMember],
        "subscription" => vec![FaultKind::Subscription],
        "bandwidth_limit" => vec![FaultKind::BandwidthLimit],
        "thread_pause" => vec![FaultKind::ThreadPause],
        "device_clone" => vec![FaultKind::DeviceClone],
        "backend_restore" => vec![FaultKind::BackendRestore],
        "error_response" => vec![FaultKind::ErrorResponse],
        "permanent_error" => vec![FaultKind::PermanentError],
        "stale_response" => vec![FaultKind::StaleResponse],
        "altered_response" => vec![FaultKind::AlteredResponse],
        "wipe" => vec![FaultKind::Wipe],
        "restore" => vec![FaultKind::Restore],
        "clock_shift" if at.0 == 0 => vec![FaultKind::ClockOffset],
        "clock_shift" => vec![FaultKind::ClockJump],
        "clock_drift" => vec![FaultKind::ClockDrift],
        "random_loss" | "message_drop" => vec![FaultKind::MessageLoss],
        "random_duplication" | "message_duplication" => vec![FaultKind::MessageDuplication],
        "random_reordering" | "message_delay" => vec![FaultKind::MessageReordering],
        _ => Vec::new(),
    };
    match action {
        Action::Offline(action::Offline { silent: true, .. }) => {
            kinds.push(FaultKind::HalfOpenConnection)
        }
        Action::Crash(action::Crash {
            unsynced_writes: UnsyncedWrites::Tear,
            ..
        }) => kinds.push(FaultKind::TornWrite),
        _ => {}
    }
    kinds
}

fn collect_fault_kinds(plan: &Plan) -> BTreeSet<FaultKind> {
    plan.steps
        .iter()
        .flat_map(|step| list_fault_kinds(step.at, &step.action))
        .collect()
}

#[test]
fn generated_plans_are_valid_and_repeatable() {
    for (name, seed_count) in [
        ("small", 200),
        ("quick", 200),
        ("release", 40),
        ("full_scale", 3),
    ] {
        for seed in 0..seed_count {
            let plan = create_plan(name, seed);
            plan.validate().unwrap();
            assert_eq!(plan, create_plan(name, seed));
            assert_ne!(plan.steps, create_plan(name, seed + 1).steps);
            assert_eq!(
                postcard::from_bytes::<Plan>(&postcard::to_stdvec(&plan).unwrap()).unwrap(),
                plan
            );
        }
    }
}

#[test]
fn full_scale_has_its_stated_shape() {
    let plan = create_plan("full_scale", 1);
    let mut member_counts = BTreeMap::<NotebookId, usize>::new();
    for &notebook in plan.clients.iter().flat_map(|client| &client.notebooks) {
        *member_counts.entry(notebook).or_default() += 1;
    }
    assert_eq!(
        (
            plan.clients.len(),
            member_counts.len(),
            list_edits(&plan).count()
        ),
        (200, 111, 5_000)
    );
    let application_count: usize = list_edits(&plan)
        .map(|edit| member_counts[&edit.notebook])
        .sum();
    assert!(
        (380_000..500_000).contains(&application_count),
        "{application_count}"
    );
    let count_steps = |kind| {
        plan.steps
            .iter()
            .filter(|step| step.action.get_kind_name() == kind)
            .count()
    };
    assert_eq!(
        (count_steps("client_crash"), count_steps("backend_crash")),
        (60, 1)
    );
    use FaultKind::*;
    let stated = [
        MessageLoss,
        MessageDuplication,
        MessageReordering,
        Offline,
        ClientCrash,
        BackendCrash,
        ClockOffset,
    ];
    assert_eq!(collect_fault_kinds(&plan), stated.into());
}

#[test]
fn every_target_was_created_earlier_in_its_notebook() {
    let plan = create_plan("full_scale", 2);
    let mut items = BTreeSet::new();
    for step in &plan.steps {
        match step.action.get_edit() {
            Some(edit) if edit.kind == EditKind::CreateNote => {
                assert!(items.insert((edit.notebook, step.id.0)))
            }
            Some(edit) => assert!(items.contains(&(edit.notebook, edit.target.unwrap().0))),
            None => {}
        }
    }
}

#[test]
fn release_spans_its_range_and_swarm_varies_every_fault_kind() {
    let plans: Vec<_> = (0..300).map(|seed| create_plan("release", seed)).collect();
    let kinds: Vec<_> = plans.iter().map(collect_fault_kinds).collect();
    for kind in FaultKind::ALL {
        let plan_count = kinds.iter().filter(|kinds| kinds.contains(&kind)).count();
        assert!(
            (60..290).contains(&plan_count),
            "{kind} is in {plan_count} plans"
        );
    }
    assert!(plans.iter().any(|plan| plan.clients.len() == 2));
    let has_one_notebook = |plan: &Plan| {
        plan.clients
            .iter()
            .all(|client| client.notebooks == [NotebookId(0)])
    };
    assert!(
        plans
            .iter()
            .any(|plan| plan.clients.len() > 100 && has_one_notebook(plan))
    );
    assert!(plans.iter().any(|plan| plan.barrier.0 < 600_000_000));
    assert!(
        plans
            .iter()
            .any(|plan| plan.barrier.0 > 60 * 86_400_000_000)
    );
}

#[test]
fn row_and_custom_kinds_get_weights_from_any_scenario() {
    let custom_kinds = ["archive", "rename"].map(|name| EditKind::Custom(name.to_owned()));
    for edit_kinds in [BTreeSet::from(EditKind::ROW_KINDS), custom_kinds.into()] {
        let contract = Contract {
            edit_kinds,
            ..Contract::default()
        };
        let scenario = load_scenario("full_scale");
        let plan = generate_plan(&scenario, &contract, Seed(1)).unwrap();
        assert_eq!(
            list_edits(&plan)
                .map(|edit| edit.kind.clone())
                .collect::<BTreeSet<_>>(),
            contract.edit_kinds
        );
        assert!(
            list_disabled_features(&scenario, &contract)
                .edit_kinds
                .is_empty()
        );
    }
}

#[test]
fn scenario_without_an_implemented_edit_kind_is_an_error() {
    let scenario = Scenario::parse("[workload.edit_weights]\nmove_note = 1").unwrap();
    let contract = Contract {
        edit_kinds: [EditKind::SetTitle].into(),
        ..Contract::default()
    };
    let error = generate_plan(&scenario, &contract, Seed(1)).unwrap_err();
    assert!(error.to_string().contains("(set_title)"), "{error}");
    assert_eq!(
        list_disabled_features(&scenario, &contract).edit_kinds,
        [EditKind::MoveNote].into()
    );
}

#[test]
fn validation_refuses_each_kind_of_malformed_plan() {
    type Corruption = fn(&mut Plan);
    let cases: [(Corruption, &str); 10] = [
        (|plan| plan.version = 3, "version 3"),
        (|plan| plan.event_limit = 0, "event_limit 0"),
        (
            |plan| plan.barrier = VirtualTime(u64::MAX),
            "is above 3650d",
        ),
        (|plan| plan.barrier = VirtualTime(1), "after the barrier"),
        (|plan| plan.clients.reverse(), "not strictly ascending"),
        (|plan| plan.clients[0].notebooks.clear(), "not a member"),
        (|plan| plan.steps[1].id = plan.steps[0].id, "occurs twice"),
        (|plan| plan.steps[0].id = StepId(u32::MAX), "is not below"),
        (|plan| plan.steps.reverse(), "follows a step"),
        (
            |plan| {
                let trigger = None;
                let unsynced_writes = UnsyncedWrites::Lose;
                let downtime = VirtualDuration::ZERO;
                let node = NodeId::Client(ClientId(77));
                plan.steps[0].action = Action::Crash(action::Crash {
                    node,
                    trigger,
                    unsynced_writes,
                    downtime,
                });
            },
            "client 77 is not in the plan",
        ),
    ];
    for (corrupt_plan, expected) in cases {
        let mut plan = create_plan("small", 1);
        corrupt_plan(&mut plan);
        let error = plan.validate().unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(200) })]

    #[test]
    fn plans_stay_within_the_contract(
        seed: u64,
        is_ordered: bool,
        faults in proptest::sample::subsequence(FaultKind::KNOWN, 0..=FaultKind::KNOWN.len()),
        edit_kinds in proptest::sample::subsequence(EditKind::NOTEBOOK_KINDS.to_vec(), 1..=8),
    ) {
        let contract = Contract {
            transport_mode: if is_ordered { TransportMode::Ordered } else { TransportMode::Unordered },
            survived_faults: faults.into_iter().collect(),
            edit_kinds: edit_kinds.into_iter().collect(),
            ..Contract::default()
        };
        let scenario = load_scenario("quick");
        let plan = generate_plan(&scenario, &contract, Seed(seed)).unwrap();
        prop_assert_eq!(plan.validate(), Ok(()));
        prop_assert!(list_edits(&plan).count() >= 20);
        prop_assert!(list_edits(&plan).all(|edit| contract.edit_kinds.contains(&edit.kind)));
        let generated = collect_fault_kinds(&plan);
        let disabled = list_disabled_features(&scenario, &contract);
        let has_latency = plan.steps.iter().any(|step| step.action.get_kind_name() == "latency");
        prop_assert_eq!(has_latency, is_ordered || contract.survived_faults.contains(&FaultKind::MessageReordering));
        prop_assert!(generated.is_subset(&contract.survived_faults));
        prop_assert!(generated.is_disjoint(&disabled.fault_kinds));
        prop_assert_eq!(contract.survived_faults.union(&disabled.fault_kinds).count(), FaultKind::KNOWN.len());
    }

    #[test]
    fn extreme_values_are_refused_or_give_a_valid_plan(
        seed: u64,
        replacements in proptest::collection::vec(any::<(Index, Index)>(), 1..12),
    ) {
        let mut lines: Vec<_> = Scenario::get_preset_text("quick").unwrap().lines().map(str::to_owned).collect();
        let mut scenario = load_scenario("quick");
        for (line_index, value_index) in replacements {
            let mut changed_lines = lines.clone();
            let index = line_index.index(lines.len());
            let Some((key, value)) = lines[index].split_once(" = ") else { continue };
            let values: &[_] = if value.contains('"') { &EXTREME_DURATIONS } else { &EXTREME_NUMBERS };
            changed_lines[index] = format!("{key} = {}", value_index.get(values));
            if let Ok(changed_scenario) = Scenario::parse(&changed_lines.join("\n")) {
                (lines, scenario) = (changed_lines, changed_scenario);
            }
        }
        match generate_plan(&scenario, &Contract::default(), Seed(seed)) {
            Ok(plan) => prop_assert_eq!(plan.validate(), Ok(())),
            Err(error) => prop_assert!(error.to_string().contains("more than 4000000 steps"), "{}", error),
        }
    }
}

#[test]
fn log_normal_client_count_stays_within_the_membership_limit() {
    let text = "
        client_count = { log_normal = { median = 90, p99 = 99 } }
        edit_count = 1
        notebooks = [
            { notebook_count = 10000, member_count = 1000 },
            { notebook_count = 50, member_count = 1000 },
            { notebook_count = 50, member_count = 1000 },
        ]";
    let scenario = Scenario::parse(text).unwrap();
    // The first seed whose client count is far enough above `p99` to exhaust the limit.
    let small_scenario = Scenario {
        notebooks: Scenario::default().notebooks,
        ..scenario.clone()
    };
    let generate =
        |scenario, seed| generate_plan(scenario, &Contract::default(), Seed(seed)).unwrap();
    let seed = (0..10_000).find(|&seed| generate(&small_scenario, seed).clients.len() > 100);
    assert_eq!(generate(&scenario, seed.unwrap()).validate(), Ok(()));
}

#[test]
fn plans_have_the_declared_services_and_optional_ones_in_some_seeds() {
    use syncsim_core::contract::Service;
    let cache = Service {
        is_optional: true,
        ..Service::new("cache")
    };
    let contract = Contract {
        services: vec![Service::new("api"), cache, Service::new("database")],
        ..Contract::default()
    };
    let list_services = |seed| {
        let plan = generate_plan(&load_scenario("quick"), &contract, Seed(seed)).unwrap();
        plan.validate().unwrap();
        let names = plan.topology.unwrap().processes.into_iter();
        Vec::from_iter(
            names
                .map(|process| process.name)
                .filter(|name| !name.is_empty()),
        )
        .join(" ")
    };
    let layouts: BTreeSet<_> = (0..40).map(list_services).collect();
    assert_eq!(
        Vec::from_iter(layouts),
        ["api cache database", "api database"]
    );
    assert_eq!(create_plan("quick", 0).topology, None);
}
