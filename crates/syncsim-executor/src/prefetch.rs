//! Executes the shrinker's predicted candidates on further runners.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use syncsim_core::plan::Plan;
use syncsim_runner::protocol::TaskSettings;
use syncsim_runner::{Attempt, ContainmentLevel};
use syncsim_shrink::hash_plan;

use crate::recording::execute_plan;
use crate::{AbortHandle, Build, Executor};

/// An execution that is no longer predicted is aborted only after this time, because its runner must then start again.
const MIN_ABORT_AGE: Duration = Duration::from_secs(5);
const ABORT_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Queue {
    /// By the hash of the plan, as all of these. The first is the most urgent.
    pending: VecDeque<(u128, Plan)>,
    running: BTreeMap<u128, (Instant, AbortHandle)>,
    finished: BTreeMap<u128, Attempt>,
    cpu_micros: u64,
    is_closed: bool,
}

struct Shared {
    build: Build,
    containment_level: ContainmentLevel,
    settings: TaskSettings,
    queue: Mutex<Queue>,
    queue_changed: Condvar,
}

/// Dropping it ends its executions and its runners.
pub(crate) struct Prefetcher {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

impl Prefetcher {
    pub fn new(executor: &Executor, settings: TaskSettings) -> Self {
        let shared = Shared {
            build: executor.build.clone(),
            containment_level: executor.get_description().containment_level,
            settings,
            queue: Mutex::default(),
            queue_changed: Condvar::new(),
        };
        Self {
            shared: Arc::new(shared),
            threads: Vec::new(),
        }
    }

    /// Starts `plans`, with a runner for each, and gives up all others but that with `needed_hash`.
    pub fn replace_plans(&mut self, needed_hash: u128, plans: Vec<Plan>) {
        let mut queue = self.shared.lock_queue();
        while self.threads.len() < plans.len() {
            let shared = self.shared.clone();
            let Ok(thread) = std::thread::Builder::new().spawn(move || shared.execute_plans())
            else {
                break;
            };
            self.threads.push(thread);
        }
        let mut pending =
            VecDeque::from_iter(plans.into_iter().map(|plan| (hash_plan(&plan), plan)));
        let hashes =
            BTreeSet::from_iter(pending.iter().map(|(hash, _)| *hash).chain([needed_hash]));
        queue.running.retain(|hash, (start_time, abort_handle)| {
            let is_kept = hashes.contains(hash) || start_time.elapsed() < MIN_ABORT_AGE;
            if !is_kept {
                abort_handle.abort();
            }
            is_kept
        });
        pending.retain(|(hash, _)| {
            !queue.running.contains_key(hash) && !queue.finished.contains_key(hash)
        });
        queue.pending = pending;
        self.shared.queue_changed.notify_all();
    }

    pub fn has_attempt(&self, plan_hash: u128) -> bool {
        self.shared.lock_queue().finished.contains_key(&plan_hash)
    }

    /// Waits for the plan with `plan_hash` if it is running. Returns `None` if the caller must execute it,
    /// or if `abort_handle` is aborted meanwhile.
    pub fn take_attempt(&self, plan_hash: u128, abort_handle: &AbortHandle) -> Option<Attempt> {
        let mut queue = self.shared.lock_queue();
        queue.pending.retain(|(hash, _)| *hash != plan_hash);
        while queue.running.contains_key(&plan_hash) {
            abort_handle.check_not_aborted().ok()?;
            (queue, _) = (self
                .shared
                .queue_changed
                .wait_timeout(queue, ABORT_POLL_INTERVAL))
            .expect("no holder panics");
        }
        queue.finished.remove(&plan_hash)
    }

    pub fn get_cpu_micros(&self) -> u64 {
        self.shared.lock_queue().cpu_micros
    }
}

impl Drop for Prefetcher {
    fn drop(&mut self) {
        let mut queue = self.shared.lock_queue();
        queue.is_closed = true;
        queue
            .running
            .values()
            .for_each(|(_, abort_handle)| abort_handle.abort());
        drop(queue);
        self.shared.queue_changed.notify_all();
        for thread in self.threads.drain(..) {
            // A panic has been printed, and has cost only a prediction.
            let _ = thread.join();
        }
    }
}

impl Shared {
    fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no holder panics")
    }

    /// Runs until the queue is closed or a runner does not start.
    fn execute_plans(&self) {
        #[cfg(target_os = "linux")]
        crate::monitor::unpin_thread();
        while !self.lock_queue().is_closed
            && let Ok(mut executor) = Executor::start(&self.build, Some(self.containment_level))
        {
            while self.execute_next_plan(&mut executor) {}
        }
    }

    /// Returns false if `executor` is of no further use.
    fn execute_next_plan(&self, executor: &mut Executor) -> bool {
        let is_idle = |queue: &mut Queue| queue.pending.is_empty() && !queue.is_closed;
        let mut queue =
            (self.queue_changed.wait_while(self.lock_queue(), is_idle)).expect("no holder panics");
        let Some((hash, plan)) = queue.pending.pop_front().filter(|_| !queue.is_closed) else {
            return false;
        };
        let abort_handle = executor.get_abort_handle();
        queue
            .running
            .insert(hash, (Instant::now(), abort_handle.clone()));
        drop(queue);
        let previous_cpu_micros = executor.get_total_cpu_micros();
        let attempt = execute_plan(&mut executor.session, &plan, self.settings, None);
        let mut queue = self.lock_queue();
        queue.cpu_micros += executor.get_total_cpu_micros() - previous_cpu_micros;
        if abort_handle.check_not_aborted().is_err() {
            return false;
        }
        queue.running.remove(&hash);
        // The caller repeats an execution that its host ended, perhaps for the memory of the others.
        if let Ok(attempt) = attempt
            && !matches!(&attempt, Attempt::Failed(failed) if !failed.cause.is_timeout())
        {
            queue.finished.insert(hash, attempt);
        }
        self.queue_changed.notify_all();
        true
    }
}
