//! The encoding of a gate's inputs.

use syncsim_gate::{GateBuild, GateInputs, GateInputsError, MAX_GATE_INPUTS_BYTES, SavedFailure};
use syncsim_runner::{ContainmentLevel, EngineDescription};

use super::*;

fn create_inputs(file_count: usize) -> GateInputs {
    let build = GateBuild {
        digest: "00".repeat(32).parse().unwrap(),
        description: EngineDescription {
            engine_name: "scripted".into(),
            model_name: "notebook".into(),
            checks_convergence_only: false,
            contract: Contract::default(),
            platform: "wasm32".into(),
            containment_level: ContainmentLevel::Wasm,
            unknown_members: Default::default(),
        },
    };
    let create_file = |index| SavedFailure {
        name: format!("{index}.json"),
        failure: create_failure(create_plan(&[EDIT, RESET]), KNOWN_KIND),
        problem_members: Default::default(),
        seed_key: JUDGED_SEED,
        is_from_current_build: false,
    };
    GateInputs {
        saved_failures: (0..file_count).map(create_file).collect(),
        current: build.clone(),
        baseline: Some(build.clone()),
        fixed: Some(build),
    }
}

#[test]
fn inputs_of_a_large_output_directory_round_trip() {
    let inputs = create_inputs(17_000);
    assert!(GateInputs::decode(&inputs.encode().unwrap()) == Ok(inputs));
}

#[test]
fn fixed_build_must_have_the_contract_and_the_model_of_the_campaign() {
    let changes: [(fn(&mut EngineDescription), _); 3] = [
        (|it| it.contract.transport_timeout.0 += 1, "contract"),
        (|it| it.model_name = "other".into(), "model"),
        (|it| it.checks_convergence_only = true, "model"),
    ];
    for (change_description, part) in changes {
        let mut inputs = create_inputs(1);
        change_description(&mut inputs.baseline.as_mut().unwrap().description);
        assert!(inputs.encode().is_ok());
        change_description(&mut inputs.fixed.as_mut().unwrap().description);
        let expected = GateInputsError::IncomparableFixedBuild(part);
        assert_eq!(inputs.encode(), Err(expected));
    }
}

#[test]
fn oversized_inputs_and_invalid_plans_are_refused() {
    let expanding_frame = zstd::bulk::compress(&vec![b' '; 129 << 20], 1).unwrap();
    for bytes in [vec![0; MAX_GATE_INPUTS_BYTES + 1], expanding_frame] {
        let result = GateInputs::decode(&bytes);
        assert!(matches!(result, Err(GateInputsError::TooLarge { .. })));
    }
    let mut inputs = create_inputs(1);
    inputs.saved_failures[0].failure.plan.steps.reverse();
    let frame = zstd::bulk::compress(&serde_json::to_vec(&inputs).unwrap(), 1).unwrap();
    let result = GateInputs::decode(&frame);
    assert!(matches!(result, Err(GateInputsError::InvalidPlan { .. })));
}
