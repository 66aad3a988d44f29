//! Whether the baseline has a failure of the current build.
//!
//! | The plan on the baseline | Evidence |
//! | --- | --- |
//! | fails alike | present |
//! | does not, many variants fail only on the current build, and none only on the baseline | absent |
//! | has no result, or neither of these | undecided |
//!
//! No variant shows that the baseline has the failure, because a known bug may be that close to a new one. A variant that
//! fails only on the baseline suggests a change of timing, but the same commit may have added a bug too.

use std::cell::RefCell;

use syncsim_core::plan::Plan;
use syncsim_core::random::RandomKey;
use syncsim_core::result::{ExecutionResult, HarnessErrorReason, Violation};
use syncsim_runner::failure::variants::{compute_variant_event_limit, is_variant};

use crate::conclusion::UndecidedReason;
use crate::execution::{
    BuildRole, Comparison, GateError, PlanExecutor, compare_result, find_harness_error,
    find_violation,
};
use crate::translation::{Timeline, TracedPlan, refine_translation};
use crate::trigger::shorten_gaps;
use crate::variants::VariantSearch;

/// Variants that pass on the baseline mean little if they pass on the current build too. So the search goes on until
/// this many of them fail there, for at most `MAX_SEARCH_ROUND_COUNT` budgets.
const CONCLUSIVE_FAILURE_COUNT: u32 = 150;
const MAX_SEARCH_ROUND_COUNT: u64 = 4;
/// If every trace has changed, a plan that few variants fail was selected by the current timing, and proves no regression.
const CHANGED_PROTOCOL_ROUND_COUNT: u64 = 2;
/// A regression has at most this many of the conclusive failures on both builds, where a known bug is close to it.
const MAX_SHARED_FAILURE_COUNT: u32 = 10;
/// How many other timings of a plan `has_regressed_timings` executes, at most.
const TIMING_COUNT: usize = 48;
/// If both builds fail equally often, so many timings fail only on the current build with a probability of 2 to the -16.
const CONCLUSIVE_TIMING_COUNT: u32 = 16;
/// Each correction of a translation restores the position of one timer.
const MAX_CORRECTION_COUNT: usize = 32;
/// A translation restores no effect count and no order among timers, so this many of its variants follow it.
const TRANSLATION_VARIANT_COUNT: usize = 128;
/// An `event_limit` ends an execution only between two inputs, and an input such as an edit has several events.
const MAX_INPUT_EVENT_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BaselineEvidence {
    Present,
    Absent,
    Undecided(UndecidedReason),
}

pub(crate) const MOVED_TRIGGER: BaselineEvidence =
    BaselineEvidence::Undecided(UndecidedReason::MovedTrigger);

/// The variants of a plan that fail in its way, by the builds on which they do.
#[derive(Default)]
struct VariantCounts {
    current_count: u32,
    /// These pass on the current build.
    baseline_count: u32,
    /// It leaves out a variant with one trace on both builds, which does not contain what changed.
    shared_count: u32,
}

impl VariantCounts {
    /// Executes `plan` on the build that `result` is not from, if `result` fails with `violation`. Returns true if so.
    fn add_variant(
        &mut self,
        executor: &mut dyn PlanExecutor,
        plan: &Plan,
        (build, result): (BuildRole, &ExecutionResult),
        violation: &Violation,
    ) -> Result<bool, GateError> {
        if compare_result(Some(result), violation) != Comparison::SameFailure {
            return Ok(false);
        }
        let other_build = match build {
            BuildRole::Current => BuildRole::Baseline,
            BuildRole::Baseline | BuildRole::Fixed => BuildRole::Current,
        };
        let other = executor.execute_plan(other_build, plan, None)?;
        match (build, compare_result(other.as_ref(), violation)) {
            (_, Comparison::SameFailure) => {
                let has_other_trace = other.is_some_and(|it| it.trace_hash != result.trace_hash);
                self.shared_count += u32::from(has_other_trace);
            }
            (BuildRole::Baseline, Comparison::NoFailure) => self.baseline_count += 1,
            (BuildRole::Current, Comparison::NoFailure | Comparison::OtherFailure) => {
                self.current_count += 1;
            }
            _ => {}
        }
        Ok(true)
    }
}

