//! The inputs and outputs of task queues, in the leader's memory.
//!
//! The scheduler knows a queue as a campaign whose seeds are task indexes. So tasks get the fair
//! shares, the confinement, the build distribution and the reruns of any execution.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, ExecutionId, MachineId, SeedRange};
use syncsim_farm::identity::TeamName;
use syncsim_farm::limits::{
    MAX_ATTEMPT_COUNT, MAX_PAYLOAD_BYTES, MAX_SPECULATIVE_JOB_COUNT, MAX_SPECULATIVE_PAYLOAD_BYTES,
};
use syncsim_farm::message::{ExchangeResponse, FarmError, Payload, Task, TaskIndex, TaskResponse};
use syncsim_farm::record::{AttemptRecord, RecordBatch};
use syncsim_runner::BuildDigest;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::speculation_budget::SpeculationBudget;
use crate::scheduler::{
    AttemptCounts, CampaignDefinition, SchedulerEvent, SchedulerHandle, SeedProgress,
};

/// A queue whose client has been silent for this long is removed.
pub(super) const CLIENT_TIMEOUT: Duration = Duration::from_secs(20);
/// A status visits every holder of the build, and a busy queue has hundreds of replies a second.
const STATUS_INTERVAL: Duration = Duration::from_millis(50);
const MAX_TEAM_QUEUE_COUNT: usize = 64;
/// Beyond it, a team's new tasks wait on its clients. Beyond twice as much, outputs are dropped.
const MAX_TEAM_BYTES: usize = 256 << 20;
/// What a task costs besides its payload, here and in the scheduler.
const TASK_BYTES: usize = 1 << 10;
/// The same for a speculative queue, whose owner may have been preempted.
const SPECULATIVE_CLIENT_TIMEOUT: Duration = Duration::from_secs(5);
/// In the whole farm. More searches would each get too few job slots to gain from them.
const MAX_OPEN_SPECULATIVE_QUEUE_COUNT: usize = 256;
/// Like `MAX_TEAM_BYTES`, for one speculative queue.
const MAX_SPECULATIVE_QUEUE_BYTES: usize = 2 << 20;

type TaskOutput = Result<(Payload, MachineId), String>;

struct PendingTask {
    input: Payload,
    attempts: AttemptCounts,
    attempt_ids: Vec<ExecutionId>,
}

pub(super) struct Queue {
    build: (TeamName, BuildDigest),
    pub generation: u64,
    pub has_output: Arc<Notify>,
    pending_tasks: BTreeMap<TaskIndex, PendingTask>,
    outputs: BTreeMap<TaskIndex, TaskOutput>,
    size_bytes: usize,
    last_contact_at: Instant,
    status_sent_at: Option<Instant>,
}

pub(crate) struct TaskQueues {
    scheduler: SchedulerHandle,
    queues: BTreeMap<CampaignId, Queue>,
    /// The speculative queues that their owners have not closed.
    open_searches: BTreeSet<CampaignId>,
    speculation_budget: SpeculationBudget,
}

impl TaskQueues {
    pub fn new(scheduler: SchedulerHandle) -> Self {
        Self {
            scheduler,
            queues: BTreeMap::new(),
            open_searches: BTreeSet::new(),
            speculation_budget: SpeculationBudget::new(Instant::now()),
        }
    }

    pub(super) fn get_queue(&self, id: CampaignId) -> Option<&Queue> {
        self.queues.get(&id)
    }

    pub(super) fn get_team(&self, id: CampaignId) -> Option<TeamName> {
        self.queues.get(&id).map(|queue| queue.build.0.clone())
    }

    /// Returns the ID of each queue, with its team and build.
    pub(super) fn list_builds(
        &self,
    ) -> impl Iterator<Item = (CampaignId, &(TeamName, BuildDigest))> {
        self.queues.iter().map(|(&id, queue)| (id, &queue.build))
    }

