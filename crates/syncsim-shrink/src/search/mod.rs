//! The state of one search: the best plan so far, the acceptance rule and the budget.

mod series;

use std::collections::BTreeSet;
use std::rc::Rc;

use syncsim_core::contract::Contract;
use syncsim_core::id::StepId;
use syncsim_core::plan::{Plan, Step};
use syncsim_core::random::RandomKey;
use syncsim_core::result::Witness;
use syncsim_core::time::VirtualTime;
use syncsim_core::trace::FiredFault;
use syncsim_runner::failure::variants::depends_on_event_limit;

use super::candidate::{has_permitted_edit, respects_client_kinds, sort_edit_ids};
use super::execution::{Execution, Symptom};
use super::options::{EngineHost, ShrinkOptions};
use super::recording::{ExecutedEdit, Recording};
use super::state::hash_plan;
use super::subsearch::{Subsearch, SubsearchResult, SubsearchSeries};

/// The work of an execution is its event count plus these costs, which are in events.
const WORK_PER_EXECUTION: u64 = 2_000;
const WORK_PER_STEP: u64 = 4;
/// These replace `WORK_PER_EXECUTION` for [`EngineHost::Processes`]. Its smallest candidate takes
/// 0.25 s or more, so the base budget would otherwise last for hours.
const WORK_PER_HOST_START: u64 = 5_000;
const WORK_PER_CLIENT_START: u64 = 500;
/// The budget is this multiple of the original plan's work, plus `BASE_WORK_BUDGET`.
const WORK_BUDGET_FACTOR: u64 = 50;
const BASE_WORK_BUDGET: u64 = 40_000_000;
const THOROUGH_BUDGET_FACTOR: u64 = 3;
/// Making a partial plan readable may use this multiple of the best plan's work.
const FINAL_BUDGET_FACTOR: u64 = 40;
/// A candidate may take at most this multiple of the best plan's events, plus `BASE_EVENT_LIMIT`,
/// and at least two thirds of that. Without a limit, deleting one suspension could add months of heartbeats.
const EVENT_LIMIT_FACTOR: u64 = 3;
const BASE_EVENT_LIMIT: u64 = 20_000;

/// The budget has ended or cannot suffice, or the executor has failed.
#[derive(Clone)]
pub(super) struct Stopped;

pub(super) type SearchResult<T = ()> = Result<T, Stopped>;

/// One execution that the search needs.
pub(super) struct Request<'a> {
    /// The number of earlier executions, including that of the original plan.
    pub index: usize,
    pub plan: &'a Plan,
    /// It identifies `plan` with its event limit.
    pub plan_hash: u128,
    pub recording: Option<Recording>,
    /// Whether it interrupts a series of candidates, which continues unchanged if it is rejected.
    pub is_interposed: bool,
    pub best: &'a Rc<FailingPlan>,
    /// The attempts that this search has made so far.
    pub attempts: &'a [Attempt],
}

/// The next subsearch that the search needs.
pub(super) struct SubsearchRequest<'a> {
    pub best: &'a Rc<FailingPlan>,
    /// That of the best plan.
    pub plan_hash: u128,
    pub subsearch: &'a Subsearch,
    pub successors: &'a SubsearchSeries,
}

