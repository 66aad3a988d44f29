//! Runs a known seed without its triggers until it passes, and then returns the removed steps.

use syncsim_core::plan::Plan;
use syncsim_core::result::{ExecutionResult, HarnessErrorReason, Outcome, Violation};
use syncsim_runner::failure::variants::depends_on_event_limit;

use super::{Interruption, Judgement, list_actions};
use crate::conclusion::CheckedEdits;
use crate::execution::{BuildRole, GateError, PlanExecutor};
use crate::restoration::Restoration;
use crate::shrinking::shrink_failure;
use crate::trigger::{remove_edits, remove_single_steps, remove_step_kinds, shorten_gaps};

/// A remainder has its gaps shortened if it takes more than this multiple of the events of the seed's plan, plus
/// `BASE_REMAINDER_EVENT_LIMIT`. Removing one suspension can add months of heartbeats.
const REMAINDER_EVENT_FACTOR: u64 = 10;
const BASE_REMAINDER_EVENT_LIMIT: u64 = 20_000;
/// How many plans of a [`Restoration`] a seed executes within its budget.
const RESTORED_PLAN_COUNT: u64 = 2;
const THOROUGH_RESTORED_PLAN_COUNT: u64 = 16;
/// The most shrinks of one seed that look for a further trigger.
const MAX_TRIGGER_SHRINK_COUNT: u32 = 4;
/// A plan that passes with less than this share of its edits has shown too little.
const MIN_REMAINING_EDIT_PERCENT: usize = 25;

impl Judgement<'_, '_> {
    /// Returns `None` if the budget ends or too few edits remain.
    pub(super) fn find_passing_remainder(
        &mut self,
    ) -> Result<Option<(Plan, CheckedEdits)>, Interruption> {
        let mut plan = self.seed.plan.clone();
        let mut violation = self.seed.violation.clone();
        let min_edit_count = (count_edits(&plan) * MIN_REMAINING_EDIT_PERCENT).div_ceil(100);
        while self.used_work < self.get_budget() {
            let step_count = plan.steps.len();
            self.remove_trigger(&mut plan, &violation)?;
            if plan.steps.len() == step_count || count_edits(&plan) < min_edit_count {
                break;
            }
            let Some(result) = self.execute_remainder(&mut plan)? else {
                break;
            };
            self.judge_result(&plan, &result)?;
            match result.outcome {
                Outcome::Pass => {
                    let mut edits = CheckedEdits::from(&result.coverage);
                    if edits == CheckedEdits::default() {
                        edits = self.executor.count_checked_edits(&plan)?;
                    }
                    return Ok(Some((plan, edits)));
                }
                Outcome::Fail(next_violation) => violation = *next_violation,
                Outcome::HarnessError(_) => break,
            }
        }
        Ok(None)
    }

    /// A rare bug seldom survives the changes that have led to `remainder`, so further plans make up for those.
    pub(super) fn restore_steps(&mut self, remainder: &Plan) -> Result<(), Interruption> {
        let mut restoration = Restoration::new(self.seed.plan, remainder);
        let plan_count = match self.seed.is_thorough {
            true => THOROUGH_RESTORED_PLAN_COUNT,
            false => RESTORED_PLAN_COUNT,
        };
        for index in 0..plan_count {
            if self.used_work >= self.get_budget() {
                break;
            }
            let mut plan = restoration.create_plan(index);
            let result = self.execute_remainder(&mut plan)?;
            if let Some(result) = &result {
                self.judge_result(&plan, result)?;
            }
            restoration.record_result(result.is_some_and(|result| result.outcome == Outcome::Pass));
        }
        Ok(())
    }

    /// Executes `plan` on the current build. If it has long gaps and exceeds `remainder_event_limit`, it is replaced
    /// by the plan with shortened gaps.
    fn execute_remainder(&mut self, plan: &mut Plan) -> Result<Option<ExecutionResult>, GateError> {
        if let Some(shortened_plan) = shorten_gaps(plan) {
            let bounded_plan = Plan {
                event_limit: self.get_remainder_event_limit()?.min(plan.event_limit),
                ..plan.clone()
            };
            let result = (self.executor).execute_plan(BuildRole::Current, &bounded_plan, None)?;
            match result.as_ref().map(|result| &result.outcome) {
                Some(Outcome::HarnessError(error))
                    if error.reason == HarnessErrorReason::EventLimit =>
                {
                    *plan = shortened_plan;
                }
                Some(Outcome::Fail(violation)) if !depends_on_event_limit(&violation.kind) => {
                    self.count_work(result.as_ref());
                    return Ok(result);
                }
                // The lower limit may have added or hidden a leak.
                _ => {}
            }
        }
        self.prefetch_on_baseline(plan);
        self.execute_counted(BuildRole::Current, plan)
    }

    fn get_remainder_event_limit(&mut self) -> Result<u64, GateError> {
        if let Some(event_limit) = self.remainder_event_limit {
            return Ok(event_limit);
        }
        let result = (self.executor).execute_plan(BuildRole::Current, self.seed.plan, None)?;
        let event_count = result.map_or(0, |result| result.event_count);
        let event_limit = BASE_REMAINDER_EVENT_LIMIT + REMAINDER_EVENT_FACTOR * event_count;
        Ok(*self.remainder_event_limit.insert(event_limit))
    }

    /// Applies the first of these that removes a step. The first two use at most half of the budget.
    ///
    /// 1. The single steps of `trigger`.
    /// 2. Their kinds, on the clients that `violation` names.
    /// 3. Their kinds.
    /// 4. The kinds of what `plan` shrinks to, which becomes `trigger`.
    /// 5. One more edit than this has removed so far.
    fn remove_trigger(&mut self, plan: &mut Plan, violation: &Violation) -> Result<(), GateError> {
        let step_count = plan.steps.len();
        let witness = &violation.witness;
        if (self.used_work + self.max_execution_work) * 2 <= self.get_budget() {
            remove_single_steps(plan, &self.trigger, witness);
            if plan.steps.len() == step_count {
                remove_step_kinds(plan, &self.trigger, Some(witness));
            }
        }
        if plan.steps.len() == step_count {
            remove_step_kinds(plan, &self.trigger, None);
        }
        if plan.steps.len() == step_count
            && plan != self.seed.plan
            && self.removed_edit_count == 0
            && self.trigger_shrink_count < MAX_TRIGGER_SHRINK_COUNT
        {
            self.trigger_shrink_count += 1;
            self.trigger = list_actions(&shrink_failure(self.executor, plan)?);
            remove_step_kinds(plan, &self.trigger, None);
        }
        if plan.steps.len() == step_count {
            remove_edits(plan, witness, self.removed_edit_count + 1);
            self.removed_edit_count += step_count - plan.steps.len();
        }
        Ok(())
    }
}

fn count_edits(plan: &Plan) -> usize {
    (plan.steps.iter())
        .filter_map(|step| step.action.get_edit())
        .count()
}
