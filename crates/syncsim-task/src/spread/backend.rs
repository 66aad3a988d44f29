//! An inline backend whose prefetched candidates also run on other workers.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_executor::Executor;
use syncsim_farm::message::{BuildKey, Environment};
use syncsim_runner::{Attempt, ExecutionLimits};
use syncsim_shrink::Subsearch;

use super::batch::{Candidate, CandidateBatch, MAX_BATCH_LENGTH};
use super::connection::{Connection, SentBatch};
use super::search::LeasedSearch;
use super::seed_plans::SeedPlanKey;
use crate::backend::inline::InlineBackend;
use crate::backend::interface::{
    JobCounts, OutputReceiver, QueueBackend, RoundOutput, SpeculativeRound, StartedSubsearch,
};
use crate::backend::local::Ticket;
use crate::execution::run_task;
use crate::queue::TaskQueue;
use crate::task::{PlanTask, TaskOutput, create_subsearch_tasks};

/// The executions of a full batch take about this long.
const BATCH_DURATION: Duration = Duration::from_millis(40);
/// A batch gets one more candidate for each so many that precede it. The first are needed first.
const BATCH_GROWTH_DIVISOR: usize = 4;
/// What a batch is presumed to take besides its executions: four messages and the seed's plan.
const BATCH_LATENCY: Duration = Duration::from_millis(15);
/// A helper decodes so many steps sooner than it generates the seed's plan.
const MAX_UNBASED_STEP_COUNT: usize = 256;
/// One search cannot derive candidates for more helpers.
const MAX_BATCH_COUNT: usize = 32;
const REOPENING_DELAY: Duration = Duration::from_secs(1);
/// A helper that has had a speculative plan for less time is not ahead by more than the start of a further runner.
const MIN_RACE_AGE: Duration = Duration::from_secs(1);
const RACE_POLL_INTERVAL: Duration = Duration::from_millis(10);

struct SpreadingBackend(Arc<SharedState>);

struct SharedState {
    inline: Arc<InlineBackend>,
    search: LeasedSearch,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The tasks that have started and are not awaited yet, oldest first.
    entries: BTreeMap<u64, Entry>,
    next_entry_id: u64,
    connection: Option<Connection>,
    opened_at: Option<Instant>,
    /// That of the search's seed, and that of the latest other seed.
    bases: [Option<(SeedPlanKey, Plan)>; 2],
    /// The mean CPU time of the latest candidates, or zero before the first.
    candidate_duration: Duration,
}

struct Entry {
    task: Arc<PlanTask>,
    location: Location,
}

enum Location {
    /// It waits for, or runs on, one of this worker's spare cores.
    Local(Ticket),
    Remote(RemoteTask),
    /// The search's thread has taken it from the spare cores. Without an output, it runs when awaited.
    Inline(Option<RoundOutput>),
}

struct RemoteTask {
    batch: Arc<Mutex<SentBatch>>,
    index: usize,
    sent_at: Instant,
    batch_length: u32,
}

/// Dropping it cancels the task, and its batch if that has no other.
struct EntryGuard {
    shared: Arc<SharedState>,
    id: u64,
}

impl Drop for EntryGuard {
    fn drop(&mut self) {
        self.shared.lock_state().entries.remove(&self.id);
    }
}

impl LeasedSearch {
    /// Returns a queue on `inline`, whose build must be of the team of the search's campaign.
    pub fn create_queue(&self, inline: Arc<InlineBackend>) -> TaskQueue {
        let build = inline.build.clone();
        let shared = SharedState {
            inline,
            search: self.clone(),
            state: Mutex::default(),
        };
        TaskQueue::new(build, Arc::new(SpreadingBackend(Arc::new(shared))))
    }
}

impl QueueBackend for SpreadingBackend {
    fn start_round(&self, task: Arc<PlanTask>) -> OutputReceiver {
        let shared = self.0.clone();
        let location = Location::Local(shared.inline.submit_task(task.clone()));
        let mut state = shared.lock_state();
        let id = state.next_entry_id;
        state.next_entry_id += 1;
        state.entries.insert(id, Entry { task, location });
        drop(state);
        let guard = EntryGuard { shared, id };
        Box::new(move |deadline| {
            // The closure must own the whole guard, and not only its fields.
            let guard = guard;
            guard.shared.receive_output(guard.id, deadline)
        })
    }