/// Executes variants of the shrunk `plan`, which fails with `violation` only on the current build. A plan that needs the
/// exact timing of that build has few failing variants on either. So after each round, a random walk among the plans
/// that fail only on the current build selects the next plan.
pub(crate) fn search_baseline(
    executor: &mut dyn PlanExecutor,
    plan: &Plan,
    violation: &Violation,
) -> Result<BaselineEvidence, GateError> {
    let latest_plan = RefCell::new(plan.clone());
    let mut counts = VariantCounts::default();
    for round_index in 0..MAX_SEARCH_ROUND_COUNT {
        if round_index == CHANGED_PROTOCOL_ROUND_COUNT && has_protocol_changed(executor, plan)? {
            break;
        }
        let plan = latest_plan.borrow().clone();
        let fails_only_on_baseline =
            |executor: &mut dyn PlanExecutor, variant: &Plan, result: &ExecutionResult| {
                counts.add_variant(executor, variant, (BuildRole::Baseline, result), violation)?;
                Ok(counts.baseline_count > 0)
            };
        if VariantSearch::with_timed_crashes(executor, &plan)?
            .find_variant(
                executor,
                BuildRole::Baseline,
                violation,
                fails_only_on_baseline,
            )?
            .is_some()
        {
            match round_index {
                0 if !has_same_history(executor, &plan)? => return Ok(MOVED_TRIGGER),
                _ => break,
            }
        }
        if round_index == 0
            && counts.shared_count == 0
            && is_plain_regression(executor, &plan, violation)?
        {
            return Ok(BaselineEvidence::Absent);
        }
        let is_conclusive =
            |executor: &mut dyn PlanExecutor, variant: &Plan, result: &ExecutionResult| {
                let previous_count = counts.current_count;
                counts.add_variant(executor, variant, (BuildRole::Current, result), violation)?;
                if counts.current_count > previous_count {
                    latest_plan.replace(Plan {
                        event_limit: plan.event_limit,
                        ..variant.clone()
                    });
                }
                Ok(counts.current_count + counts.shared_count >= CONCLUSIVE_FAILURE_COUNT)
            };
        let key = RandomKey::from_seed(plan.seed)
            .derive_named("walk")
            .derive(round_index);
        if VariantSearch::with_random_walk(&plan, &latest_plan, key)
            .find_variant(executor, BuildRole::Current, violation, is_conclusive)?
            .is_some()
        {
            match counts.shared_count {
                ..=MAX_SHARED_FAILURE_COUNT => return Ok(BaselineEvidence::Absent),
                _ => break,
            }
        }
    }
    Ok(BaselineEvidence::Undecided(UndecidedReason::ExactTiming))
}

