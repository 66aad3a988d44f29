//! The inputs and file checks of a gate, which a worker gets from a farm.

use syncsim_gate::{
    FileCheck, FileChecks, GateBuild, GateInputs, KnownFailure, SavedFailure, SavedPlanStatus,
};

use crate::samples;

/// `input` is decoded as it is and after compression, because a mutation seldom leaves a valid frame.
pub fn check_input(input: &[u8]) {
    let frame = zstd::bulk::compress(input, 1).expect("zstd compresses any input");
    for bytes in [input, &frame] {
        if let Ok(inputs) = GateInputs::decode(bytes) {
            for saved in &inputs.saved_failures {
                saved.failure.get_signature();
            }
            inputs.current.description.counts_checked_edits();
            inputs.encode().expect("decoded inputs are valid");
        }
        if let Ok(checks) = FileChecks::decode(bytes) {
            for known in checks.list_known_failures().unwrap_or_default() {
                known.failure.get_signature();
            }
        }
    }
}

pub fn list_inputs() -> Vec<Vec<u8>> {
    let file = samples::get_failure();
    let failure = file.shrunk_failure.clone().expect("the sample is shrunk");
    let build = GateBuild {
        digest: file.build,
        description: samples::get_description(),
    };
    let known_failure = KnownFailure {
        signatures: [failure.get_signature()].into(),
        failure: failure.clone(),
        seed_key: (&file).into(),
        is_from_current_build: false,
    };
    let inputs = GateInputs {
        saved_failures: vec![SavedFailure {
            name: "known.json".into(),
            failure,
            problem_members: known_failure.signatures.clone(),
            seed_key: (&file).into(),
            is_from_current_build: false,
        }],
        current: build.clone(),
        baseline: None,
        fixed: Some(build),
    };
    let checks = FileChecks {
        checks: vec![Ok(FileCheck {
            status: SavedPlanStatus::Failing,
            known_failure: Some(known_failure),
            fails_with_fix: false,
        })],
    };
    vec![
        samples::encode_json(&inputs),
        samples::encode_json(&checks),
        inputs.encode().expect("the sample is valid"),
    ]
}