    fn start_speculative_round(
        &self,
        task: Arc<PlanTask>,
        seed_plan: Option<&Plan>,
    ) -> Option<SpeculativeRound> {
        let shared = self.0.clone();
        if let Some(round) = shared.inline.start_speculative_round(task.clone(), None) {
            return Some(round);
        }
        let batch = shared.send_speculative_plan(task.find_candidate()?, seed_plan?)?;
        let sent_at = Instant::now();
        let batch = Arc::new(Mutex::new(batch));
        // Only the receiver keeps the batch from being canceled.
        let previewed_batch = Arc::downgrade(&batch);
        let preview = move || {
            let batch = previewed_batch.upgrade()?;
            let mut batch = batch.try_lock().ok()?;
            batch.wait_until(Instant::now());
            Some(batch.find_report(0)?.1.result.clone())
        };
        let receiver = move |deadline| shared.race_helper(task, batch, sent_at, deadline);
        Some((Box::new(receiver), Box::new(preview)))
    }

    fn flush_rounds(&self, candidate_duration: Duration) {
        let mut state = self.0.lock_state();
        state.candidate_duration = candidate_duration;
        self.0.send_batches(&mut state);
    }

    fn start_subsearches(
        &self,
        plan: &Plan,
        limits: ExecutionLimits,
        subsearches: &mut dyn Iterator<Item = Subsearch>,
    ) -> Vec<StartedSubsearch> {
        let mut started = self.0.inline.start_subsearches(plan, limits, subsearches);
        let mut state = self.0.lock_state();
        self.0.update_connection(&mut state);
        let job_count = self.0.count_remote_jobs(&state);
        // It is taken only so that `create_batch` may change the state meanwhile.
        let Some(connection) = state.connection.take() else {
            return started;
        };
        let subsearches =
            subsearches.take(job_count.saturating_sub(connection.count_pending_batches()));
        let tasks = create_subsearch_tasks(plan, limits, subsearches, |it| {
            self.0.create_batch(&mut state, it)
        });
        started.extend(tasks.map_while(|(subsearch, task)| {
            Some((
                subsearch,
                connection.send_subsearch(&task, self.0.search.helpers.clone())?,
            ))
        }));
        state.connection = Some(connection);
        started
    }

    fn count_jobs(&self) -> JobCounts {
        let mut state = self.0.lock_state();
        self.0.update_connection(&mut state);
        let local_counts = self.0.inline.count_jobs();
        let mut remote_count = 0;
        for _ in 0..self.0.count_remote_jobs(&state).min(MAX_BATCH_COUNT) {
            remote_count += state.compute_batch_length(remote_count);
        }
        // A search predicts again once half of its candidates are used. The helpers must not run dry before.
        let total_count = local_counts.total_count + 2 * remote_count;
        JobCounts {
            total_count,
            idle_count: total_count
                .saturating_sub(state.entries.len())
                .max(local_counts.idle_count),
        }
    }

    fn lend_executor(&self) -> Option<MutexGuard<'_, Executor>> {
        self.0.inline.lend_executor()
    }
}

impl State {
    /// Returns the length of a batch that follows `earlier_count` candidates.
    fn compute_batch_length(&self, earlier_count: usize) -> usize {
        let full_length = BATCH_DURATION
            .as_micros()
            .checked_div(self.candidate_duration.as_micros());
        (1 + earlier_count / BATCH_GROWTH_DIVISOR)
            .min(full_length.unwrap_or(1) as usize)
            .clamp(1, MAX_BATCH_LENGTH)
    }

    /// Takes up to `count` of the oldest candidates that wait for a spare core. The first
    /// `skipped_count` tasks of the spare cores stay theirs.
    fn withdraw_candidates(
        &mut self,
        skipped_count: usize,
        count: usize,
    ) -> Vec<(u64, Arc<PlanTask>)> {
        let local_entries = self.entries.iter_mut();
        local_entries
            .filter(|(_, entry)| matches!(entry.location, Location::Local(_)))
            .skip(skipped_count)
            .filter(|(_, entry)| {
                entry.task.find_candidate().is_some()
                    && matches!(&entry.location, Location::Local(ticket) if ticket.withdraw_task())
            })
            .take(count)
            .map(|(&id, entry)| {
                entry.location = Location::Inline(None);
                (id, entry.task.clone())
            })
            .collect()
    }

