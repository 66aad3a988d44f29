//! Runs a known seed without its triggers until it passes, and then returns the removed steps.

use syncsim_core::plan::{Action, Plan};
use syncsim_core::result::{ExecutionResult, HarnessErrorReason, Outcome, Violation};
use syncsim_runner::failure::is_same_failure;
use syncsim_runner::failure::variants::depends_on_event_limit;

use super::{Interruption, Judge, LONG_PLAN_BUDGET_FACTOR, is_long_plan, list_actions};
use crate::execution::{
    BuildRole, Comparison, GateError, PlanExecutor, compare_result, find_violation,
};
use crate::known::is_covered;
use crate::restoration::Restoration;
use crate::shrinking::shrink_failure;
use crate::trigger::{
    has_enough_edits, remove_edits, remove_single_steps, remove_step_kinds, shorten_exposed_gaps,
};
use crate::variants::VariantSearch;

/// The executions of a seed's plan and its remainders may take this multiple of the longest one's work, plus `BASE_BUDGET`.
const BUDGET_FACTOR: u64 = 5;
const BASE_BUDGET: u64 = 100_000;
const THOROUGH_BUDGET_FACTOR: u64 = 4;
/// A remainder has its gaps shortened if it takes more than this multiple of the events of the seed's plan, plus
/// `BASE_REMAINDER_EVENT_LIMIT`. Removing one suspension can add months of heartbeats.
const REMAINDER_EVENT_FACTOR: u64 = 10;
const BASE_REMAINDER_EVENT_LIMIT: u64 = 20_000;
/// How many plans of a [`Restoration`] a seed executes within its budget.
const RESTORED_PLAN_COUNT: u64 = 2;
const THOROUGH_RESTORED_PLAN_COUNT: u64 = 16;
/// The most shrinks of one seed that look for a further trigger.
const MAX_TRIGGER_SHRINK_COUNT: u32 = 4;
/// How many variants of its known shrunk plan a thorough seed tries.
const TRIGGER_VARIANT_COUNT: usize = 8;

struct RemainderSearch {
    /// The actions of the shrunk plan whose like are being removed.
    trigger: Vec<Action>,
    /// The edits that were removed because no step resembled a trigger.
    removed_edit_count: usize,
    trigger_shrink_count: u32,
    /// `None` until a remainder has a long gap, because it may take an execution of the seed's plan.
    event_limit: Option<u64>,
    /// The work of the judgement before the search.
    initial_work: u64,
    /// Whether an extra plan has passed, so that the seed counts as tested whatever this search finds.
    is_seed_cleared: bool,
}

impl Judge<'_, '_> {
    pub(super) fn search_remainders(&mut self) -> Result<(), Interruption> {
        let search = &mut RemainderSearch {
            trigger: list_actions(self.failure),
            removed_edit_count: 0,
            trigger_shrink_count: 0,
            event_limit: None,
            // Extra plans must not use up the budget.
            initial_work: self.used_work,
            is_seed_cleared: self.conclusion.cleared_edits.is_some(),
        };
        match self.find_passing_remainder(search)? {
            Some(remainder) => self.restore_steps(search, &remainder),
            None => Ok(()),
        }
    }

    /// A remainder cannot show a new bug that needs the trigger of the known failure. Another timing of that trigger can.
    pub(super) fn vary_trigger(&mut self) -> Result<(), Interruption> {
        if !self.executor.has_baseline() {
            return Ok(());
        }
        let (files, has_equal_traces) = (self.known_failures, self.has_equal_traces);
        let is_suspect = |executor: &mut dyn PlanExecutor,
                          plan: &Plan,
                          result: &ExecutionResult| {
            match &result.outcome {
                Outcome::Fail(violation) if has_equal_traces || !is_covered(files, violation) => {
                    let result = executor.execute_plan(BuildRole::Baseline, plan, None)?;
                    Ok(match find_violation(result.as_ref()) {
                        Some(other) => !is_same_failure(other, violation),
                        None => compare_result(result.as_ref(), violation) == Comparison::NoFailure,
                    })
                }
                // A variant has the gate's own event limit, and may lose its few edits.
                Outcome::HarnessError(error) => Ok(![
                    HarnessErrorReason::EventLimit,
                    HarnessErrorReason::VacuousExecution,
                ]
                .contains(&error.reason)),
                _ => Ok(false),
            }
        };
        let failure = self.failure;
        let mut search = VariantSearch::with_random_variants(&failure.plan, TRIGGER_VARIANT_COUNT);
        match search.find_variant(
            self.executor,
            BuildRole::Current,
            &failure.violation,
            is_suspect,
        )? {
            Some((plan, result)) => self.judge_result(&plan, &result),
            None => Ok(()),
        }
    }

    /// Returns `None` if the budget ends or too few edits remain.
    fn find_passing_remainder(
        &mut self,
        search: &mut RemainderSearch,
    ) -> Result<Option<Plan>, Interruption> {
        let mut plan = self.seed.plan.clone();
        // `None` for the seed's own plan.
        let mut latest_result = None;
        while self.used_work - search.initial_work < self.get_budget(search) {
            let step_count = plan.steps.len();
            self.remove_trigger(search, &mut plan, latest_result.as_ref())?;
            if plan.steps.len() == step_count || !has_enough_edits(&plan, self.seed.plan) {
                break;
            }
            let Some(result) = self.execute_remainder(search, &mut plan)? else {
                break;
            };
            self.judge_result(&plan, &result)?;
            match result.outcome {
                Outcome::Pass => {
                    self.add_cleared_edits(&result);
                    return Ok(Some(plan));
                }
                Outcome::Fail(_) => latest_result = Some(result),
                Outcome::HarnessError(_) => break,
            }
        }
        Ok(None)
    }