/// Withdraws `Absent` if the translation of `plan` fails with `violation` on the baseline. It does so too if a variant of
/// the translation, or `plan` with scaled times, fails only on the baseline, or if many of them fail on both builds. A
/// longer timer gives a known bug a new range of durations, in which all close variants fail only on the current build.
pub(crate) fn confirm_absence(
    executor: &mut dyn PlanExecutor,
    plan: &Plan,
    violation: &Violation,
    evidence: BaselineEvidence,
) -> Result<BaselineEvidence, GateError> {
    if evidence != BaselineEvidence::Absent || has_same_history(executor, plan)? {
        return Ok(evidence);
    }
    let translation = translate_plan(executor, plan, violation)?;
    let mut searches = vec![VariantSearch::with_scaled_times(plan)];
    match &translation {
        Translation::Failing => return Ok(MOVED_TRIGGER),
        Translation::Passing(translated_plan) if **translated_plan != *plan => searches.push(
            VariantSearch::with_closest_variants(translated_plan, TRANSLATION_VARIANT_COUNT),
        ),
        Translation::Passing(_) => {}
    }
    for mut search in searches {
        let mut counts = VariantCounts::default();
        let fails_only_on_baseline =
            |executor: &mut dyn PlanExecutor, variant: &Plan, result: &ExecutionResult| {
                counts.add_variant(executor, variant, (BuildRole::Baseline, result), violation)?;
                Ok(counts.baseline_count > 0)
            };
        let variant = search.find_variant(
            executor,
            BuildRole::Baseline,
            violation,
            fails_only_on_baseline,
        )?;
        if variant.is_some() {
            return Ok(MOVED_TRIGGER);
        }
        if counts.shared_count > MAX_SHARED_FAILURE_COUNT {
            return Ok(BaselineEvidence::Undecided(UndecidedReason::ExactTiming));
        }
    }
    Ok(evidence)
}

/// The result of a plan's translation on the baseline.
enum Translation {
    /// It fails as the plan does on the current build.
    Failing,
    /// The plan after the last correction, which does not.
    Passing(Box<Plan>),
}

/// Aims the steps of `plan`, which fails with `violation` only on the current build, at the baseline's corresponding events.
fn translate_plan(
    executor: &mut dyn PlanExecutor,
    plan: &Plan,
    violation: &Violation,
) -> Result<Translation, GateError> {
    let result = executor.execute_plan(BuildRole::Current, plan, None)?;
    let event_count = result.map_or(0, |result| result.event_count);
    let source = TracedPlan {
        plan,
        timeline: &Timeline::record(executor, BuildRole::Current, plan)?,
    };
    let mut translated_plan = Plan {
        event_limit: compute_variant_event_limit(plan, violation, event_count),
        ..plan.clone()
    };
    for _ in 0..MAX_CORRECTION_COUNT {
        let result = executor.execute_plan(BuildRole::Baseline, &translated_plan, None)?;
        match compare_result(result.as_ref(), violation) {
            Comparison::SameFailure => return Ok(Translation::Failing),
            // A plan that hangs has no trace.
            Comparison::NoResult => break,
            Comparison::OtherFailure | Comparison::NoFailure => {}
        }
        let target = TracedPlan {
            plan: &translated_plan,
            timeline: &Timeline::record(executor, BuildRole::Baseline, &translated_plan)?,
        };
        let corrected_plan = refine_translation(source, target);
        if !is_variant(&corrected_plan, &translated_plan) {
            break;
        }
        translated_plan = corrected_plan;
    }
    translated_plan.event_limit = plan.event_limit;
    Ok(Translation::Passing(Box::new(translated_plan)))
}

/// Returns true if the protocol is unchanged, and other timings of `plan` fail only on the current build too.
pub(crate) fn is_plain_regression(
    executor: &mut dyn PlanExecutor,
    plan: &Plan,
    violation: &Violation,
) -> Result<bool, GateError> {
    Ok(!has_protocol_changed(executor, plan)? && has_regressed_timings(executor, plan, violation)?)
}

/// Returns true if the builds have different traces even for the first edit of `plan` alone.
pub(crate) fn has_protocol_changed(
    executor: &mut dyn PlanExecutor,
    plan: &Plan,
) -> Result<bool, GateError> {
    let first_edit = (plan.steps.iter()).find(|step| step.action.get_edit().is_some());
    let mut plan = Plan {
        steps: Vec::from_iter(first_edit.cloned()),
        ..plan.clone()
    };
    plan = shorten_gaps(&plan).unwrap_or(plan);
    let current = executor.execute_plan(BuildRole::Current, &plan, None)?;
    let baseline = executor.execute_plan(BuildRole::Baseline, &plan, None)?;
    Ok(current.map(|result| result.trace_hash) != baseline.map(|result| result.trace_hash))
}

