//! The state of one search: the best plan so far, the acceptance rule and the budget.

use std::collections::BTreeSet;

use syncsim_core::contract::Contract;
use syncsim_core::id::StepId;
use syncsim_core::plan::{Plan, Step};
use syncsim_core::random::RandomKey;
use syncsim_core::result::{ExecutionResult, Oracle, Outcome, Violation, Witness};
use syncsim_core::trace::FiredFault;
use syncsim_runner::failure::{ShrinkStatus, ShrunkFailure};
use xxhash_rust::xxh3::xxh3_128;

use super::ShrinkOptions;
use super::candidate::has_permitted_edit;
use super::recording::{ExecutedEdit, Recording};

/// The work of an execution is its event count plus these costs, which are in events.
const WORK_PER_EXECUTION: u64 = 2_000;
const WORK_PER_STEP: u64 = 4;
/// The budget is this multiple of the original plan's work, plus `BASE_WORK_BUDGET`.
const WORK_BUDGET_FACTOR: u64 = 50;
const BASE_WORK_BUDGET: u64 = 40_000_000;
const THOROUGH_BUDGET_FACTOR: u64 = 3;
/// Making a partial plan readable may use this multiple of the best plan's work.
const FINAL_BUDGET_FACTOR: u64 = 40;
/// A candidate may take this multiple of the best plan's events, plus `BASE_EVENT_LIMIT`. Without a
/// limit, deleting one suspension could add months of heartbeats.
const EVENT_LIMIT_FACTOR: u64 = 3;
const BASE_EVENT_LIMIT: u64 = 20_000;

/// The budget has ended or would end in vain, or the executor has failed.
pub(super) struct Stopped;

pub(super) type SearchResult<T = ()> = Result<T, Stopped>;
pub(super) enum ExecutionKind<'a> {
    Candidate(Option<&'a mut Recording>),
    FailingPlan,
}

