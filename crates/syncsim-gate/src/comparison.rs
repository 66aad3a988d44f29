//! The gate's evidence for `syncsim compare`, which has two campaigns and no committed files.

use syncsim_runner::failure::ShrunkFailure;

use crate::classification::{
    BaselineEvidence, confirm_absence, has_protocol_changed, is_plain_regression, search_baseline,
};
use crate::crash_samples::CrashRecorder;
use crate::execution::{
    BuildRole, Comparison, GateError, PlanExecutor, compare_result, find_violation,
};
use crate::variants::VariantSearch;

/// Returns true if executions show that the baseline lacks `failure`, a failure of the current build.
pub fn is_regression(
    executor: &mut dyn PlanExecutor,
    failure: &ShrunkFailure,
) -> Result<bool, GateError> {
    let executor = &mut CrashRecorder::new(executor);
    let (plan, violation) = (&failure.plan, &failure.violation);
    let result = executor.execute_plan(BuildRole::Baseline, plan, None)?;
    Ok(match compare_result(result.as_ref(), violation) {
        Comparison::NoResult => false,
        Comparison::SameFailure => {
            !executor.find_message_on_baseline(violation, &[plan])?
                && !has_protocol_changed(executor, plan)?
        }
        Comparison::OtherFailure | Comparison::NoFailure => {
            let evidence = if is_plain_regression(executor, plan, violation)? {
                BaselineEvidence::Absent
            } else {
                search_baseline(executor, plan, violation)?
            };
            confirm_absence(executor, plan, violation, evidence)? == BaselineEvidence::Absent
        }
    })
}

/// Returns a variant of `saved`, a failure of the baseline whose plan the current build passes, that fails alike on the
/// current build. It searches only if the protocol has changed, because otherwise a variant may have another bug.
pub fn find_moved_failure(
    executor: &mut dyn PlanExecutor,
    saved: &ShrunkFailure,
) -> Result<Option<ShrunkFailure>, GateError> {
    if !has_protocol_changed(executor, &saved.plan)? {
        return Ok(None);
    }
    let variant =
        VariantSearch::new(&saved.plan).find_variant(
            executor,
            BuildRole::Current,
            &saved.violation,
            |_, _, result| {
                Ok(compare_result(Some(result), &saved.violation) == Comparison::SameFailure)
            },
        )?;
    Ok(variant.and_then(|(plan, result)| {
        Some(ShrunkFailure {
            plan,
            violation: find_violation(Some(&result))?.clone(),
            trace_hash: result.trace_hash,
            ..saved.clone()
        })
    }))
}