/// Returns true if both builds have one trace up to the input at which `plan` fails on the current build. No change of
/// timing then explains why the baseline passes it.
pub(crate) fn has_same_history(
    executor: &mut dyn PlanExecutor,
    plan: &Plan,
) -> Result<bool, GateError> {
    let result = executor.execute_plan(BuildRole::Current, plan, None)?;
    let event_count = result.map_or(0, |result| result.event_count);
    let mut compute_hash = |build, event_limit| {
        let plan = Plan {
            event_limit,
            ..plan.clone()
        };
        let result = executor.execute_plan(build, &plan, None)?;
        let is_truncated = find_harness_error(result.as_ref())
            .is_some_and(|error| error.reason == HarnessErrorReason::EventLimit);
        Ok::<_, GateError>(result.filter(|_| is_truncated).map(|it| it.trace_hash))
    };
    for event_limit in (1..event_count).rev().take(MAX_INPUT_EVENT_COUNT) {
        if let Some(hash) = compute_hash(BuildRole::Current, event_limit)? {
            return Ok(compute_hash(BuildRole::Baseline, event_limit)? == Some(hash));
        }
    }
    Ok(false)
}

/// Returns true if other timings of `plan`, which fails with `violation` only on the current build, do so too. Unlike a
/// shrink, they do not change which bug a whole plan triggers.
pub(crate) fn has_regressed_timings(
    executor: &mut dyn PlanExecutor,
    plan: &Plan,
    violation: &Violation,
) -> Result<bool, GateError> {
    let mut counts = VariantCounts::default();
    let is_decided = |executor: &mut dyn PlanExecutor, variant: &Plan, result: &ExecutionResult| {
        if !counts.add_variant(executor, variant, (BuildRole::Current, result), violation)?
            && let Some(result) = executor.execute_plan(BuildRole::Baseline, variant, None)?
        {
            counts.add_variant(executor, variant, (BuildRole::Baseline, &result), violation)?;
        }
        Ok(counts.baseline_count > 0 || counts.current_count == CONCLUSIVE_TIMING_COUNT)
    };
    let mut search = VariantSearch::with_random_variants(plan, TIMING_COUNT)
        .with_min_count(CONCLUSIVE_TIMING_COUNT.into());
    search.find_variant(executor, BuildRole::Current, violation, is_decided)?;
    Ok(counts.current_count == CONCLUSIVE_TIMING_COUNT && counts.shared_count == 0)
}

/// Returns the fewest first steps of `plan` that fail on the current build as `plan` does with `violation`, if the
/// baseline passes those. A failure of the baseline later in `plan` is then no evidence.
pub(crate) fn find_failing_prefix(
    executor: &mut dyn PlanExecutor,
    plan: &Plan,
    violation: &Violation,
) -> Result<Option<(Plan, Violation)>, GateError> {
    let mut step_counts = 0..plan.steps.len();
    let mut shortest = None;
    while !step_counts.is_empty() {
        let step_count = step_counts.start.midpoint(step_counts.end);
        let prefix = Plan {
            steps: plan.steps[..step_count].to_vec(),
            barrier: plan.steps[step_count].at,
            ..plan.clone()
        };
        let result = match prefix.validate() {
            Ok(()) => executor.execute_plan(BuildRole::Current, &prefix, None)?,
            Err(_) => None,
        };
        match find_violation(result.as_ref()).filter(|it| it.is_same_failure(violation)) {
            Some(prefix_violation) => {
                shortest = Some((prefix, prefix_violation.clone()));
                step_counts.end = step_count;
            }
            None => step_counts.start = step_count + 1,
        }
    }
    let Some((prefix, violation)) = shortest else {
        return Ok(None);
    };
    let result = executor.execute_plan(BuildRole::Baseline, &prefix, None)?;
    let passes = compare_result(result.as_ref(), &violation) == Comparison::NoFailure;
    Ok(passes.then_some((prefix, violation)))
}