pub(super) type Execute<'a> =
    dyn FnMut(&Plan, ExecutionKind<'_>) -> SearchResult<Option<ExecutionResult>> + 'a;

#[derive(Clone)]
struct FailingPlan {
    plan: Plan,
    violation: Violation,
    event_count: u64,
}

pub(super) struct Search<'a, 'e> {
    execute: &'a mut Execute<'e>,
    pub contract: Contract,
    best: FailingPlan,
    /// The last plan before a pass added steps, unless the best plan has become as small again.
    smaller_plan: Option<FailingPlan>,
    /// The hashes of all executed plans. No plan is accepted twice, so the passes cannot cycle.
    tried_plans: BTreeSet<u128>,
    next_step_id: u32,
    random_key: RandomKey,
    remaining_work: u64,
    /// The part of `remaining_work` that the running pass must leave to the later ones.
    reserved_work: u64,
    execution_count: u32,
    event_count: u64,
}

impl<'a, 'e> Search<'a, 'e> {
    /// Executes the original plan. The error says how it ended if it did not fail.
    pub fn start(
        execute: &'a mut Execute<'e>,
        contract: Contract,
        plan: &Plan,
        options: ShrinkOptions,
    ) -> Result<Self, Mismatch> {
        let result = execute(plan, ExecutionKind::FailingPlan).ok().flatten();
        let Some(ExecutionResult {
            outcome: Outcome::Fail(violation),
            event_count,
            ..
        }) = result
        else {
            return Err(Mismatch::OriginalPlan(Box::new(result)));
        };
        let factor = if options.is_thorough {
            THOROUGH_BUDGET_FACTOR
        } else {
            1
        };
        Ok(Self {
            execute,
            contract,
            best: FailingPlan {
                plan: plan.clone(),
                violation: *violation,
                event_count,
            },
            smaller_plan: None,
            tried_plans: BTreeSet::from([hash_plan(plan)]),
            next_step_id: find_unused_step_id(plan),
            random_key: RandomKey::from_seed(plan.seed).derive_named("shrinking"),
            remaining_work: factor
                * (BASE_WORK_BUDGET + WORK_BUDGET_FACTOR * compute_work(plan, event_count)),
            reserved_work: 0,
            execution_count: 1,
            event_count,
        })
    }

    pub fn get_plan(&self) -> &Plan {
        &self.best.plan
    }

    pub fn get_witness(&self) -> &Witness {
        &self.best.violation.witness
    }

    pub fn get_witness_step(&self) -> Option<&Step> {
        let edit = self.get_witness().edit?;
        self.best.plan.steps.iter().find(|step| step.id.0 == edit.0)
    }

    /// Returns the IDs of the best plan's steps that match `predicate`.
    pub fn list_step_ids(&self, predicate: impl Fn(&Step) -> bool) -> Vec<StepId> {
        self.best
            .plan
            .steps
            .iter()
            .filter(|step| predicate(step))
            .map(|step| step.id)
            .collect()
    }

    pub fn get_remaining_work(&self) -> u64 {
        self.remaining_work
    }

    /// The keys depend only on the original plan's seed and on the number of earlier calls.
    pub fn generate_random_key(&mut self) -> RandomKey {
        self.random_key = self.random_key.derive_named("next");
        self.random_key
    }

    /// A candidate may use this ID and the following ones. They stay unused if it is rejected.
    pub fn get_next_step_id(&self) -> StepId {
        StepId(self.next_step_id)
    }

    pub fn allocate_step_id(&mut self) -> StepId {
        self.next_step_id += 1;
        StepId(self.next_step_id - 1)
    }

    /// Tries a copy of the best plan that `change_plan` has changed. Returns true if it is the new
    /// best plan: it keeps the witness edit and fails the same oracle with the same failure kind.
    pub fn try_change(&mut self, change_plan: impl FnOnce(&mut Plan)) -> SearchResult<bool> {
        let mut candidate = self.best.plan.clone();
        change_plan(&mut candidate);
        let witness = self.get_witness_step().map(|step| step.id);
        if witness.is_some_and(|id| candidate.find_step(id).is_none()) {
            return Ok(false);
        }
        self.try_plan(candidate)
    }

    /// Like [`Search::try_change`] for one step, which need not exist any more.
    pub fn try_step_change(
        &mut self,
        id: StepId,
        change_step: impl FnOnce(&mut Step),
    ) -> SearchResult<bool> {
        self.try_change(|plan| {
            if let Some(step) = plan.steps.iter_mut().find(|step| step.id == id) {
                change_step(step);
            }
        })
    }

    /// Like [`Search::try_change`], without the rule about the witness edit.
    pub fn try_plan(&mut self, mut candidate: Plan) -> SearchResult<bool> {
        candidate.steps.sort_by_key(|step| step.at);
        // Without an edit the plan would be a harness error on a correct engine, not a pass.
        let has_edit = has_permitted_edit(&candidate);
        if !has_edit
            || candidate.validate().is_err()
            || !self.tried_plans.insert(hash_plan(&candidate))
        {
            return Ok(false);
        }
        match self.execute_bounded(&mut candidate, None)? {
            Some(ExecutionResult {
                outcome: Outcome::Fail(violation),
                event_count,
                ..
            }) if self.best.violation.is_same_failure(&violation) => {
                self.replace_best(FailingPlan {
                    plan: candidate,
                    violation: *violation,
                    event_count,
                });
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    fn replace_best(&mut self, failing_plan: FailingPlan) {
        self.next_step_id = self
            .next_step_id
            .max(find_unused_step_id(&failing_plan.plan));
        let previous = std::mem::replace(&mut self.best, failing_plan);
        self.keep_if_smaller(Some(previous));
    }

    fn keep_if_smaller(&mut self, failing_plan: Option<FailingPlan>) {
        let plans = self.smaller_plan.take().into_iter().chain(failing_plan);
        self.smaller_plan = plans
            .min_by_key(|failing| failing.plan.steps.len())
            .filter(|smallest| smallest.plan.steps.len() < self.best.plan.steps.len());
    }

    /// Runs `explore`, which may accept larger plans, and keeps its result only if that has fewer
    /// steps than the best plan had before.
    pub fn try_exploration(
        &mut self,
        explore: impl FnOnce(&mut Self) -> SearchResult,
    ) -> SearchResult<bool> {
        let previous = self.best.clone();
        let result = explore(self);
        let is_smaller = self.best.plan.steps.len() < previous.plan.steps.len();
        if !is_smaller {
            self.replace_best(previous);
        }
        result.map(|()| is_smaller)
    }

    /// Runs `run_pass` on `percent` of the budget that is available. Returns false if it stopped.
    pub fn run_with_budget(
        &mut self,
        percent: u64,
        run_pass: impl FnOnce(&mut Self) -> SearchResult,
    ) -> bool {
        let previous_reserve = self.reserved_work;
        let available_work = self.remaining_work.saturating_sub(previous_reserve);
        self.reserved_work += available_work / 100 * (100 - percent);
        let earlier_plan = self.smaller_plan.take();
        let is_complete = run_pass(self).is_ok();
        self.reserved_work = previous_reserve;
        // It may have stopped right after random faults became thousands of explicit steps.
        if !is_complete && let Some(smaller_plan) = self.smaller_plan.take() {
            self.best = smaller_plan;
        }
        self.keep_if_smaller(earlier_plan);
        is_complete
    }

    /// Executes `plan` only to learn which faults fire in it.
    pub fn list_fired_faults(&mut self, mut plan: Plan) -> SearchResult<Vec<FiredFault>> {
        let mut recording = Recording::FiredFaults(Vec::new());
        self.execute_bounded(&mut plan, Some(&mut recording))?;
        match recording {
            Recording::FiredFaults(faults) => Ok(faults),
            Recording::Edits(_) => Err(Stopped),
        }
    }

    /// Executes the best plan only to learn which edits the engine receives.
    pub fn list_executed_edits(&mut self) -> SearchResult<Vec<ExecutedEdit>> {
        let mut recording = Recording::Edits(Vec::new());
        self.execute_bounded(&mut self.best.plan.clone(), Some(&mut recording))?;
        match recording {
            Recording::Edits(edits) => Ok(edits),
            Recording::FiredFaults(_) => Err(Stopped),
        }
    }

    /// Replaces the exhausted budget with a small one.
    pub fn renew_budget(&mut self) {
        self.remaining_work =
            FINAL_BUDGET_FACTOR * compute_work(&self.best.plan, self.best.event_count);
    }

    fn execute_bounded(
        &mut self,
        plan: &mut Plan,
        recording: Option<&mut Recording>,
    ) -> SearchResult<Option<ExecutionResult>> {
        if self.remaining_work <= self.reserved_work {
            return Err(Stopped);
        }
        let original_limit = plan.event_limit;
        let event_limit =
            original_limit.min(BASE_EVENT_LIMIT + EVENT_LIMIT_FACTOR * self.best.event_count);
        plan.event_limit = event_limit;
        let result = self.execute_counted(plan, ExecutionKind::Candidate(recording))?;
        plan.event_limit = original_limit;
        // An execution without a result has used a whole CPU timeout.
        let work = result
            .as_ref()
            .map_or(self.remaining_work / 4 + BASE_WORK_BUDGET / 16, |result| {
                compute_work(plan, result.event_count)
            });
        self.remaining_work = self.remaining_work.saturating_sub(work);
        Ok(result)
    }

    fn execute_counted(
        &mut self,
        plan: &Plan,
        kind: ExecutionKind<'_>,
    ) -> SearchResult<Option<ExecutionResult>> {
        let result = (self.execute)(plan, kind)?;
        self.execution_count += 1;
        let event_count = result.as_ref().map_or(0, |result| result.event_count);
        self.event_count = self.event_count.saturating_add(event_count);
        Ok(result)
    }

    /// Executes the best plan twice. The error says how the executions differed.
    pub fn verify_result(mut self, status: ShrinkStatus) -> Result<ShrunkFailure, Mismatch> {
        let plan = self.best.plan.clone();
        let [first, second] = [(); 2].map(|()| {
            self.execute_counted(&plan, ExecutionKind::FailingPlan)
                .ok()
                .flatten()
        });
        if let (Some(first), Some(second)) = (&first, &second)
            && first.get_fingerprint() == second.get_fingerprint()
            && let (Outcome::Fail(violation), Outcome::Fail(repetition)) =
                (&first.outcome, &second.outcome)
            && self.best.violation.is_same_failure(violation)
            && self.best.violation.is_same_failure(repetition)
        {
            return Ok(ShrunkFailure {
                status,
                plan,
                violation: (**violation).clone(),
                trace_hash: first.trace_hash,
                execution_count: self.execution_count,
                event_count: self.event_count,
            });
        }
        Err(Mismatch::ShrunkPlan {
            step_count: plan.steps.len(),
            oracle: self.best.violation.oracle,
            results: Box::new([first, second]),
        })
    }
}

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

fn find_unused_step_id(plan: &Plan) -> u32 {
    let ids = plan.steps.iter().map(|step| step.id.0 + 1);
    ids.max().unwrap_or(0)
}

fn compute_work(plan: &Plan, event_count: u64) -> u64 {
    WORK_PER_EXECUTION + WORK_PER_STEP * plan.steps.len() as u64 + event_count
}

fn hash_plan(plan: &Plan) -> u128 {
    xxh3_128(&postcard::to_stdvec(plan).expect("a plan has a postcard encoding"))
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
