//! A thread that starts the whole plans of a judgement on idle job slots, before the judgement asks for them.
//!
//! The judgement's own thread is blocked for minutes in one execution, during which workers become idle. The judgement
//! takes an early result only in its own order, so this thread changes nothing but its duration
//! (journal/judgement-lookahead.md).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_executor::{ExecutorError, PlanSource, unpin_thread};
use syncsim_gate::{ExecutionKey, FailingSeed, GateError, KnownFailure, Prediction};
use syncsim_generator::scenario::Scenario;

use crate::executor::QueueExecutor;
use crate::progress::{MAX_HELD_STEP_COUNT, SharedProgress};

/// A shorter judgement is not predicted.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The predictions after each result of a whole plan.
const SAMPLE_COUNT: u64 = 16;
const MAX_TASK_COUNT: usize = 24;
/// Even the largest plans run on the baseline and the fixed build beside the judgement.
const MIN_TASK_COUNT: usize = 3;
/// The thread may share its core with the judgement, so it works for at most one part in this many of the time.
const TIME_SHARE_DIVISOR: u32 = 4;

pub(crate) struct Lookahead<'a> {
    /// A sibling of the judgement's.
    pub executor: QueueExecutor,
    pub progress: &'a SharedProgress,
    pub scenario: &'a Scenario,
    pub known_failures: &'a [KnownFailure],
}

/// The predictions of one version of the progress.
#[derive(Default)]
struct Ranking {
    version: u64,
    sample_count: u64,
    /// In how many samples each execution occurs, and its lowest index in one.
    ranks: BTreeMap<ExecutionKey, (Reverse<u64>, usize)>,
    /// The highest ranks, in their order.
    executions: Vec<(ExecutionKey, Plan)>,
}

impl Ranking {
    fn add_sample(&mut self, executions: Vec<(ExecutionKey, Plan)>, max_count: usize) {
        for (index, (key, plan)) in executions.into_iter().enumerate() {
            let (Reverse(count), min_index) = self.ranks.entry(key).or_insert((Reverse(0), index));
            *count += 1;
            *min_index = index.min(*min_index);
            if self.executions.iter().all(|(other, _)| *other != key) {
                self.executions.push((key, plan));
            }
        }
        self.executions.sort_by_key(|(key, _)| self.ranks[key]);
        self.executions.truncate(max_count);
        self.sample_count += 1;
    }
}

impl Lookahead<'_> {
    /// Returns when the judgement of `seed` has ended, whose `generate_plan` it does not call.
    pub fn start_predicted_plans(&self, seed: &FailingSeed<'_>) {
        // The judgement's thread may be pinned to the core of its runner.
        unpin_thread();
        let seed = FailingSeed {
            generate_plan: &|seed| self.generate_plan(seed),
            ..seed.clone()
        };
        let max_task_count = MAX_HELD_STEP_COUNT / seed.plan.steps.len().max(1);
        let max_task_count = max_task_count.clamp(MIN_TASK_COUNT, MAX_TASK_COUNT);
        let mut ranking = Ranking::default();
        let started_at = Instant::now();
        let mut busy_duration = Duration::ZERO;
        let mut timeout = POLL_INTERVAL;
        while !self.progress.wait_for_end(timeout) {
            let step_started_at = Instant::now();
            let has_next_sample = self.advance_ranking(&mut ranking, &seed, max_task_count);
            busy_duration += step_started_at.elapsed();
            timeout = (busy_duration * TIME_SHARE_DIVISOR).saturating_sub(started_at.elapsed());
            if !has_next_sample {
                timeout = timeout.max(POLL_INTERVAL);
            }
        }
        self.progress.retain_tasks(|_| false);
    }

    /// Adds a sample, and starts the most probable executions. Returns true if another sample is due at once.
    fn advance_ranking(
        &self,
        ranking: &mut Ranking,
        seed: &FailingSeed<'_>,
        max_task_count: usize,
    ) -> bool {
        // Tasks that hold the last idle slots must be canceled once they are improbable.
        if !self.executor.has_idle_job() && self.progress.count_tasks() == 0 {
            return false;
        }
        let checkout_paths = &self.executor.checkout_paths;
        let version = self.progress.collect_early_results(checkout_paths);
        if ranking.version != version {
            *ranking = Ranking {
                version,
                ..Ranking::default()
            };
        }
        if ranking.sample_count < SAMPLE_COUNT {
            let prediction = Prediction {
                executor: &self.executor,
                seed,
                known_failures: self.known_failures,
                progress: &self.progress.copy_progress(),
                is_canceled: &|| self.progress.has_ended(),
            };
            let executions = prediction.list_executions(ranking.sample_count);
            ranking.add_sample(executions, max_task_count);
            if ranking.sample_count == SAMPLE_COUNT {
                self.cancel_improbable_tasks(ranking, max_task_count);
            }
        }
        for (key, plan) in &ranking.executions {
            if self.progress.count_tasks() < max_task_count {
                self.start_task(*key, plan, seed.plan);
            }
        }
        ranking.sample_count < SAMPLE_COUNT
    }

    /// A task of a low rank has a head start, so it stays unless a task of a higher rank needs its room.
    fn cancel_improbable_tasks(&self, ranking: &Ranking, max_task_count: usize) {
        self.progress
            .retain_tasks(|key| ranking.ranks.contains_key(&key));
        if self.progress.count_tasks() >= max_task_count {
            self.progress
                .retain_tasks(|key| ranking.executions.iter().any(|it| it.0 == key));
        }
    }

    fn start_task(&self, key: ExecutionKey, plan: &Plan, own_plan: &Plan) {
        if self.progress.has_started(key) || self.progress.has_ended() {
            return;
        }
        // An extra plan has the seed that generated it. Any other derives from the judged seed's plan.
        let extra_plan = self.progress.find_generated_plan(plan.seed);
        let seed_plan = extra_plan.as_deref().unwrap_or(own_plan);
        if let Some(task) = self
            .executor
            .start_speculative_plan(key.build, plan, seed_plan)
        {
            self.progress.add_task(key, task);
        }
    }

    /// The error ends a prediction. The judgement is then executing a plan on the build's only runner.
    fn generate_plan(&self, seed: Seed) -> Result<Plan, GateError> {
        if let Some(plan) = self.progress.find_generated_plan(seed) {
            return Ok(Plan::clone(&plan));
        }
        let queue = self.executor.get_current_queue();
        let plan = queue.try_resolve_plan(PlanSource::Seed(self.scenario, seed));
        let plan = plan.ok_or_else(|| ExecutorError::Host("no runner is idle".to_owned()))?;
        self.progress
            .add_generated_plan(seed, Arc::new(plan.clone()));
        Ok(plan)
    }
}
