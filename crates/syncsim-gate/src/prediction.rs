//! Predicts the whole plans that a running judgement will execute, so that idle job slots can start them.
//!
//! A prediction runs [`judge_seed`] itself, on the results so far and on random guesses for the others. So no rule of the
//! gate is written twice, and a wrong prediction changes no conclusion (journal/judgement-lookahead.md).

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::contract::Contract;
use syncsim_core::id::TraceHash;
use syncsim_core::plan::Plan;
use syncsim_core::random::RandomKey;
use syncsim_core::result::{
    Coverage, ExecutionResult, HarnessError, HarnessErrorReason, Outcome, Violation,
};
use syncsim_core::stage::Stage;
use syncsim_runner::failure::ShrunkFailure;
use syncsim_runner::protocol::RunnerError;
use syncsim_shrink::{EngineHost, Recording, hash_plan};

use crate::execution::{BuildRole, GateError, PlanExecutor, RecordVisitor};
use crate::judgement::{FailingSeed, judge_seed};
use crate::known::KnownFailure;

/// A prediction ends after this many whole plans, or guesses of any plan. Later ones are too improbable.
const MAX_WHOLE_PLAN_COUNT: usize = 14;
const MAX_GUESS_COUNT: usize = 256;
/// Known bugs fail up to half of a night's plans.
const FAILURE_PERCENT: u64 = 40;
/// Of a plan whose event limit the gate has lowered.
const EVENT_LIMIT_PERCENT: u64 = 33;
/// In multiples of the events of the seed's plan.
const MAX_PASS_EVENT_FACTOR: u64 = 4;

/// One plan on one build.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExecutionKey {
    pub build: BuildRole,
    plan_hash: u128,
}

impl ExecutionKey {
    pub fn new(build: BuildRole, plan: &Plan) -> Self {
        let plan_hash = hash_plan(plan);
        Self { build, plan_hash }
    }
}

/// What the executor of a judgement has returned so far.
#[derive(Clone, Debug, Default)]
pub struct JudgementProgress {
    /// Without the executions of shrinks.
    pub results: BTreeMap<ExecutionKey, Option<ExecutionResult>>,
    /// Of executions that have ended before the judgement has asked for them. They replace guesses.
    pub early_results: BTreeMap<ExecutionKey, ExecutionResult>,
    /// In the order of their shrinks.
    pub shrunk_failures: Vec<ShrunkFailure>,
}

/// The inputs of the predictions of one judgement.
pub struct Prediction<'a> {
    /// It describes the builds, and executes nothing.
    pub executor: &'a dyn PlanExecutor,
    pub seed: &'a FailingSeed<'a>,
    pub known_failures: &'a [KnownFailure],
    pub progress: &'a JudgementProgress,
    /// A prediction ends early once it returns true.
    pub is_canceled: &'a dyn Fn() -> bool,
}

impl Prediction<'_> {
    /// Returns, in their order, the executions without a result that the judgement makes if the guesses of `sample_index`
    /// are right. It leaves out variants, shrinks, and plans that are no larger than the shrunk one.
    pub fn list_executions(&self, sample_index: u64) -> Vec<(ExecutionKey, Plan)> {
        let Some(failure) = self.seed.shrunk_failure else {
            return Vec::new();
        };
        let results = self.progress.results.values().flatten();
        let max_event_count = results.map(|result| result.event_count).max();
        let mut executor = GuessingExecutor {
            prediction: self,
            failure,
            key: RandomKey::from_seed(self.seed.key.0).derive(sample_index),
            whole_event_count: self.seed.event_count.or(max_event_count).unwrap_or(0),
            own_plan_hash: hash_plan(self.seed.plan),
            guesses: BTreeMap::new(),
            variant_keys: BTreeSet::new(),
            shrink_count: 0,
            executions: Vec::new(),
        };
        // The conclusion rests on guesses, and an error only ends the prediction.
        _ = judge_seed(&mut executor, self.seed, self.known_failures);
        executor.executions
    }
}

struct GuessingExecutor<'a> {
    prediction: &'a Prediction<'a>,
    /// The seed's shrunk failure.
    failure: &'a ShrunkFailure,
    key: RandomKey,
    /// Those of the seed's plan, or an estimate.
    whole_event_count: u64,
    own_plan_hash: u128,
    guesses: BTreeMap<ExecutionKey, ExecutionResult>,
    /// The judgement prefetches these itself.
    variant_keys: BTreeSet<ExecutionKey>,
    shrink_count: usize,
    executions: Vec<(ExecutionKey, Plan)>,
}