    /// A rare bug seldom survives the changes that have led to `remainder`, so further plans make up for those.
    fn restore_steps(
        &mut self,
        search: &mut RemainderSearch,
        remainder: &Plan,
    ) -> Result<(), Interruption> {
        let mut restoration = Restoration::new(self.seed.plan, remainder);
        let plan_count = if self.seed.is_thorough {
            THOROUGH_RESTORED_PLAN_COUNT
        } else {
            RESTORED_PLAN_COUNT
        };
        for index in 0..plan_count {
            if self.used_work - search.initial_work >= self.get_budget(search) {
                break;
            }
            let mut plan = restoration.create_plan(index);
            let result = self.execute_remainder(search, &mut plan)?;
            if let Some(result) = &result {
                self.judge_result(&plan, result)?;
            }
            restoration.record_result(result.is_some_and(|result| result.outcome == Outcome::Pass));
        }
        Ok(())
    }

    /// Executes `plan` on the current build. If it has lost the suspensions of a long gap and exceeds the search's event limit, it is replaced by the
    /// plan with shortened gaps.
    fn execute_remainder(
        &mut self,
        search: &mut RemainderSearch,
        plan: &mut Plan,
    ) -> Result<Option<ExecutionResult>, GateError> {
        if let Some(shortened_plan) = shorten_exposed_gaps(plan, self.seed.plan) {
            let bounded_plan = Plan {
                event_limit: self.get_event_limit(search)?.min(plan.event_limit),
                ..plan.clone()
            };
            let result = self
                .executor
                .execute_plan(BuildRole::Current, &bounded_plan, None)?;
            match result.as_ref().map(|result| &result.outcome) {
                Some(Outcome::HarnessError(error))
                    if error.reason == HarnessErrorReason::EventLimit =>
                {
                    *plan = shortened_plan;
                }
                Some(Outcome::Fail(violation)) if !depends_on_event_limit(&violation.kind) => {
                    self.count_work(plan, result.as_ref());
                    return Ok(result);
                }
                // The lower limit may have added or hidden a leak.
                _ => {}
            }
            if is_long_plan(plan) {
                self.used_work += self.executor.compute_work(plan, result.as_ref());
            }
        }
        self.execute_counted(BuildRole::Current, plan)
    }

    fn get_event_limit(&mut self, search: &mut RemainderSearch) -> Result<u64, GateError> {
        if let Some(event_limit) = search.event_limit {
            return Ok(event_limit);
        }
        let event_count = if self.executor.has_baseline() {
            // The recorder has this result already.
            let plan = self.seed.plan;
            let result = self
                .executor
                .execute_plan(BuildRole::Baseline, plan, None)?;
            result.map(|result| result.event_count)
        } else {
            self.count_own_events()?
        };
        let event_limit =
            BASE_REMAINDER_EVENT_LIMIT + REMAINDER_EVENT_FACTOR * event_count.unwrap_or(0);
        Ok(*search.event_limit.insert(event_limit))
    }

    /// Applies the first of these that removes a step. The first two use at most half of the budget.
    ///
    /// 1. The single steps of the search's trigger.
    /// 2. Their kinds, on the clients that the violation of `plan` names.
    /// 3. Their kinds.
    /// 4. The kinds of what `plan` shrinks to, which becomes the trigger.
    /// 5. One more edit than this has removed so far.
    ///
    /// `result` is that of `plan`, or `None` if it is the seed's own.
    fn remove_trigger(
        &mut self,
        search: &mut RemainderSearch,
        plan: &mut Plan,
        result: Option<&ExecutionResult>,
    ) -> Result<(), GateError> {
        let step_count = plan.steps.len();
        let Violation { witness, .. } = find_violation(result).unwrap_or(self.seed.violation);
        let next_work = self.used_work - search.initial_work + self.max_execution_work;
        if next_work * 2 <= self.get_budget(search) {
            remove_single_steps(plan, &search.trigger, witness);
            if plan.steps.len() == step_count {
                remove_step_kinds(plan, &search.trigger, Some(witness));
            }
        }
        if plan.steps.len() == step_count {
            remove_step_kinds(plan, &search.trigger, None);
        }
        if let Some(result) = result
            && plan.steps.len() == step_count
            && search.removed_edit_count == 0
            && search.trigger_shrink_count < MAX_TRIGGER_SHRINK_COUNT
        {
            search.trigger_shrink_count += 1;
            let budget = self.get_shrink_budget(plan);
            let failure = shrink_failure(self.executor, BuildRole::Current, plan, result, budget)?;
            search.trigger = list_actions(&failure);
            remove_step_kinds(plan, &search.trigger, None);
        }
        if plan.steps.len() == step_count {
            remove_edits(plan, witness, search.removed_edit_count + 1);
            search.removed_edit_count += step_count - plan.steps.len();
        }
        Ok(())
    }

    fn get_budget(&self, search: &RemainderSearch) -> u64 {
        let (base_factor, work_factor) = match (self.seed.is_thorough, is_long_plan(self.seed.plan))
        {
            (false, _) => (1, BUDGET_FACTOR),
            (true, false) => (
                THOROUGH_BUDGET_FACTOR,
                THOROUGH_BUDGET_FACTOR * BUDGET_FACTOR,
            ),
            (true, true) if search.is_seed_cleared => {
                (THOROUGH_BUDGET_FACTOR, LONG_PLAN_BUDGET_FACTOR)
            }
            (true, true) => (THOROUGH_BUDGET_FACTOR, BUDGET_FACTOR),
        };
        base_factor * BASE_BUDGET + work_factor * self.max_execution_work
    }
}