/// Where a search gets its results.
pub(super) trait ResultSource {
    fn find_execution(&mut self, request: Request<'_>) -> SearchResult<Execution>;

    fn find_subsearch_result(&mut self, _: SubsearchRequest<'_>) -> SearchResult<SubsearchResult> {
        Err(Stopped)
    }

    /// Announces that the successors of the latest subsearch are not needed.
    fn end_series(&mut self) {}
}

/// A prediction and a subsearch need only executions.
impl<F: FnMut(Request<'_>) -> SearchResult<Execution>> ResultSource for F {
    fn find_execution(&mut self, request: Request<'_>) -> SearchResult<Execution> {
        self(request)
    }
}

/// A valid candidate with its hash.
type Candidate = Option<(u128, Plan)>;

#[derive(Clone)]
pub(super) struct FailingPlan {
    pub plan: Plan,
    pub symptom: Symptom,
    pub event_count: u64,
    pub edit_count: u32,
}

impl FailingPlan {
    /// Returns `None` unless `execution` failed.
    pub fn new(plan: Plan, execution: Execution) -> Option<Self> {
        Some(Self {
            plan,
            symptom: execution.symptom?,
            event_count: execution.event_count?,
            edit_count: execution.edit_count,
        })
    }
}

/// What a candidate that has another failure shares with the best plan. Others have the default.
#[derive(Clone, Copy, Default)]
pub(super) struct NearMiss {
    /// The index of its own witness edit among its sorted steps.
    pub witness_index: Option<usize>,
    pub has_same_oracle: bool,
}

/// The effect of one call of [`Search::try_plan`] or [`Search::run_subsearches`].
#[derive(Clone)]
pub(super) struct Attempt {
    /// `None` if there was no new and valid candidate.
    pub plan_hash: Option<u128>,
    pub accepted_plan: SearchResult<Option<Rc<FailingPlan>>>,
    near_miss: NearMiss,
    remaining_work: u64,
    execution_count: usize,
}

/// What a search starts from.
pub(super) struct Origin {
    pub contract: Contract,
    pub failing_plan: Rc<FailingPlan>,
    pub plan_hash: u128,
    pub options: ShrinkOptions,
}

pub(super) struct Search<'a> {
    source: &'a mut dyn ResultSource,
    pub contract: &'a Contract,
    host: EngineHost,
    /// See [`ShrinkOptions::lacks_bulk_steps`].
    pub lacks_bulk_steps: bool,
    best: Rc<FailingPlan>,
    /// The last plan before a pass added steps, unless the best plan has become as small again.
    smaller_plan: Option<Rc<FailingPlan>>,
    /// The hashes of all executed plans. No plan is accepted twice, so the passes cannot cycle.
    tried_plans: BTreeSet<u128>,
    /// The attempts of an equal search, which this one repeats without building their plans.
    known_attempts: std::slice::Iter<'a, Attempt>,
    attempts: Vec<Attempt>,
    /// That of the latest candidate.
    near_miss: NearMiss,
    /// How many fired faults the latest plan had whose explicit form stayed too large.
    pub rejected_fault_count: Option<usize>,
    /// See [`Request::is_interposed`].
    pub is_interposing: bool,
    /// That of the next candidate.
    event_limit: u64,
    next_step_id: u32,
    random_key: RandomKey,
    remaining_work: u64,
    /// The part of `remaining_work` that the running pass must leave to the later ones.
    reserved_work: u64,
    execution_count: usize,
}

impl<'a> Search<'a> {
    pub fn new(
        source: &'a mut dyn ResultSource,
        origin: &'a Origin,
        known_attempts: &'a [Attempt],
    ) -> Self {
        let FailingPlan {
            plan, event_count, ..
        } = &*origin.failing_plan;
        let factor = if origin.options.is_thorough() {
            THOROUGH_BUDGET_FACTOR
        } else {
            1
        };
        Self {
            source,
            contract: &origin.contract,
            host: origin.options.host,
            lacks_bulk_steps: origin.options.lacks_bulk_steps,
            best: origin.failing_plan.clone(),
            smaller_plan: None,
            tried_plans: BTreeSet::from([origin.plan_hash]),
            known_attempts: known_attempts.iter(),
            attempts: Vec::new(),
            near_miss: NearMiss::default(),
            rejected_fault_count: None,
            is_interposing: false,
            event_limit: compute_event_limit(*event_count, 0),
            next_step_id: plan.find_unused_step_id().0,
            random_key: RandomKey::from_seed(plan.seed).derive_named("shrinking"),
            remaining_work: factor
                * (BASE_WORK_BUDGET
                    + WORK_BUDGET_FACTOR * origin.options.host.compute_work(plan, *event_count)),
            reserved_work: 0,
            execution_count: 1,
        }
    }

    pub fn get_plan(&self) -> &Plan {
        &self.best.plan
    }

    pub fn get_witness(&self) -> &Witness {
        &self.best.symptom.witness
    }

    pub fn get_observation_time(&self) -> Option<VirtualTime> {
        self.best.symptom.observed_at
    }