    /// Returns false if the queue exists.
    pub(super) fn add_queue(
        &mut self,
        id: CampaignId,
        definition: CampaignDefinition,
        generation: u64,
    ) -> Result<bool, FarmError> {
        let team = definition.team.clone();
        if self.queues.contains_key(&id) {
            return Ok(false);
        }
        if id.is_speculative_queue() {
            if self.open_searches.len() >= MAX_OPEN_SPECULATIVE_QUEUE_COUNT {
                return Err(FarmError::Busy(format!(
                    "the farm has {MAX_OPEN_SPECULATIVE_QUEUE_COUNT} speculative queues"
                )));
            }
            self.open_searches.insert(id);
        } else if self.list_team_queues(&team).count() >= MAX_TEAM_QUEUE_COUNT {
            return Err(FarmError::Busy(format!(
                "team {team} has {MAX_TEAM_QUEUE_COUNT} task queues"
            )));
        }
        let queue = Queue {
            build: (team, definition.spec.build),
            generation,
            has_output: Arc::default(),
            pending_tasks: BTreeMap::new(),
            outputs: BTreeMap::new(),
            size_bytes: 0,
            last_contact_at: Instant::now(),
            status_sent_at: None,
        };
        self.queues.insert(id, queue);
        self.scheduler.apply_events([SchedulerEvent::CampaignAdded {
            campaign: id,
            definition: Box::new(definition),
        }]);
        Ok(true)
    }

    /// Returns whether the queue's next reply gets a status, and counts it as sent.
    pub(super) fn take_status_turn(&mut self, id: CampaignId) -> bool {
        let is_due = |queue: &&mut Queue| {
            (queue.status_sent_at).is_none_or(|time| time.elapsed() >= STATUS_INTERVAL)
        };
        let queue = self.queues.get_mut(&id).filter(is_due);
        queue
            .map(|queue| queue.status_sent_at = Some(Instant::now()))
            .is_some()
    }

    /// Returns one speculative queue's share of `job_count` slots. It falls as the budget runs out,
    /// so that few tasks have to be refused.
    pub(super) fn share_speculative_jobs(&mut self, job_count: u64) -> u64 {
        let share = job_count.div_ceil(self.open_searches.len().max(1) as u64);
        let fraction = self
            .speculation_budget
            .get_remaining_fraction(Instant::now());
        (share.min(MAX_SPECULATIVE_JOB_COUNT as u64) as f64 * fraction).ceil() as u64
    }

    /// Cancels the queue's tasks. It stays until its timeout, so that its young leases may end
    /// without an abort of their runners.
    pub(super) fn close_speculative_queue(&mut self, id: CampaignId) {
        self.open_searches.remove(&id);
        if let Some(queue) = self.queues.get_mut(&id) {
            let indexes = queue.pending_tasks.keys().chain(queue.outputs.keys());
            let events = Vec::from_iter(indexes.copied())
                .into_iter()
                .filter_map(|index| queue.remove_task(id, index));
            self.scheduler.apply_events(events);
        }
    }

    pub(super) fn remove_queue(&mut self, campaign: CampaignId) {
        self.open_searches.remove(&campaign);
        if self.queues.remove(&campaign).is_some() {
            (self.scheduler).apply_events([SchedulerEvent::CampaignRemoved { campaign }]);
        }
    }

    pub(super) fn remove_abandoned_queues(&mut self) {
        let queues = self.queues.iter().filter(|(id, queue)| {
            let timeout = if id.is_speculative_queue() {
                SPECULATIVE_CLIENT_TIMEOUT
            } else {
                CLIENT_TIMEOUT
            };
            queue.last_contact_at.elapsed() >= timeout
        });
        for id in Vec::from_iter(queues.map(|(&id, _)| id)) {
            self.remove_queue(id);
        }
    }

