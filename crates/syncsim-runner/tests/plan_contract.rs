//! The check of a plan against a contract accepts what the generator makes for it, and nothing that it excludes.

use std::collections::BTreeSet;

use syncsim_core::contract::{Contract, EditKind, FaultKind, Service, TransportMode};
use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_core::time::VirtualTime;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_runner::plan_contract::{ContractMismatch, check_plan_contract};

fn create_full_contract() -> Contract {
    let create_service = |name: &str| Service {
        name: name.to_owned(),
        ..Service::default()
    };
    Contract {
        survived_faults: FaultKind::KNOWN.iter().copied().collect(),
        fault_points: ["defer_sync".to_owned()].into(),
        services: ["api", "database"].map(create_service).into(),
        previous_versions: vec![Default::default()],
        hides_revoked_notebooks: true,
        ..Contract::default()
    }
}

fn generate_plans(contract: &Contract, seed_count: u64) -> Vec<Plan> {
    let scenarios = ["quick", "wide"].map(|name| Scenario::get_preset(name).unwrap());
    let generate = |scenario| {
        (0..seed_count).map(move |seed| generate_plan(scenario, contract, Seed(seed)).unwrap())
    };
    scenarios.iter().flat_map(generate).collect()
}

#[test]
fn generated_plans_match_their_contract() {
    let all_kinds = create_full_contract().survived_faults;
    for &kind in FaultKind::KNOWN {
        for survived_faults in [[kind].into(), &all_kinds - &[kind].into()] {
            for transport_mode in [TransportMode::Ordered, TransportMode::Unordered] {
                let contract = Contract {
                    survived_faults: BTreeSet::clone(&survived_faults),
                    transport_mode,
                    ..create_full_contract()
                };
                for plan in generate_plans(&contract, 20) {
                    let result = check_plan_contract(&plan, &contract);
                    assert_eq!(result, Ok(()), "seed {} of {contract:?}", plan.seed);
                }
            }
        }
    }
}

#[test]
fn each_undeclared_step_is_a_mismatch() {
    let plans = generate_plans(&create_full_contract(), 200);
    let find_mismatch = |narrow_contract: &dyn Fn(&mut Contract)| {
        let mut contract = create_full_contract();
        narrow_contract(&mut contract);
        (plans.iter()).find_map(|plan| check_plan_contract(plan, &contract).err())
    };
    let clock_shifts = [FaultKind::ClockJump, FaultKind::ClockOffset];
    for &kind in FaultKind::KNOWN {
        let kinds = match clock_shifts.contains(&kind) {
            true => &clock_shifts[..],
            false => &[kind],
        };
        let mismatch =
            find_mismatch(&|contract| (contract.survived_faults).retain(|it| !kinds.contains(it)));
        assert!(
            matches!(mismatch, Some(ContractMismatch::Fault(_, actual)) if kinds.contains(&actual)),
            "{kind}: {mismatch:?}"
        );
    }
    let mut contract = create_full_contract();
    contract
        .survived_faults
        .retain(|kind| !clock_shifts.contains(kind));
    let mut reported_kinds = BTreeSet::new();
    for plan in &plans {
        if let Err(ContractMismatch::Fault(id, kind)) = check_plan_contract(plan, &contract) {
            let step = plan.steps.iter().find(|step| step.id == id).unwrap();
            assert_eq!(kind == FaultKind::ClockOffset, step.at == VirtualTime(0));
            reported_kinds.insert(kind);
        }
    }
    assert_eq!(reported_kinds, clock_shifts.into());
    assert!(matches!(
        find_mismatch(&|contract| _ = contract.edit_kinds.remove(&EditKind::MoveNote)),
        Some(ContractMismatch::EditKind(_, EditKind::MoveNote))
    ));
    assert!(matches!(
        find_mismatch(&|contract| contract.fault_points = ["postpone_sync".to_owned()].into()),
        Some(ContractMismatch::FaultPoint(_, name)) if name == "defer_sync"
    ));
    assert!(matches!(
        find_mismatch(&|contract| contract.max_client_process_count = 2),
        Some(ContractMismatch::ProcessCount(_, 3, 2))
    ));
    assert_eq!(
        find_mismatch(&|contract| contract.services[1].name = "store".to_owned()),
        Some(ContractMismatch::Service("database".to_owned()))
    );
}
