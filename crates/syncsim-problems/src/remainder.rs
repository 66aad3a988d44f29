//! Executes what remains of a seed's plan without the triggers of known problems.

use std::collections::BTreeSet;

use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_core::result::Outcome;
use syncsim_executor::{Executor, ExecutorError, PlanSource};
use syncsim_runner::failure::ShrunkFailure;
use syncsim_runner::{Attempt, ExecutionLimits};
use syncsim_shrink::{ShrinkOptions, ShrinkOutcome};

use crate::symptom::Symptom;
use crate::trigger::{Trigger, remove_triggers};

/// The most triggers that are removed from one plan.
const MAX_TRIGGER_COUNT: usize = 12;
/// A plan that passes with less than this share of its edits has shown too little.
const MIN_REMAINING_EDIT_PERCENT: usize = 25;

pub enum Remainder {
    Passes,
    /// The trigger is that of the new failure.
    Fails(Box<ShrunkFailure>, Trigger),
    /// It has too few edits or no verdict, or still fails after the last trigger.
    Inconclusive,
}

/// What the known problems look like. A remainder with one of their symptoms need not be shrunk.
pub struct KnownPatterns {
    pub symptoms: BTreeSet<Symptom>,
    /// The steps of all their frequent variants.
    pub trigger: Trigger,
}

/// Removes `triggers` from `plan`. With `patterns`, it adds further triggers for as long as a known symptom remains.
pub fn execute_remainder(
    executor: &mut Executor,
    plan: &Plan,
    triggers: &mut Vec<Trigger>,
    patterns: Option<&KnownPatterns>,
    limits: ExecutionLimits,
) -> Result<Remainder, ExecutorError> {
    while triggers.len() <= MAX_TRIGGER_COUNT {
        let mut remainder = plan.clone();
        remove_triggers(&mut remainder, triggers);
        let Attempt::Completed(report) = executor.execute(PlanSource::Plan(&remainder), limits)?
        else {
            break;
        };
        let violation = match report.result.outcome {
            Outcome::Fail(violation) => violation,
            Outcome::Pass if has_enough_edits(&remainder, plan) => return Ok(Remainder::Passes),
            Outcome::Pass | Outcome::HarnessError(_) => break,
        };
        let witness = violation.witness.edit;
        match patterns.filter(|known| known.symptoms.contains(&Symptom::from(&*violation))) {
            Some(known) => triggers.push(known.trigger.with_witness(witness)),
            None => {
                let failure = shrink_remainder(executor, &remainder, plan.seed, limits)?;
                let trigger = Trigger::new([&*failure]).with_witness(witness);
                return Ok(Remainder::Fails(failure, trigger));
            }
        }
    }
    Ok(Remainder::Inconclusive)
}

fn has_enough_edits(remainder: &Plan, original: &Plan) -> bool {
    let count_edits =
        |plan: &Plan| (plan.steps.iter().filter_map(|it| it.action.get_edit())).count();
    count_edits(remainder) * 100 >= count_edits(original) * MIN_REMAINING_EDIT_PERCENT
}

fn shrink_remainder(
    executor: &mut Executor,
    plan: &Plan,
    seed: Seed,
    limits: ExecutionLimits,
) -> Result<Box<ShrunkFailure>, ExecutorError> {
    let cause = match executor.shrink(PlanSource::Plan(plan), limits, ShrinkOptions::default())? {
        Ok(ShrinkOutcome::Shrunk(failure)) => return Ok(failure),
        Ok(ShrinkOutcome::Nondeterministic { message }) => message,
        Err(attempt) => attempt.message,
    };
    Err(ExecutorError::Host(format!(
        "seed {seed} still fails without the trigger of its known failure, and cannot be shrunk: {cause}"
    )))
}