    /// Releases tasks, and then adds all of `new_tasks` or none.
    pub(super) fn change_tasks(
        &mut self,
        id: CampaignId,
        released_tasks: &[TaskIndex],
        new_tasks: Vec<(TaskIndex, Payload)>,
    ) -> Result<(), FarmError> {
        let Some(queue) = self.queues.get_mut(&id) else {
            return Ok(());
        };
        queue.last_contact_at = Instant::now();
        let events = (released_tasks.iter()).filter_map(|&index| queue.remove_task(id, index));
        self.scheduler.apply_events(Vec::from_iter(events));
        if new_tasks.is_empty() {
            return Ok(());
        }
        let team = queue.build.0.clone();
        if id.is_speculative_queue() {
            let budget = &mut self.speculation_budget;
            // Its owner executes each task that gets no output, so a refusal needs no error.
            if queue.size_bytes >= MAX_SPECULATIVE_QUEUE_BYTES {
                return Ok(());
            }
            // A task that ends at once may be submitted again, and leaves its share of the slots to others.
            if budget.get_remaining_fraction(Instant::now()) == 0.0 {
                for (index, _) in new_tasks {
                    queue.refuse_task(index);
                }
                return Ok(());
            }
            for (_, input) in &new_tasks {
                budget.record_input(input.count_bytes());
            }
        } else if self.count_team_bytes(&team) >= MAX_TEAM_BYTES {
            return Err(FarmError::Busy(format!(
                "the task queues of team {team} hold more than {MAX_TEAM_BYTES} bytes"
            )));
        }
        let queue = self.queues.get_mut(&id).expect("it was just changed");
        let events =
            (new_tasks.into_iter()).filter_map(|(index, input)| queue.add_task(id, index, input));
        self.scheduler.apply_events(Vec::from_iter(events));
        Ok(())
    }

    /// Removes the batches of queues from `batches`, and applies them.
    pub(super) fn take_batches(&mut self, batches: &mut Vec<RecordBatch>) {
        for batch in batches.extract_if(.., |batch| batch.campaign.is_queue()) {
            let id = batch.campaign;
            let has_memory = |queue: &Queue| {
                if id.is_speculative_queue() {
                    queue.size_bytes < 2 * MAX_SPECULATIVE_QUEUE_BYTES
                } else {
                    self.count_team_bytes(&queue.build.0) < 2 * MAX_TEAM_BYTES
                }
            };
            if !self.queues.get(&id).is_some_and(has_memory) {
                continue;
            }
            let queue = self.queues.get_mut(&id).expect("it was just found");
            let mut events = Vec::new();
            for (index, output) in batch.outputs {
                let size_bytes = output.count_bytes();
                let output = if !id.is_speculative_queue() {
                    (size_bytes <= MAX_PAYLOAD_BYTES).then_some(Ok((output, batch.machine)))
                } else if size_bytes <= MAX_SPECULATIVE_PAYLOAD_BYTES {
                    self.speculation_budget.record_output(size_bytes);
                    Some(Ok((output, batch.machine)))
                } else {
                    Some(Err(format!(
                        "the output has {size_bytes} bytes; the limit is {MAX_SPECULATIVE_PAYLOAD_BYTES}"
                    )))
                };
                events.extend(output.and_then(|output| queue.finish_task(id, index, output)));
            }
            for attempt in batch.attempts {
                events.extend(queue.add_attempt(id, attempt));
            }
            self.scheduler.apply_events(events);
        }
        batches.iter_mut().for_each(|batch| batch.outputs.clear());
    }

    /// Drops each lease whose task has ended or whose input does not fit. The worker's next request releases it.
    pub(super) fn attach_inputs(&self, response: &mut ExchangeResponse) {
        let mut leases = std::mem::take(&mut response.leases);
        leases.retain(|lease| {
            if lease.task != Task::Batch {
                return true;
            }
            let queue = self.queues.get(&lease.campaign);
            let index = lease.seeds.first.0 as TaskIndex;
            let task = queue.and_then(|queue| queue.pending_tasks.get(&index));
            task.is_some_and(|task| response.add_task_input(lease.id, &task.input))
        });
        response.leases = leases;
    }

    /// Speculative queues have limits of their own, so that they never make a client wait.
    fn list_team_queues(&self, team: &TeamName) -> impl Iterator<Item = &Queue> {
        self.queues
            .range(..CampaignId::FIRST_SPECULATIVE_QUEUE)
            .map(|(_, queue)| queue)
            .filter(|queue| queue.build.0 == *team)
    }

    fn count_team_bytes(&self, team: &TeamName) -> usize {
        let queues = self.list_team_queues(team);
        queues.map(|queue| queue.size_bytes).sum()
    }
}

