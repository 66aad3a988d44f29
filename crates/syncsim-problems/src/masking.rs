//! Looks for the failures that a known problem masks.
//!
//! An execution ends at its first violation, and shrinking can slip from one bug to another. So each seed of a known
//! problem runs again without that problem's trigger, until it passes or shows a failure that is not known.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use rayon::prelude::*;
use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_core::result::Outcome;
use syncsim_executor::{Executor, ExecutorError, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_runner::failure::{Failure, ShrunkFailure};
use syncsim_runner::{Attempt, ExecutionLimits};
use syncsim_shrink::{ShrinkOptions, ShrinkOutcome};

use crate::evidence::Investigator;
use crate::failure_set::{FailureSet, Origin};
use crate::problem::{FoundProblem, find_problems};
use crate::trigger::{Trigger, remove_triggers};

const MAX_TRIGGER_COUNT: usize = 12;
/// A plan that passes with less than this share of its edits has shown too little.
const MIN_REMAINING_EDIT_PERCENT: usize = 25;
/// A release gate is worth more evidence than a report.
const MAX_SAMPLE_COUNT: usize = 1_000;

pub struct MaskingResult {
    /// They include the masked failures.
    pub problems: Vec<FoundProblem>,
    /// The failing seeds that pass without the triggers of known problems.
    pub cleared_seed_count: u64,
    /// False if the deadline came first.
    pub is_complete: bool,
}

enum Remainder {
    Passes,
    Fails(Box<ShrunkFailure>, Trigger),
    /// It has too few edits, no verdict or no shrunk plan.
    Inconclusive,
}

/// Adds the masked failures to `failures`, whose saved members are the known ones. `load_failure` returns the failure of
/// a seed in the set.
pub fn find_masked_failures<E: From<ExecutorError> + Send>(
    failures: &mut FailureSet,
    investigator: &mut Investigator<'_>,
    load_failure: impl Fn(Seed) -> Result<Failure, E> + Sync,
    deadline: Option<Instant>,
) -> Result<MaskingResult, E> {
    let mut triggers = BTreeMap::<Seed, Vec<Trigger>>::new();
    let mut examined_origins = BTreeSet::new();
    let mut cleared_seed_count = 0;
    let is_late = || deadline.is_some_and(|deadline| Instant::now() >= deadline);
    loop {
        investigator.gather_evidence(failures, MAX_SAMPLE_COUNT, deadline);
        let problems = find_problems(failures, Some(investigator));
        let known_problems = problems.iter().filter(|problem| problem.is_known());
        let seeds: Vec<Seed> = (known_problems.flat_map(|problem| &problem.origins))
            .filter(|&&origin| examined_origins.insert(origin))
            .filter_map(|origin| origin.get_seed())
            .collect();
        if seeds.is_empty() || is_late() {
            return Ok(MaskingResult {
                is_complete: !is_late(),
                problems,
                cleared_seed_count,
            });
        }
        let examine_seed = |seed: &Seed| {
            if is_late() {
                return Ok((Vec::new(), Remainder::Inconclusive));
            }
            let failure = load_failure(*seed)?;
            let first_trigger = (failure.shrunk_failure.iter())
                .map(|shrunk| Trigger::new(shrunk, failure.violation.witness.edit));
            let triggers = (triggers.get(seed).cloned()).unwrap_or_else(|| first_trigger.collect());
            let remainder = investigator.pool.use_executor(|executor| {
                execute_remainder(
                    executor,
                    &failure.scenario,
                    *seed,
                    &triggers,
                    investigator.limits,
                )
            })?;
            Ok((triggers, remainder))
        };
        let results: Vec<_> = seeds
            .par_iter()
            .map(examine_seed)
            .collect::<Result<_, E>>()?;
        for (seed, (mut seed_triggers, remainder)) in std::iter::zip(seeds, results) {
            match remainder {
                Remainder::Passes => cleared_seed_count += 1,
                Remainder::Inconclusive => {}
                Remainder::Fails(failure, trigger) => {
                    let origin = Origin::Remainder(seed, seed_triggers.len());
                    failures.add_failure(origin, &failure);
                    if seed_triggers.len() == MAX_TRIGGER_COUNT {
                        examined_origins.insert(origin);
                    }
                    seed_triggers.push(trigger);
                    triggers.insert(seed, seed_triggers);
                }
            }
        }
    }
}

fn count_edits(plan: &Plan) -> usize {
    (plan.steps.iter().filter_map(|step| step.action.get_edit())).count()
}

fn execute_remainder(
    executor: &mut Executor,
    scenario: &Scenario,
    seed: Seed,
    triggers: &[Trigger],
    limits: ExecutionLimits,
) -> Result<Remainder, ExecutorError> {
    let mut plan = executor.generate_plan(scenario, seed)?;
    let original_edit_count = count_edits(&plan);
    remove_triggers(&mut plan, triggers);
    let source = PlanSource::Plan(&plan);
    let Attempt::Completed(report) = executor.execute(source, limits)? else {
        return Ok(Remainder::Inconclusive);
    };
    let has_enough_edits =
        count_edits(&plan) * 100 >= original_edit_count * MIN_REMAINING_EDIT_PERCENT;
    Ok(match report.result.outcome {
        Outcome::Pass if has_enough_edits => Remainder::Passes,
        Outcome::Pass | Outcome::HarnessError(_) => Remainder::Inconclusive,
        Outcome::Fail(violation) => {
            match executor.shrink(source, limits, ShrinkOptions::default())? {
                Ok(ShrinkOutcome::Shrunk(failure)) => {
                    let trigger = Trigger::new(&failure, violation.witness.edit);
                    Remainder::Fails(failure, trigger)
                }
                Ok(ShrinkOutcome::Nondeterministic { message }) => {
                    return Err(ExecutorError::Host(format!(
                        "seed {seed} is nondeterministic without the trigger of its known failure: {message}"
                    )));
                }
                Err(attempt) => {
                    return Err(ExecutorError::Host(format!(
                        "seed {seed} has another failure than its known one, which cannot be shrunk: {}",
                        attempt.message
                    )));
                }
            }
        }
    })
}