    /// It has no effect on a task that was canceled.
    fn set_location(&mut self, id: u64, location: Location) {
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.location = location;
        }
    }
}

impl SharedState {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(|error| error.into_inner())
    }

    fn count_spare_cores(&self) -> usize {
        self.inline.count_jobs().total_count - 1
    }

    /// The leader's count includes this worker's own idle slots.
    fn count_remote_jobs(&self, state: &State) -> usize {
        let job_count = state.connection.as_ref().map_or(0, Connection::count_jobs);
        job_count.saturating_sub(self.count_spare_cores())
    }

    fn update_connection(&self, state: &mut State) {
        state
            .connection
            .take_if(|connection| connection.has_failed());
        let is_due = state
            .opened_at
            .is_none_or(|time| time.elapsed() >= REOPENING_DELAY);
        if state.connection.is_some() || !is_due || !self.search.may_open_queue() {
            return;
        }
        let build = BuildKey {
            digest: self.inline.build.get_digest(),
            environment: Environment {
                platform: self.inline.build.get_platform().into(),
                containment_level: self.inline.level,
            },
        };
        state.connection = Some(Connection::open(&self.search, build));
        state.opened_at = Some(Instant::now());
    }

    /// Sends the oldest waiting candidates, until the search's share of the idle workers has a batch each.
    fn send_batches(&self, state: &mut State) {
        self.update_connection(state);
        let Some(connection) = state.connection.as_ref() else {
            return;
        };
        let pending_count = connection.count_pending_batches();
        for _ in pending_count..self.count_remote_jobs(state).min(MAX_BATCH_COUNT) {
            let is_remote = |entry: &&Entry| matches!(entry.location, Location::Remote(_));
            let length =
                state.compute_batch_length(state.entries.values().filter(is_remote).count());
            let tasks = state.withdraw_candidates(self.count_spare_cores(), length);
            if tasks.is_empty() {
                return;
            }
            let candidates = Vec::from_iter(tasks.iter().filter_map(|it| it.1.find_candidate()));
            debug_assert_eq!(candidates.len(), tasks.len());
            let batch = self.create_batch(state, &candidates);
            let Some(batch) = state
                .connection
                .as_ref()
                .and_then(|it| it.send_batch(batch))
            else {
                continue;
            };
            let batch = Arc::new(Mutex::new(batch));
            for (index, (id, _)) in tasks.iter().enumerate() {
                let task = RemoteTask {
                    batch: batch.clone(),
                    index,
                    sent_at: Instant::now(),
                    batch_length: tasks.len() as u32,
                };
                state.set_location(*id, Location::Remote(task));
            }
        }
    }

    fn create_batch(&self, state: &mut State, candidates: &[Candidate<'_>]) -> CandidateBatch {
        let step_counts = candidates.iter().map(|it| it.plan.steps.len());
        if step_counts.max() <= Some(MAX_UNBASED_STEP_COUNT) {
            return CandidateBatch::new(None, candidates);
        }
        // The gate also shrinks the plans of other seeds, and a sample may have a seed of its own.
        let mut batch = None;
        for seed in [self.search.seed, candidates[0].plan.seed] {
            if !batch.as_ref().is_some_and(CandidateBatch::is_compact) {
                let base = self.find_base(state, seed).map(|(key, plan)| (key, plan));
                batch = Some(CandidateBatch::new(base, candidates));
            }
        }
        batch.expect("the loop sets it")
    }

    /// The base is this build's plan, which for a baseline may differ from the campaign's.
    fn find_base<'s>(&self, state: &'s mut State, seed: Seed) -> Option<&'s (SeedPlanKey, Plan)> {
        let base = &mut state.bases[usize::from(seed != self.search.seed)];
        if base.as_ref().is_none_or(|(key, _)| key.seed != seed) {
            let mut executor = self.inline.lend_executor()?;
            *base = SeedPlanKey::generate_plan(&mut executor, &self.search.scenario, seed).ok();
        }
        base.as_ref()
    }

    fn receive_output(&self, id: u64, deadline: Option<Instant>) -> RoundOutput {
        let mut state = self.lock_state();
        let Entry { task, location } = state.entries.remove(&id).expect("its guard lives");
        self.send_batches(&mut state);
        let candidate_duration = state.candidate_duration;
        drop(state);
        let output = match location {
            Location::Local(ticket) => return self.inline.create_receiver(ticket, task)(deadline),
            Location::Remote(remote) => self.wait_for_helper(&remote, candidate_duration, deadline),
            Location::Inline(output) => output,
        };
        output.unwrap_or_else(|| self.run_locally(task, deadline))
    }

    fn run_locally(&self, task: Arc<PlanTask>, deadline: Option<Instant>) -> RoundOutput {
        match self.inline.lend_executor().filter(|_| deadline.is_none()) {
            Some(mut executor) => run_task(&mut executor, &task).into(),
            None => self.inline.start_round(task)(deadline),
        }
    }

    /// Returns `None` if the search's share of the idle workers is in use, or `candidate` is too large for the leader.
    fn send_speculative_plan(
        &self,
        candidate: Candidate<'_>,
        seed_plan: &Plan,
    ) -> Option<SentBatch> {
        let mut state = self.lock_state();
        self.update_connection(&mut state);
        let connection = state.connection.as_ref()?;
        if connection.count_pending_batches() >= self.count_remote_jobs(&state) {
            return None;
        }
        let key = (candidate.plan.steps.len() > MAX_UNBASED_STEP_COUNT)
            .then(|| SeedPlanKey::new(&self.search.scenario, seed_plan.seed, seed_plan));
        let base = key.as_ref().map(|key| (key, seed_plan));
        connection.send_batch(CandidateBatch::new(base, &[candidate]))
    }

    /// Nothing bounds the duration of a whole plan, so no timeout tells a lost or slow helper from a working one. This
    /// core therefore executes `task` too, and the first output counts.
    fn race_helper(
        &self,
        task: Arc<PlanTask>,
        shared_batch: Arc<Mutex<SentBatch>>,
        sent_at: Instant,
        deadline: Option<Instant>,
    ) -> RoundOutput {
        let mut batch = shared_batch.lock().expect("no holder panics");
        if batch.wait_until(Instant::now()) || sent_at.elapsed() < MIN_RACE_AGE {
            let output = self.accept_report(&batch, 0);
            drop(batch);
            drop(shared_batch);
            return output.unwrap_or_else(|| self.run_locally(task, deadline));
        }
        self.inline.race_task(task, deadline, || {
            let has_ended = batch.wait_until(Instant::now() + RACE_POLL_INTERVAL);
            let output = self.accept_report(&batch, 0);
            if has_ended && output.is_none() {
                std::thread::sleep(RACE_POLL_INTERVAL);
            }
            output
        })
    }

    /// Returns the output of candidate `index` of `batch` if it has one, and records its machine as a helper.
    fn accept_report(&self, batch: &SentBatch, index: usize) -> Option<RoundOutput> {
        let (machine, report) = batch.find_report(index)?;
        let attempt = Attempt::Completed(Box::new(report.clone()));
        let is_recorded = self.search.helpers.add_machine(machine);
        is_recorded.then(|| Ok(TaskOutput::Candidate(attempt, None)).into())
    }

    /// Waits at most as long as one candidate takes, so a lost or slow helper at most doubles its time.
    fn wait_for_helper(
        &self,
        remote: &RemoteTask,
        candidate_duration: Duration,
        deadline: Option<Instant>,
    ) -> Option<RoundOutput> {
        let now = Instant::now();
        let batch_duration = BATCH_LATENCY + candidate_duration * remote.batch_length;
        let is_due_soon = remote.sent_at + batch_duration <= now + candidate_duration;
        let mut end = now;
        if is_due_soon {
            end = (now + candidate_duration).min(remote.sent_at + 2 * batch_duration);
        }
        end = deadline.map_or(end, |deadline| deadline.min(end));
        let mut batch = remote.batch.lock().expect("no holder panics");
        // This core would be idle meanwhile, so it takes a candidate that has found no helper.
        let is_imminent = remote.sent_at + batch_duration <= now + candidate_duration / 2;
        if !batch.wait_until(now) && !is_imminent && deadline.is_none() {
            self.run_waiting_candidate();
        }
        batch.wait_until(end);
        self.accept_report(&batch, remote.index)
    }

    fn run_waiting_candidate(&self) {
        let Some(mut executor) = self.inline.lend_executor() else {
            return;
        };
        let tasks = self
            .lock_state()
            .withdraw_candidates(self.count_spare_cores(), 1);
        for (id, task) in tasks {
            let output = run_task(&mut executor, &task).into();
            self.lock_state()
                .set_location(id, Location::Inline(Some(output)));
        }
    }
}
