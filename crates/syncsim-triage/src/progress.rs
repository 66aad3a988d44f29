//! What a running judgement shares with its look-ahead thread: its results so far, and the plans that have started early.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_core::result::ExecutionResult;
use syncsim_gate::{BuildRole, ExecutionKey, JudgementProgress};
use syncsim_runner::checkout_paths::CheckoutPaths;
use syncsim_runner::failure::ShrunkFailure;
use syncsim_task::{PendingTask, ResultPreview};

/// About 60 MiB. It bounds the generated plans, and apart from those the predicted ones.
pub(crate) const MAX_HELD_STEP_COUNT: usize = 400_000;

pub(crate) struct SharedProgress {
    /// A result of a plan with more steps changes the predictions.
    shrunk_step_count: usize,
    state: Mutex<State>,
    has_ended: Condvar,
}

#[derive(Default)]
struct State {
    progress: JudgementProgress,
    /// Rises whenever the predictions are outdated.
    version: u64,
    /// The execution that the judgement is waiting for.
    awaited_key: Option<ExecutionKey>,
    is_shrinking: bool,
    tasks: BTreeMap<ExecutionKey, (PendingTask, ResultPreview)>,
    generated_plans: BTreeMap<Seed, Arc<Plan>>,
    has_ended: bool,
}

impl State {
    fn has_started(&self, key: ExecutionKey) -> bool {
        self.awaited_key == Some(key)
            || self.tasks.contains_key(&key)
            || self.progress.results.contains_key(&key)
    }
}

/// The judgement's side.
impl SharedProgress {
    pub fn new(shrunk_step_count: usize) -> Self {
        Self {
            shrunk_step_count,
            state: Mutex::default(),
            has_ended: Condvar::new(),
        }
    }

    /// Returns the task of `plan` if it has started early. The next call must be [`Self::end_execution`].
    pub fn start_execution(&self, build: BuildRole, plan: &Plan) -> Option<PendingTask> {
        let mut state = self.lock_state();
        if state.is_shrinking {
            return None;
        }
        let key = ExecutionKey::new(build, plan);
        state.awaited_key = Some(key);
        state.tasks.remove(&key).map(|(task, _)| task)
    }

    pub fn end_execution(&self, plan: &Plan, result: &Option<ExecutionResult>) {
        let mut state = self.lock_state();
        if let Some(key) = state.awaited_key.take() {
            state.progress.results.insert(key, result.clone());
            let is_new = state.progress.early_results.remove(&key).is_none();
            state.version += u64::from(is_new && plan.steps.len() > self.shrunk_step_count);
        }
    }

    pub fn start_shrink(&self) {
        self.lock_state().is_shrinking = true;
    }

    pub fn end_shrink(&self, failure: &ShrunkFailure) {
        let mut state = self.lock_state();
        state.is_shrinking = false;
        state.progress.shrunk_failures.push(failure.clone());
        state.version += 1;
    }

    pub fn add_generated_plan(&self, seed: Seed, plan: Arc<Plan>) {
        let mut state = self.lock_state();
        let plans = state.generated_plans.values().chain([&plan]);
        if plans.map(|it| it.steps.len()).sum::<usize>() <= MAX_HELD_STEP_COUNT {
            // A prediction may have ended for lack of it.
            let is_new = state.generated_plans.insert(seed, plan).is_none();
            state.version += u64::from(is_new);
        }
    }

    pub fn end_judgement(&self) {
        self.lock_state().has_ended = true;
        self.has_ended.notify_all();
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(|error| error.into_inner())
    }
}

/// The look-ahead's side.
impl SharedProgress {
    /// Returns true if the judgement has ended within `timeout`.
    pub fn wait_for_end(&self, timeout: Duration) -> bool {
        let is_running = |state: &mut State| !state.has_ended;
        let result = self
            .has_ended
            .wait_timeout_while(self.lock_state(), timeout, is_running);
        result.map_or(true, |(state, _)| state.has_ended)
    }

    pub fn has_ended(&self) -> bool {
        self.lock_state().has_ended
    }

    /// Adds the results of the tasks that have ended, and returns the version with those.
    pub fn collect_early_results(&self, checkout_paths: &CheckoutPaths) -> u64 {
        let state = &mut *self.lock_state();
        for (&key, (_, preview)) in &state.tasks {
            if let Entry::Vacant(entry) = state.progress.early_results.entry(key)
                && let Some(mut result) = preview()
            {
                checkout_paths.rewrite_outcome(&mut result.outcome);
                entry.insert(result);
                state.version += 1;
            }
        }
        state.version
    }

    pub fn copy_progress(&self) -> JudgementProgress {
        self.lock_state().progress.clone()
    }

    pub fn find_generated_plan(&self, seed: Seed) -> Option<Arc<Plan>> {
        self.lock_state().generated_plans.get(&seed).cloned()
    }

    pub fn has_started(&self, key: ExecutionKey) -> bool {
        self.lock_state().has_started(key)
    }

    pub fn count_tasks(&self) -> usize {
        self.lock_state().tasks.len()
    }

    /// Returns the tasks without an early result.
    pub fn list_running_tasks(&self) -> Vec<ExecutionKey> {
        let state = self.lock_state();
        let keys = state.tasks.keys().copied();
        Vec::from_iter(keys.filter(|key| !state.progress.early_results.contains_key(key)))
    }

    /// Cancels `task` if the judgement has reached its execution meanwhile.
    pub fn add_task(&self, key: ExecutionKey, task: (PendingTask, ResultPreview)) {
        let mut state = self.lock_state();
        if !state.has_started(key) {
            state.tasks.insert(key, task);
        }
    }

    /// Cancels the other tasks.
    pub fn retain_tasks(&self, is_needed: impl Fn(ExecutionKey) -> bool) {
        self.lock_state().tasks.retain(|&key, _| is_needed(key));
    }
}