impl Queue {
    /// If `has_outputs`, the response has as many as fit into one reply.
    pub fn create_response(&self, has_outputs: bool) -> TaskResponse {
        let mut response = TaskResponse {
            generation: self.generation,
            ..TaskResponse::default()
        };
        let mut reply_bytes = 0;
        for (&index, output) in &self.outputs {
            if !has_outputs || reply_bytes >= MAX_PAYLOAD_BYTES {
                break;
            }
            reply_bytes += count_output_bytes(output);
            let output = output.clone().map(|(payload, machine)| {
                response.output_machines.push((index, machine));
                payload
            });
            response.outputs.push((index, output));
        }
        response
    }

    fn add_task(
        &mut self,
        id: CampaignId,
        index: TaskIndex,
        input: Payload,
    ) -> Option<SchedulerEvent> {
        if self.pending_tasks.contains_key(&index) || self.outputs.contains_key(&index) {
            return None;
        }
        self.size_bytes += TASK_BYTES + input.count_bytes();
        let task = PendingTask {
            input,
            attempts: AttemptCounts::default(),
            attempt_ids: Vec::new(),
        };
        self.pending_tasks.insert(index, task);
        Some(create_pending_event(id, index, AttemptCounts::default()))
    }

    /// Returns an event if the task was pending.
    fn remove_task(&mut self, campaign: CampaignId, index: TaskIndex) -> Option<SchedulerEvent> {
        if let Some(output) = self.outputs.remove(&index) {
            self.size_bytes -= count_output_bytes(&output);
        }
        self.size_bytes -= TASK_BYTES + self.pending_tasks.remove(&index)?.input.count_bytes();
        let seeds = SeedRange::from_seed(Seed(index.into()));
        Some(SchedulerEvent::SeedsDecided { campaign, seeds })
    }

    fn refuse_task(&mut self, index: TaskIndex) {
        if !self.pending_tasks.contains_key(&index) && !self.outputs.contains_key(&index) {
            self.add_output(
                index,
                Err("the budget of speculative tasks is exhausted".to_owned()),
            );
        }
    }

    fn add_output(&mut self, index: TaskIndex, output: TaskOutput) {
        self.size_bytes += count_output_bytes(&output);
        self.outputs.insert(index, output);
        self.has_output.notify_waiters();
    }

    /// The first output of a task is kept.
    fn finish_task(
        &mut self,
        id: CampaignId,
        index: TaskIndex,
        output: TaskOutput,
    ) -> Option<SchedulerEvent> {
        self.pending_tasks.get(&index)?;
        let event = self.remove_task(id, index);
        self.add_output(index, output);
        event
    }

    fn add_attempt(&mut self, id: CampaignId, attempt: AttemptRecord) -> Option<SchedulerEvent> {
        let index = TaskIndex::try_from(attempt.seed.0).ok()?;
        let task = self.pending_tasks.get_mut(&index)?;
        // An earlier leader may have granted the lease after attempts that this one has not seen.
        // Counting it would use up the ID of a later attempt, which then could never count.
        let is_premature = attempt
            .get_earlier_attempt_count()
            .is_some_and(|count| usize::from(count) > task.attempt_ids.len());
        if is_premature || task.attempt_ids.contains(&attempt.execution_id) {
            return None;
        }
        task.attempt_ids.push(attempt.execution_id);
        task.attempts.add_attempt(attempt.cause);
        match task.attempt_ids.len() {
            MAX_ATTEMPT_COUNT.. => self.finish_task(id, index, Err(attempt.message)),
            _ => Some(create_pending_event(id, index, task.attempts)),
        }
    }
}

fn count_output_bytes(output: &TaskOutput) -> usize {
    let output = output.as_ref();
    TASK_BYTES + output.map_or_else(String::len, |(payload, _)| payload.count_bytes())
}

fn create_pending_event(
    campaign: CampaignId,
    index: TaskIndex,
    attempts: AttemptCounts,
) -> SchedulerEvent {
    SchedulerEvent::SeedProgressed {
        campaign,
        seed: Seed(index.into()),
        progress: SeedProgress {
            missing_result_count: 1,
            needs_separate_contexts: false,
            result_machine: None,
            has_coverage: false,
            attempts,
        },
    }
}