    pub fn get_witness_step(&self) -> Option<&Step> {
        let edit = self.get_witness().edit?;
        self.best.plan.find_step(StepId(edit.0))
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

    pub fn get_near_miss(&self) -> NearMiss {
        self.near_miss
    }

    /// Returns how many edits of the best plan ran before it failed.
    pub fn get_executed_edit_count(&self) -> u32 {
        self.best.edit_count
    }

    pub fn compute_best_work(&self) -> u64 {
        self.host
            .compute_work(&self.best.plan, self.best.event_count)
    }

    /// Returns the work of a part of the best plan that has `step_count` steps, if all cost the same.
    pub fn estimate_work(&self, step_count: usize) -> u64 {
        let plan = &self.best.plan;
        let fixed_work = self.host.compute_fixed_work(plan);
        let step_work = (self.compute_best_work() - fixed_work) / plan.steps.len().max(1) as u64;
        fixed_work + step_work * step_count as u64
    }

    pub fn get_remaining_work(&self) -> u64 {
        self.remaining_work
    }

    /// The keys depend only on the original plan's seed and on the number of earlier calls.
    pub fn generate_random_key(&mut self) -> RandomKey {
        self.random_key = self.random_key.derive_named("next");
        self.random_key
    }

    /// Returns the latest key of [`Search::generate_random_key`].
    pub fn get_random_key(&self) -> RandomKey {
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
        self.try_plan(|search| {
            let mut candidate = search.best.plan.clone();
            change_plan(&mut candidate);
            let witness = search.get_witness_step();
            (witness.is_none_or(|step| candidate.find_step(step.id).is_some())).then_some(candidate)
        })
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
    pub fn try_plan(
        &mut self,
        create_plan: impl FnOnce(&Self) -> Option<Plan>,
    ) -> SearchResult<bool> {
        self.apply_attempt(|search| {
            let candidate = create_plan(search).and_then(|plan| search.prepare_candidate(plan));
            search.make_attempt(candidate)
        })
    }

    /// Repeats the next known attempt, or makes a new one. Returns true if it has a new best plan.
    fn apply_attempt(
        &mut self,
        make_attempt: impl FnOnce(&mut Self) -> Attempt,
    ) -> SearchResult<bool> {
        let attempt = match self.known_attempts.next() {
            Some(attempt) => attempt.clone(),
            None => {
                let attempt = make_attempt(self);
                self.attempts.push(attempt.clone());
                attempt
            }
        };
        self.tried_plans.extend(attempt.plan_hash);
        self.near_miss = attempt.near_miss;
        self.remaining_work = attempt.remaining_work;
        self.execution_count = attempt.execution_count;
        let Some(failing_plan) = attempt.accepted_plan? else {
            return Ok(false);
        };
        self.replace_best(failing_plan);
        Ok(true)
    }

    fn prepare_candidate(&self, mut plan: Plan) -> Candidate {
        plan.steps.sort_by_key(|step| step.at);
        sort_edit_ids(&mut plan);
        plan.separate_step_ids();
        // Without an edit the plan would be a harness error on a correct engine, not a pass.
        let is_valid = has_permitted_edit(&plan)
            && plan.validate().is_ok()
            && respects_client_kinds(&plan, self.contract);
        is_valid.then(|| (hash_plan(&plan), plan))
    }

    fn make_attempt(&mut self, candidate: Candidate) -> Attempt {
        let candidate = candidate.filter(|(hash, _)| !self.tried_plans.contains(hash));
        let plan_hash = candidate.as_ref().map(|(hash, _)| *hash);
        self.near_miss = NearMiss::default();
        Attempt {
            plan_hash,
            accepted_plan: candidate
                .map_or(Ok(None), |(hash, plan)| self.judge_candidate(plan, hash)),
            near_miss: self.near_miss,
            remaining_work: self.remaining_work,
            execution_count: self.execution_count,
        }
    }

    fn judge_candidate(
        &mut self,
        mut plan: Plan,
        plan_hash: u128,
    ) -> SearchResult<Option<Rc<FailingPlan>>> {
        let execution = self.execute_bounded(&mut plan, plan_hash, None)?;
        let Some(failing) = FailingPlan::new(plan, execution) else {
            return Ok(None);
        };
        if self.best.symptom.is_same_failure(&failing.symptom) {
            return Ok(Some(Rc::new(failing)));
        }
        let witness = failing.symptom.witness.edit.map(|edit| StepId(edit.0));
        let mut steps = failing.plan.steps.iter();
        self.near_miss = NearMiss {
            witness_index: steps.position(|step| Some(step.id) == witness),
            has_same_oracle: failing.symptom.oracle == self.best.symptom.oracle,
        };
        Ok(None)
    }

    pub fn get_best(&self) -> Rc<FailingPlan> {
        self.best.clone()
    }

    pub fn replace_best(&mut self, failing_plan: Rc<FailingPlan>) {
        self.next_step_id = self
            .next_step_id
            .max(failing_plan.plan.find_unused_step_id().0);
        self.event_limit = compute_event_limit(failing_plan.event_count, self.event_limit);
        let previous = std::mem::replace(&mut self.best, failing_plan);
        self.keep_if_smaller(Some(previous));
    }

    fn keep_if_smaller(&mut self, failing_plan: Option<Rc<FailingPlan>>) {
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
        self.try_exploration_below(self.best.plan.steps.len(), explore)
    }

    /// Like [`Search::try_exploration`], for a result of fewer than `step_limit` steps.
    pub fn try_exploration_below(
        &mut self,
        step_limit: usize,
        explore: impl FnOnce(&mut Self) -> SearchResult,
    ) -> SearchResult<bool> {
        let previous = self.best.clone();
        let result = explore(self);
        let is_kept = self.best.plan.steps.len() < step_limit;
        if !is_kept {
            self.replace_best(previous);
        }
        result.map(|()| is_kept)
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
            self.event_limit = compute_event_limit(smaller_plan.event_count, self.event_limit);
            self.best = smaller_plan;
        }
        self.keep_if_smaller(earlier_plan);
        is_complete
    }

    /// Executes `plan` only to learn which faults fire in it.
    pub fn list_fired_faults(&mut self, plan: Plan) -> SearchResult<Vec<FiredFault>> {
        let execution = self.record_execution(plan, Recording::FiredFaults(Vec::new()))?;
        match execution.recording {
            Some(Recording::FiredFaults(faults)) => Ok(faults),
            _ => Err(Stopped),
        }
    }

    /// Executes the best plan only to learn which edits the engine receives.
    pub fn list_executed_edits(&mut self) -> SearchResult<Vec<ExecutedEdit>> {
        let execution =
            self.record_execution(self.best.plan.clone(), Recording::Edits(Vec::new()))?;
        match execution.recording {
            Some(Recording::Edits(edits)) => Ok(edits),
            _ => Err(Stopped),
        }
    }

    /// Replaces the exhausted budget with a small one.
    pub fn renew_budget(&mut self) {
        self.remaining_work = FINAL_BUDGET_FACTOR * self.compute_best_work();
    }

    fn record_execution(
        &mut self,
        mut plan: Plan,
        recording: Recording,
    ) -> SearchResult<Execution> {
        let plan_hash = hash_plan(&plan);
        self.execute_bounded(&mut plan, plan_hash, Some(recording))
    }

    fn execute_bounded(
        &mut self,
        plan: &mut Plan,
        plan_hash: u128,
        recording: Option<Recording>,
    ) -> SearchResult<Execution> {
        if self.remaining_work <= self.reserved_work {
            return Err(Stopped);
        }
        let original_limit = plan.event_limit;
        if !depends_on_event_limit(&self.best.symptom.kind) {
            plan.event_limit = original_limit.min(self.event_limit);
        }
        let execution = self.source.find_execution(Request {
            index: self.execution_count,
            plan_hash: plan_hash ^ u128::from(plan.event_limit),
            plan,
            recording,
            is_interposed: self.is_interposing,
            best: &self.best,
            attempts: &self.attempts,
        })?;
        plan.event_limit = original_limit;
        self.execution_count += 1;
        let work = execution
            .event_count
            .map_or(self.compute_timeout_work(), |count| {
                self.host.compute_work(plan, count)
            });
        self.remaining_work = self.remaining_work.saturating_sub(work);
        Ok(execution)
    }

    /// Returns the cost of an execution without a result, which has used a whole timeout.
    fn compute_timeout_work(&self) -> u64 {
        self.remaining_work / 4 + BASE_WORK_BUDGET / 16
    }

    pub fn into_best(self) -> FailingPlan {
        Rc::unwrap_or_clone(self.best)
    }
}

/// Returns the limit of the candidates of a plan with `event_count` events. It is `previous_limit` as
/// long as possible, because a prediction does not know the events of a candidate that is accepted.
fn compute_event_limit(event_count: u64, previous_limit: u64) -> u64 {
    let max_limit = BASE_EVENT_LIMIT + EVENT_LIMIT_FACTOR * event_count;
    let min_limit = max_limit / 3 * 2;
    if (min_limit..=max_limit).contains(&previous_limit) {
        return previous_limit;
    }
    // Plans mostly become smaller. The base alone suits every small one.
    if min_limit <= BASE_EVENT_LIMIT {
        BASE_EVENT_LIMIT
    } else {
        max_limit / 4 * 3
    }
}

impl EngineHost {
    /// Returns the cost in events of an execution of `plan` that has `event_count` events.
    pub fn compute_work(self, plan: &Plan, event_count: u64) -> u64 {
        let step_work = WORK_PER_STEP * plan.steps.len() as u64;
        (self.compute_fixed_work(plan) + step_work).saturating_add(event_count)
    }

    fn compute_fixed_work(self, plan: &Plan) -> u64 {
        match self {
            Self::Linked => WORK_PER_EXECUTION,
            Self::Processes => {
                WORK_PER_HOST_START + WORK_PER_CLIENT_START * plan.clients.len() as u64
            }
        }
    }
}
