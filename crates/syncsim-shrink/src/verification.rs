//! Checks that the original and the shrunk plan fail again.

use syncsim_core::id::TraceHash;
use syncsim_core::result::{ExecutionResult, Oracle, Outcome, Violation};

use crate::search::FailingPlan;

/// An execution that contradicts an earlier failure. A result is `None` if the execution had none.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Mismatch {
    #[error("the original plan did not fail again; it {}", describe_result(.0))]
    OriginalPlan(Box<Option<ExecutionResult>>),
    #[error(
        "a plan of {step_count} steps failed `{oracle}` while shrinking; its next execution {}, and the one after that {}",
        describe_result(&results[0]),
        describe_result(&results[1])
    )]
    ShrunkPlan {
        step_count: usize,
        oracle: Oracle,
        results: Box<[Option<ExecutionResult>; 2]>,
    },
}

/// Returns the violation and the trace hash of `best`, if both `results` of it have them.
pub(crate) fn verify_results(
    best: &FailingPlan,
    results: [Option<ExecutionResult>; 2],
) -> Result<(Violation, TraceHash), Mismatch> {
    let is_expected = |violation: &Violation| best.symptom.is_same_failure(&violation.into());
    if let [Some(first), Some(second)] = &results
        && first.get_fingerprint() == second.get_fingerprint()
        && let (Outcome::Fail(violation), Outcome::Fail(repetition)) =
            (&first.outcome, &second.outcome)
        && is_expected(violation)
        && is_expected(repetition)
    {
        return Ok(((**violation).clone(), first.trace_hash));
    }
    Err(Mismatch::ShrunkPlan {
        step_count: best.plan.steps.len(),
        oracle: best.symptom.oracle,
        results: Box::new(results),
    })
}

fn describe_result(result: &Option<ExecutionResult>) -> String {
    let Some(ExecutionResult {
        outcome,
        trace_hash,
        ..
    }) = result
    else {
        return "gave no result".to_owned();
    };
    let outcome = match outcome {
        Outcome::Pass => "passed".to_owned(),
        Outcome::Fail(violation) => format!("failed `{}` ({})", violation.oracle, violation.kind),
        Outcome::HarnessError(error) => format!("was the harness error `{}`", error.reason),
    };
    format!("{outcome} with the trace hash {trace_hash}")
}
