//! What an interrupted shrink or gate has saved.

use std::convert::Infallible;
use std::sync::LazyLock;

use syncsim_core::contract::Contract;
use syncsim_core::engine::Engine;
use syncsim_core::plan::Plan;
use syncsim_core::result::{ExecutionResult, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_gate::{Conclusion, Finding, MaskedFailure, SampleKey};
use syncsim_reference::ReferenceEngine;
use syncsim_shrink::{
    CandidateExecutor, EngineHost, Recording, ShrinkDepth, ShrinkOptions, ShrinkState,
    resume_shrink,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::samples;

const CHECKSUM_BYTES: usize = 8;
const MAX_SEED_INPUT_BYTES: usize = 4 << 10;
const OPTIONS: ShrinkOptions = ShrinkOptions {
    depth: ShrinkDepth::Thorough,
    host: EngineHost::Linked,
    lacks_bulk_steps: false,
};

static FAILING_PLAN: LazyLock<Plan> = LazyLock::new(|| {
    let fails = |plan: &Plan| matches!(execute_with_bug(plan).outcome, Outcome::Fail(_));
    (samples::list_plans().into_iter().find(fails)).expect("a sample plan finds the bug")
});

fn execute_with_bug(plan: &Plan) -> ExecutionResult {
    let engine = ReferenceEngine::configure(&[("bug".into(), "ack_before_sync".into())].into());
    execute_plan(
        &engine.expect("the bug exists"),
        plan,
        Box::new(NullObserver),
    )
}

/// It passes the state to `self.0` before each execution of a candidate. An error ends the search.
struct ObservedExecutor<F>(F);

impl<E, F: FnMut(&ShrinkState) -> Result<(), E>> CandidateExecutor for ObservedExecutor<F> {
    type Error = E;

    fn get_contract(&self) -> Contract {
        samples::get_contract()
    }

    fn execute_candidate(
        &mut self,
        plan: &Plan,
        _: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, E> {
        Ok(Some(execute_with_bug(plan)))
    }

    fn save_progress(&mut self, state: &ShrinkState, _: &Plan) -> Result<(), E> {
        self.0(state)
    }
}

/// The input lacks the checksum, which would hide the rest from the fuzzer. The search reads all its executions.
pub fn check_shrink_state(input: &[u8]) {
    ShrinkState::from_bytes(input);
    let bytes = [input, &xxh3_64(input).to_le_bytes()].concat();
    if let Some(state) = ShrinkState::from_bytes(&bytes) {
        assert_eq!(
            ShrinkState::from_bytes(&state.to_bytes()).as_ref(),
            Some(&state)
        );
        let mut executor = ObservedExecutor(|_: &ShrinkState| Err(()));
        _ = resume_shrink(&mut executor, &FAILING_PLAN, OPTIONS, state);
    }
}

pub fn list_shrink_states() -> Vec<Vec<u8>> {
    let mut inputs = Vec::new();
    let mut executor = ObservedExecutor(|state: &ShrinkState| {
        let bytes = state.to_bytes();
        inputs.push(bytes[..bytes.len() - CHECKSUM_BYTES].to_vec());
        Ok::<_, Infallible>(())
    });
    _ = resume_shrink(
        &mut executor,
        &FAILING_PLAN,
        OPTIONS,
        ShrinkState::default(),
    );
    inputs.retain(|input| input.len() <= MAX_SEED_INPUT_BYTES);
    inputs
}

/// The checksum of a line of the gate's progress is that of its encoding, so a conclusion must round-trip.
pub fn check_conclusion(input: &[u8]) {
    if let Ok(conclusion) = serde_json::from_slice::<Conclusion>(input) {
        for (_, failure) in conclusion.list_masked_failures() {
            failure.get_group_key();
            failure.get_signature();
        }
        let decoded = serde_json::from_slice(&samples::encode_json(&conclusion));
        assert_eq!(decoded.ok(), Some(conclusion));
    }
}

pub fn list_conclusions() -> Vec<Vec<u8>> {
    let failure = samples::get_failure().shrunk_failure.map(Box::new);
    let mut error = failure.clone().expect("the sample is shrunk");
    error.violation.oracle = syncsim_core::result::Oracle::EngineError;
    error.violation.kind = "the process exited".into();
    let details = [
        "TypeError: a",
        "  at f (a.js:1:2)",
        "  File \"a.py\", line 3, in f",
        "KeyError",
    ];
    error.violation.details = details.map(String::from).into();
    let create_conclusion = |finding, failure| Conclusion {
        masked_failures: vec![MaskedFailure {
            finding,
            failure,
            difference: Some(SampleKey([7; 32])),
        }],
        ..Finding::Known.into()
    };
    let conclusions = [
        Conclusion {
            cleared_edits: Some(Default::default()),
            ..Finding::Known.into()
        },
        create_conclusion(Finding::Old, *failure.expect("the sample is shrunk")),
        create_conclusion(Finding::Regression, *error),
    ];
    conclusions.iter().map(samples::encode_json).collect()
}
