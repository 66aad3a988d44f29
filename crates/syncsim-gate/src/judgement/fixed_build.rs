//! The evidence of a build that has the known bugs fixed, and is otherwise the current one.

use syncsim_core::plan::Plan;
use syncsim_core::result::{ExecutionResult, Outcome};
use syncsim_runner::failure::ShrunkFailure;

use super::{Interruption, Judge};
use crate::classification::BaselineEvidence;
use crate::conclusion::{CheckedEdits, Finding, MaskedFailure, UndecidedReason};
use crate::execution::{
    BuildRole, Comparison, GateError, PlanExecutor, compare_result, find_violation, is_pass,
};
use crate::shrinking::shrink_failure;

const FIXED_BUILD_FAILS: Finding = Finding::Undecided(UndecidedReason::FixedBuildFails);

/// A plan, and its failure or harness error on the fixed build.
pub(super) struct RemainingFailure(Plan, Option<ExecutionResult>);

enum FixedResult {
    /// Both plans pass, and the whole one checks these edits.
    Pass(CheckedEdits),
    /// Neither plan fails, but a build that ignores every edit would have that result too.
    Unchecked,
    Failure(Box<RemainingFailure>),
}

impl Judge<'_, '_> {
    /// Sets `is_explained`, and returns what the fixed build fails of the seed's plans.
    pub(super) fn execute_on_fixed_build(&mut self) -> Result<Option<RemainingFailure>, GateError> {
        match self.find_fixed_result(self.seed.plan, &self.failure.plan)? {
            FixedResult::Pass(edits) => {
                self.is_explained = true;
                self.conclusion.cleared_edits = Some(edits);
            }
            FixedResult::Unchecked => {}
            FixedResult::Failure(failure) => return Ok(Some(*failure)),
        }
        Ok(None)
    }

    /// Returns true if the fixed build explains the failure of `plan`, which has been shrunk to `shrunk_plan`.
    pub(super) fn is_fixed(&mut self, plan: &Plan, shrunk_plan: &Plan) -> Result<bool, GateError> {
        let result = self.find_fixed_result(plan, shrunk_plan)?;
        Ok(matches!(result, FixedResult::Pass(_)))
    }

    fn find_fixed_result(
        &mut self,
        plan: &Plan,
        shrunk_plan: &Plan,
    ) -> Result<FixedResult, GateError> {
        if !self.executor.has_build(BuildRole::Fixed) {
            return Ok(FixedResult::Unchecked);
        }
        let mut edits = CheckedEdits::default();
        let mut is_vacuous = false;
        for plan in [shrunk_plan, plan] {
            let result = self.executor.execute_plan(BuildRole::Fixed, plan, None)?;
            if compare_result(result.as_ref(), &self.failure.violation) != Comparison::NoFailure {
                let failure = RemainingFailure(plan.clone(), result);
                return Ok(FixedResult::Failure(Box::new(failure)));
            }
            is_vacuous |= !is_pass(plan, result.as_ref());
            edits = result.map_or(edits, |result| (&result.coverage).into());
        }
        Ok(if !is_vacuous && self.executor.has_checked_edits(edits) {
            FixedResult::Pass(edits)
        } else {
            FixedResult::Unchecked
        })
    }

    /// Every committed file passes on the fixed build, so none covers this failure, whatever its symptom.
    pub(super) fn judge_remaining_failure(
        &mut self,
        RemainingFailure(plan, result): RemainingFailure,
    ) -> Result<(), Interruption> {
        let own_comparison = compare_result(result.as_ref(), &self.failure.violation);
        if plan == self.failure.plan && own_comparison == Comparison::SameFailure {
            return self.record_own_finding(self.get_unfixed_finding());
        }
        let Some(result) = result.filter(|result| matches!(result.outcome, Outcome::Fail(_)))
        else {
            return self.record_own_finding(FIXED_BUILD_FAILS);
        };
        // Its shrunk plan mostly lacks the known bug's trigger, and then shows the failure on the campaign's build too.
        let failure = shrink_failure(self.executor, BuildRole::Fixed, &plan, &result, u64::MAX)?;
        let result = self
            .executor
            .execute_plan(BuildRole::Current, &failure.plan, None)?;
        let is_same =
            compare_result(result.as_ref(), &failure.violation) == Comparison::SameFailure;
        let violation = find_violation(result.as_ref()).filter(|_| is_same);
        let Some((violation, result)) = violation.zip(result.as_ref()) else {
            return self.record_own_finding(FIXED_BUILD_FAILS);
        };
        let failure = ShrunkFailure {
            violation: violation.clone(),
            trace_hash: result.trace_hash,
            ..failure
        };
        let (mut evidence, difference) = self.find_evidence(&failure)?;
        if evidence == BaselineEvidence::Present {
            evidence = self.find_message_evidence(&failure.plan, violation)?;
        }
        let finding = self.convert_evidence(evidence, violation);
        let masked = MaskedFailure {
            finding: finding.min(self.get_unfixed_finding()),
            failure,
            difference,
        };
        self.record_masked_failure(&plan, masked)
    }

    /// Returns the least urgent finding of a failure that the fixed build has too.
    fn get_unfixed_finding(&self) -> Finding {
        if self.executor.has_baseline() {
            Finding::Old
        } else {
            FIXED_BUILD_FAILS
        }
    }
}