impl GuessingExecutor<'_> {
    fn find_result(&self, key: ExecutionKey) -> Option<Option<&ExecutionResult>> {
        let result = self.prediction.progress.results.get(&key);
        result
            .map(Option::as_ref)
            .or_else(|| self.guesses.get(&key).map(Some))
    }

    /// The baseline and the current build mostly agree, and the fixed build mostly passes.
    fn guess_result(&self, key: ExecutionKey, plan: &Plan, is_whole: bool) -> ExecutionResult {
        if let Some(result) = self.prediction.progress.early_results.get(&key) {
            return result.clone();
        }
        let builds = [BuildRole::Current, BuildRole::Baseline];
        let find_result = |build| self.find_result(ExecutionKey { build, ..key })?;
        if key.build != BuildRole::Fixed
            && let Some(result) = builds.into_iter().find_map(find_result)
        {
            return result.clone();
        }
        let seed = self.prediction.seed;
        let fail_with = |violation: &Violation| Outcome::Fail(Box::new(violation.clone()));
        // One plan has the same guess in all predictions with this key, so new results change few of them.
        let draw_percent = |purpose| {
            let plan_key = self.key.derive(key.plan_hash as u64);
            plan_key.derive_named(purpose).draw_below(100)
        };
        let outcome = if key.build == BuildRole::Fixed {
            Outcome::Pass
        } else if key.plan_hash == self.own_plan_hash {
            fail_with(seed.violation)
        } else if !is_whole {
            fail_with(&self.failure.violation)
        } else if plan.event_limit < seed.plan.event_limit
            && draw_percent("event limit") < EVENT_LIMIT_PERCENT
        {
            Outcome::HarnessError(HarnessError {
                reason: HarnessErrorReason::EventLimit,
                message: String::new(),
            })
        } else if draw_percent("failure") < FAILURE_PERCENT {
            fail_with(seed.violation)
        } else {
            Outcome::Pass
        };
        // The events decide where a budget ends. A violation ends an execution, so a pass may have many more.
        let event_factor = match outcome {
            _ if !is_whole => 0,
            Outcome::Pass => 1 + draw_percent("events") % MAX_PASS_EVENT_FACTOR,
            _ => 1,
        };
        ExecutionResult {
            outcome,
            trace_hash: TraceHash::default(),
            client_count: 1,
            edit_count: 1,
            event_count: self.whole_event_count.saturating_mul(event_factor),
            coverage: Coverage {
                required_edit_count: 1,
                checked_edit_count: 1,
                ..Coverage::default()
            },
        }
    }
}

impl PlanExecutor for GuessingExecutor<'_> {
    fn execute_plan(
        &mut self,
        build: BuildRole,
        plan: &Plan,
        _: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, GateError> {
        if self.executions.len() >= MAX_WHOLE_PLAN_COUNT
            || self.guesses.len() >= MAX_GUESS_COUNT
            || (self.prediction.is_canceled)()
        {
            return Err(RunnerError::Host("the prediction has ended".to_owned()).into());
        }
        let key = ExecutionKey::new(build, plan);
        if let Some(result) = self.find_result(key) {
            return Ok(result.cloned());
        }
        let is_whole =
            plan.steps.len() > self.failure.plan.steps.len() && !self.variant_keys.contains(&key);
        if is_whole {
            self.executions.push((key, plan.clone()));
        }
        let result = self.guess_result(key, plan, is_whole);
        self.guesses.insert(key, result.clone());
        Ok(Some(result))
    }

    fn start_shrink(&mut self) -> Option<ShrunkFailure> {
        let failures = &self.prediction.progress.shrunk_failures;
        let failure = failures.get(self.shrink_count).unwrap_or(self.failure);
        self.shrink_count += 1;
        Some(failure.clone())
    }

    fn prefetch_plans(&mut self, build: BuildRole, plans: &[Plan]) {
        let keys = plans.iter().map(|plan| ExecutionKey::new(build, plan));
        self.variant_keys.extend(keys);
    }

    fn get_contract(&self) -> Contract {
        self.prediction.executor.get_contract()
    }

    fn get_host(&self) -> EngineHost {
        self.prediction.executor.get_host()
    }

    fn has_build(&self, build: BuildRole) -> bool {
        self.prediction.executor.has_build(build)
    }

    fn set_last_stage(&mut self, _: Option<Stage>) {}

    /// Only variants depend on a trace.
    fn trace_plan(
        &mut self,
        _: BuildRole,
        _: &Plan,
        _: RecordVisitor<'_>,
    ) -> Result<(), GateError> {
        Ok(())
    }
}
