//! A thread that starts the whole plans of a judgement on idle job slots, before the judgement asks for them.
//!
//! The judgement's own thread is blocked for minutes in one execution, during which workers become idle. The judgement
//! takes an early result only in its own order, so this thread changes nothing but its duration
//! (journal/judgement-lookahead.md).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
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

    /// Job slots may be scarce, so an execution that few samples have waits for the remaining samples.
    fn list_due_executions(&self) -> impl Iterator<Item = &(ExecutionKey, Plan)> {
        self.executions.iter().filter(|(key, _)| {
            self.sample_count == SAMPLE_COUNT
                || self.count_samples(*key) * 2 > self.sample_count + 1
        })
    }

    fn count_samples(&self, key: ExecutionKey) -> u64 {
        self.ranks.get(&key).map_or(0, |(Reverse(count), _)| *count)
    }

    /// Returns the least probable running task of the build of `key`, if it is at most half as probable as `key`.
    fn find_displaced_task(
        &self,
        key: ExecutionKey,
        running_keys: &[ExecutionKey],
    ) -> Option<ExecutionKey> {
        let keys = running_keys
            .iter()
            .copied()
            .filter(|it| it.build == key.build);
        let other_key = keys.min_by_key(|&it| self.count_samples(it))?;
        let is_improbable = self.count_samples(other_key) * 2 <= self.count_samples(key);
        (self.sample_count == SAMPLE_COUNT && is_improbable).then_some(other_key)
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
        let mut displacing_keys = BTreeSet::new();
        let started_at = Instant::now();
        let mut busy_duration = Duration::ZERO;
        let mut timeout = POLL_INTERVAL;
        while !self.progress.wait_for_end(timeout) {
            let step_started_at = Instant::now();
            let has_next_sample =
                self.advance_ranking(&mut ranking, &mut displacing_keys, &seed, max_task_count);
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
        displacing_keys: &mut BTreeSet<ExecutionKey>,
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
        for (key, plan) in ranking.list_due_executions() {
            if self.progress.count_tasks() >= max_task_count || self.progress.has_started(*key) {
                continue;
            }
            // A plan may fail to start for its own sake, so each one displaces at most one task.
            if !self.start_task(*key, plan, seed.plan)
                && !displacing_keys.contains(key)
                && let Some(other_key) =
                    ranking.find_displaced_task(*key, &self.progress.list_running_tasks())
            {
                displacing_keys.insert(*key);
                self.progress.retain_tasks(|it| it != other_key);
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

    /// Returns false if `plan` has not started, mostly because no job slot of its build is idle.
    fn start_task(&self, key: ExecutionKey, plan: &Plan, own_plan: &Plan) -> bool {
        if self.progress.has_ended() {
            return false;
        }
        // An extra plan has the seed that generated it. Any other derives from the judged seed's plan.
        let extra_plan = self.progress.find_generated_plan(plan.seed);
        let seed_plan = extra_plan.as_deref().unwrap_or(own_plan);
        let task = self
            .executor
            .start_speculative_plan(key.build, plan, seed_plan);
        task.map(|task| self.progress.add_task(key, task)).is_some()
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

#[cfg(test)]
mod tests {
    use syncsim_gate::BuildRole;
    use syncsim_generator::generate_plan;

    use super::*;

    #[test]
    fn frequent_executions_start_first_and_displace_rare_ones_of_their_build() {
        let create_execution = |(build, seed)| {
            let plan = generate_plan(&Default::default(), &Default::default(), Seed(seed)).unwrap();
            (ExecutionKey::new(build, &plan), plan)
        };
        let builds = [BuildRole::Current; 3]
            .into_iter()
            .chain([BuildRole::Baseline]);
        let executions = Vec::from_iter(builds.zip(0..).map(create_execution));
        let [rare, common, certain, other_build] = [0, 1, 2, 3].map(|index| executions[index].0);
        let sample_counts = [2, 12, SAMPLE_COUNT, 1];
        let list_due_keys = |it: &Ranking| Vec::from_iter(it.list_due_executions().map(|it| it.0));
        let mut ranking = Ranking::default();
        for index in 0..SAMPLE_COUNT {
            assert_eq!(ranking.find_displaced_task(certain, &[rare]), None);
            let sample = executions
                .iter()
                .zip(sample_counts)
                .filter(|it| index < it.1);
            ranking.add_sample(Vec::from_iter(sample.map(|it| it.0.clone())), 3);
            if index == 3 {
                assert_eq!(list_due_keys(&ranking), [common, certain]);
            }
        }
        assert_eq!(list_due_keys(&ranking), [certain, common, rare]);
        let find_displaced_task = |keys: &[_]| ranking.find_displaced_task(certain, keys);
        assert_eq!(
            find_displaced_task(&[common, rare, other_build]),
            Some(rare)
        );
        assert_eq!(find_displaced_task(&[common, other_build]), None);
    }
}
