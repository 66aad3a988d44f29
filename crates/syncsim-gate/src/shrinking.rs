//! Shrinks a plan on the gate's executor, optionally among the plans that the baseline passes.

use std::collections::BTreeSet;

use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_core::result::{ExecutionResult, Outcome, Violation};
use syncsim_core::stage::Stage;
use syncsim_runner::failure::{CallSite, CrashMessage, ShrinkStatus, ShrunkFailure};
use syncsim_shrink::{
    CandidateExecutor, Recording, ShrinkOptions, ShrinkOutcome, ShrinkState, resume_shrink,
};

use crate::execution::{
    BuildRole, Comparison, GateError, PlanExecutor, compare_result, find_harness_error,
    find_violation,
};

/// Ends the details of a failure whose plan a shrink without the baseline could turn into that of a known bug.
const DIFFERENCE_NOTE: &str = "A known failure has the same symptom, so this plan was shrunk among those that the baseline passes.";
const CALL_SITE_NOTE: &str = "A known failure has the same symptom, so this plan was shrunk among those that crash at the same call.";

pub(crate) fn add_difference_note(failure: &mut ShrunkFailure) {
    failure.violation.details.push(DIFFERENCE_NOTE.to_owned());
}

/// Returns true if another shrink of `failure` may replace it with a known bug.
pub fn is_shrunk_against_baseline(failure: &ShrunkFailure) -> bool {
    (failure.violation.details.iter())
        .any(|line| [DIFFERENCE_NOTE, CALL_SITE_NOTE].contains(&&**line))
}

struct Candidates<'a> {
    executor: &'a mut dyn PlanExecutor,
    build: BuildRole,
    absent_on_baseline: Option<&'a Violation>,
    /// Returns false for a failure that a candidate must not have.
    is_allowed: &'a dyn Fn(&Violation) -> bool,
    /// In events. Later candidates have no result, which ends the search.
    remaining_work: u64,
}

impl CandidateExecutor for Candidates<'_> {
    type Error = GateError;

    fn get_contract(&self) -> Contract {
        self.executor.get_contract()
    }

    fn set_last_stage(&mut self, stage: Stage) {
        if self.build == BuildRole::Current {
            self.executor.set_last_stage(Some(stage));
        }
    }

    fn execute_candidate(
        &mut self,
        plan: &Plan,
        recording: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, GateError> {
        if self.remaining_work == 0 {
            return Ok(None);
        }
        let mut result = self.executor.execute_plan(self.build, plan, recording)?;
        self.remaining_work = self
            .remaining_work
            .saturating_sub(self.executor.compute_work(plan, result.as_ref()));
        if let Some(result) = &mut result
            && find_violation(Some(result)).is_some_and(|it| !(self.is_allowed)(it))
        {
            result.outcome = Outcome::Pass;
        }
        if let (Some(violation), Some(result)) = (self.absent_on_baseline, &mut result)
            && compare_result(Some(result), violation) == Comparison::SameFailure
        {
            let baseline_result = self
                .executor
                .execute_plan(BuildRole::Baseline, plan, None)?;
            if compare_result(baseline_result.as_ref(), violation) != Comparison::NoFailure {
                // The shrinker rejects the candidate, and still counts its events.
                result.outcome = Outcome::Pass;
            }
        }
        // A hang has no events, and the shrinker has its own cost for an execution without a result.
        Ok(result
            .filter(|result| result.event_count > 0 || find_harness_error(Some(result)).is_none()))
    }

    fn execute_failing_plan(&mut self, plan: &Plan) -> Result<Option<ExecutionResult>, GateError> {
        self.executor.set_last_stage(None);
        self.executor.execute_plan(self.build, plan, None)
    }

    fn get_prefetch_count(&mut self, plan: &Plan) -> usize {
        if self.remaining_work == 0 || self.build != BuildRole::Current {
            return 0;
        }
        self.executor.count_predictions(plan)
    }

    fn prefetch_candidates(&mut self, plans: Vec<Plan>) {
        self.executor.replace_predictions(&plans);
    }
}

/// Shrinks `plan`, which fails on `build` with `result`, for at most `budget` events.
pub(crate) fn shrink_failure(
    executor: &mut dyn PlanExecutor,
    build: BuildRole,
    plan: &Plan,
    result: &ExecutionResult,
    budget: u64,
) -> Result<ShrunkFailure, GateError> {
    run_shrinker(
        &mut Candidates {
            executor,
            build,
            absent_on_baseline: None,
            is_allowed: &|_| true,
            remaining_work: budget,
        },
        plan,
        ShrinkState::from_original_result(plan, result),
    )
}

/// Shrinks `plan`, which the baseline passes, for at most `budget` events. The baseline passes the result too, so the
/// search cannot move from a new bug to an old one.
pub(crate) fn shrink_difference(
    executor: &mut dyn PlanExecutor,
    plan: &Plan,
    violation: &Violation,
    budget: u64,
) -> Result<ShrunkFailure, GateError> {
    let mut candidates = Candidates {
        executor,
        build: BuildRole::Current,
        absent_on_baseline: Some(violation),
        is_allowed: &|_| true,
        remaining_work: budget,
    };
    run_shrinker(&mut candidates, plan, ShrinkState::default())
}

/// Shrinks `plan`, which crashes with `violation`, among the plans that crash at the same call site and with none of
/// `known_messages`. The campaign's shrinker keeps only the kind, which all callers of an assertion helper share.
pub(crate) fn shrink_crash(
    executor: &mut dyn PlanExecutor,
    plan: &Plan,
    violation: &Violation,
    known_messages: &BTreeSet<CrashMessage>,
) -> Result<ShrunkFailure, GateError> {
    let site = CallSite::from(violation);
    let is_allowed = &|other: &Violation| {
        let is_known = |message| known_messages.contains(&message);
        other == violation
            || (CallSite::from(other) == site
                && !CrashMessage::from_violation(other).is_some_and(is_known))
    };
    let mut candidates = Candidates {
        executor,
        build: BuildRole::Current,
        absent_on_baseline: None,
        is_allowed,
        remaining_work: u64::MAX,
    };
    let mut failure = run_shrinker(&mut candidates, plan, ShrinkState::default())?;
    failure.violation.details.push(CALL_SITE_NOTE.to_owned());
    Ok(failure)
}

fn run_shrinker(
    candidates: &mut Candidates<'_>,
    plan: &Plan,
    state: ShrinkState,
) -> Result<ShrunkFailure, GateError> {
    let options = ShrinkOptions {
        host: candidates.executor.get_host(),
        ..ShrinkOptions::default()
    };
    match resume_shrink(candidates, plan, options, state)? {
        ShrinkOutcome::Shrunk(mut failure) => {
            if candidates.remaining_work == 0 {
                failure.status = ShrinkStatus::Partial;
            }
            Ok(*failure)
        }
        ShrinkOutcome::Nondeterministic { message } => Err(GateError::Nondeterministic(message)),
    }
}
