//! Shrinks a plan on the gate's executor, optionally among the plans that the baseline passes.

use std::collections::BTreeSet;

use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_core::result::{ExecutionResult, Outcome, Violation};
use syncsim_core::stage::Stage;
use syncsim_runner::failure::{CallSite, CrashMessage, ShrinkStatus, ShrunkFailure};
use syncsim_shrink::{
    CandidateExecutor, Recording, ShrinkOptions, ShrinkOutcome, ShrinkState, Subsearch,
    SubsearchResult, SubsearchSeries, resume_shrink,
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
    is_allowed: Option<&'a dyn Fn(&Violation) -> bool>,
    /// In events. Later candidates have no result, which ends the search.
    remaining_work: u64,
    /// The subsearch that the shrinker needs now, with `remaining_work` at its start.
    subsearch: Option<(Subsearch, u64)>,
}

impl Candidates<'_> {
    /// Returns true if the current build's results alone decide, so that another core can run a subsearch.
    fn is_ordinary_shrink(&self) -> bool {
        self.build == BuildRole::Current
            && self.absent_on_baseline.is_none()
            && self.is_allowed.is_none()
    }

    /// Runs `execute_plan` within the budget, and turns a failure that a candidate must not have into a pass.
    fn execute_and_filter(
        &mut self,
        plan: &Plan,
        execute_plan: impl FnOnce(&mut dyn PlanExecutor) -> Result<Option<ExecutionResult>, GateError>,
    ) -> Result<Option<ExecutionResult>, GateError> {
        if self.remaining_work == 0 {
            return Ok(None);
        }
        let mut result = execute_plan(self.executor)?;
        self.remaining_work = self
            .remaining_work
            .saturating_sub(self.executor.compute_work(plan, result.as_ref()));
        if let Some(result) = &mut result
            && let Some(is_allowed) = self.is_allowed
            && find_violation(Some(result)).is_some_and(|it| !is_allowed(it))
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
        let build = self.build;
        self.execute_and_filter(plan, |executor| {
            executor.execute_plan(build, plan, recording)
        })
    }

    fn execute_sample(&mut self, plan: &Plan) -> Result<Option<ExecutionResult>, GateError> {
        if self.is_ordinary_shrink() {
            self.execute_and_filter(plan, |executor| executor.execute_sample(plan))
        } else {
            self.execute_candidate(plan, None)
        }
    }

    fn poll_subsearch(
        &mut self,
        plan: &Plan,
        subsearch: &Subsearch,
        successors: &SubsearchSeries,
    ) -> Option<SubsearchResult> {
        if !self.is_ordinary_shrink() || self.remaining_work == 0 {
            return None;
        }
        self.subsearch.take_if(|(other, _)| other != subsearch);
        let &mut (_, budget) = self
            .subsearch
            .get_or_insert_with(|| (subsearch.clone(), self.remaining_work));
        let result =
            self.executor
                .poll_subsearch(plan, subsearch, &successors.limit_work(budget))?;
        // If the budget ends within the subsearch, only this core knows after which sample.
        self.remaining_work = budget.checked_sub(result.get_work())?;
        Some(result)
    }

    fn cancel_subsearches(&mut self) {
        self.executor.cancel_subsearches();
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
            is_allowed: None,
            remaining_work: budget,
            subsearch: None,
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
        is_allowed: None,
        remaining_work: budget,
        subsearch: None,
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
        is_allowed: Some(is_allowed),
        remaining_work: u64::MAX,
        subsearch: None,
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
    if let Some(predicted_failure) = candidates.executor.start_shrink() {
        return Ok(predicted_failure);
    }
    let options = ShrinkOptions {
        host: candidates.executor.get_host(),
        lacks_bulk_steps: !candidates.executor.has_bulk_steps(),
        ..ShrinkOptions::default()
    };
    match resume_shrink(candidates, plan, options, state)? {
        ShrinkOutcome::Shrunk(mut failure) => {
            if candidates.remaining_work == 0 {
                failure.status = ShrinkStatus::Partial;
            }
            candidates.executor.end_shrink(&failure);
            Ok(*failure)
        }
        ShrinkOutcome::Nondeterministic { message } => Err(GateError::Nondeterministic(message)),
    }
}
