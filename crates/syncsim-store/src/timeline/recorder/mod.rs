//! Turns the workers' requests into each campaign's chunks of events.
//!
//! Its memory is one entry for each connected worker and for each campaign that has not ended, and a
//! bounded buffer. A request costs time in proportion to its own leases and tasks.

mod campaigns;
mod worker;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use syncsim_farm::id::{CampaignId, WorkerId};
use syncsim_farm::identity::TeamName;
use syncsim_farm::limits::{MAX_JOB_COUNT, MAX_LEASE_SEED_COUNT, MAX_WAIT};
use syncsim_farm::message::{
    BuildState, ExchangeRequest, ExchangeResponse, RunningTask, WorkerActivity, WorkerPage,
    WorkerStatus,
};
use syncsim_timeline::{Event, EventBuffer, TaskEvent, TaskStatus};
use tokio::time::Instant;

use self::campaigns::Recordings;
use self::worker::WorkerEntry;
use super::Frame;
use crate::clock::WallClock;

/// The leader remembers which tasks this many lost workers have sent, in case they return.
const MAX_DEPARTED_WORKER_COUNT: usize = 16_384;
/// A page of workers ends after this many workers and tasks.
const MAX_PAGE_WEIGHT: usize = 10_000;

pub(crate) struct Recorder {
    started_at: Instant,
    lease_timeout: Duration,
    wall_clock: WallClock,
    recordings: Recordings,
    workers: BTreeMap<WorkerId, WorkerEntry>,
    departed_task_indexes: BTreeMap<WorkerId, u64>,
}

impl Recorder {
    pub fn new(term: u64, lease_timeout: Duration, wall_clock: WallClock, now: Instant) -> Self {
        Self {
            started_at: now,
            lease_timeout,
            wall_clock,
            recordings: Recordings::new(term, now),
            workers: BTreeMap::new(),
            departed_task_indexes: BTreeMap::new(),
        }
    }

    /// Has no effect on a campaign that is being recorded.
    pub fn add_campaign(&mut self, campaign: CampaignId, team: &TeamName, now: Instant) {
        let unix_millis = (self.wall_clock)();
        self.recordings
            .add_campaign(campaign, team, unix_millis, now);
    }

    /// The tasks that are still running are duplicates, or belong to a canceled campaign.
    pub fn remove_campaign(&mut self, campaign: CampaignId, now: Instant) {
        if self.has_had_lease(campaign) {
            for event in self.list_unended_tasks(campaign, TaskStatus::Canceled, now) {
                self.recordings.add_event(campaign, &event, now);
            }
        }
        self.recordings.remove_campaign(campaign, now);
    }

    /// Returns whether a worker has had a lease of the campaign under this leader.
    pub fn has_had_lease(&self, campaign: CampaignId) -> bool {
        self.recordings.has_had_lease(campaign)
    }

    pub fn record_request(&mut self, request: &ExchangeRequest, now: Instant) {
        let state = &request.worker;
        if !self.workers.contains_key(&state.id) {
            self.add_worker(request, now);
        }
        let recordings = &mut self.recordings;
        let worker = self.workers.get_mut(&state.id).expect("it was just added");
        if let Some(activity) = &state.activity {
            record_ended_tasks(worker, recordings, activity, now);
        }
        if state.sequence < worker.sequence {
            return;
        }
        worker.count_slots(recordings, -1, now);
        worker.sequence = state.sequence;
        worker.job_count = state.job_count;
        worker.leases.clear();
        let leases = state
            .leases
            .iter()
            .map(|held| (held.lease.id, held.lease.campaign));
        worker.leases.extend(leases);
        worker.is_preparing_build = state
            .builds
            .iter()
            .any(|held| held.state == BuildState::Preparing);
        worker.is_committing = !request.batches.is_empty();
        let previous_request_time = worker
            .running_tasks
            .is_some()
            .then_some(worker.requested_at);
        worker.running_tasks = state.activity.as_ref().map(list_running_tasks);
        worker.requested_at = now;
        let wait = Duration::from_millis(state.wait_millis.into()).min(MAX_WAIT);
        worker.has_left = state.has_left();
        worker.deadline = now + wait + self.lease_timeout;
        worker.count_slots(recordings, 1, now);
        for (campaign, _) in state
            .activity
            .iter()
            .flat_map(|activity| &activity.running_tasks)
        {
            worker.join_campaign(recordings, *campaign, now);
        }
        worker.record_long_tasks(recordings, previous_request_time);
    }

    pub fn record_response(
        &mut self,
        id: WorkerId,
        sequence: u64,
        response: &ExchangeResponse,
        now: Instant,
    ) {
        let Some(worker) = self
            .workers
            .get_mut(&id)
            .filter(|worker| worker.sequence == sequence)
        else {
            return;
        };
        worker.count_slots(&mut self.recordings, -1, now);
        worker
            .leases
            .retain(|(lease, _)| !response.revoked_leases.contains(lease));
        worker.leases.extend(
            response
                .leases
                .iter()
                .map(|lease| (lease.id, lease.campaign)),
        );
        worker.is_preparing_build |= !response.build_offers.is_empty();
        worker.is_committing = false;
        worker.deadline = now + self.lease_timeout;
        worker.count_slots(&mut self.recordings, 1, now);
    }

    /// Removes the workers that have left or are overdue, and seals the chunks that are due.
    pub fn advance_time(&mut self, now: Instant) {
        for (id, worker) in self
            .workers
            .extract_if(.., |_, worker| worker.has_left || now >= worker.deadline)
        {
            worker.record_departure(&mut self.recordings, now);
            // IDs are random, so this forgets an arbitrary one.
            if self.departed_task_indexes.len() == MAX_DEPARTED_WORKER_COUNT {
                self.departed_task_indexes.pop_first();
            }
            self.departed_task_indexes
                .insert(id, worker.next_task_index);
        }
        self.recordings.seal_due_chunks(now);
    }

    pub fn take_frames(&mut self) -> Vec<Frame> {
        self.recordings.take_frames()
    }

    /// Seals the campaign's chunk for a client that reads it now. Returns a further frame with its
    /// running tasks, which is not for the files, or `None` if the campaign has ended.
    pub fn create_snapshot(&mut self, campaign: CampaignId, now: Instant) -> Option<Bytes> {
        self.recordings.seal_chunk(campaign, now);
        let header = self.recordings.create_header(campaign, now)?;
        let mut events = EventBuffer::default();
        for event in self.list_unended_tasks(campaign, TaskStatus::Running, now) {
            if events.count_bytes() < EventBuffer::MAX_BYTES {
                events.add_event(&event);
            }
        }
        Some(events.encode_frame(&header).into())
    }

    /// Shows only the tasks of `team`. `owns_queue` tells whether a task queue is that team's.
    pub fn list_workers(
        &self,
        first: WorkerId,
        team: &TeamName,
        owns_queue: impl Fn(CampaignId) -> bool,
        now: Instant,
    ) -> WorkerPage {
        let mut page = WorkerPage::default();
        let mut weight = 0;
        for worker in self.workers.range(first..).map(|(_, worker)| worker) {
            if weight >= MAX_PAGE_WEIGHT {
                page.next = Some(worker.id);
                break;
            }
            let describe_own_task = |(campaign, task): &(CampaignId, TaskEvent)| {
                let is_own = self.recordings.find_team(*campaign) == Some(team)
                    || (campaign.is_queue() && owns_queue(*campaign));
                is_own.then(|| RunningTask {
                    campaign: Some(*campaign).filter(|campaign| !campaign.is_queue()),
                    purpose: task.purpose,
                    seed: task.seed,
                    seconds: (now - worker.requested_at).as_secs_f64()
                        - task.start_micros as f64 / 1e6,
                })
            };
            let tasks = worker.running_tasks.as_ref();
            let tasks =
                tasks.map(|tasks| Vec::from_iter(tasks.iter().filter_map(describe_own_task)));
            weight += 1 + tasks.as_ref().map_or(0, Vec::len);
            page.workers.push(WorkerStatus {
                id: worker.id,
                machine: worker.machine.clone(),
                job_count: worker.job_count,
                busy_job_count: worker.count_busy_slots(),
                is_preparing_build: worker.is_preparing_build,
                tasks,
            });
        }
        page
    }

    /// The new entry has no slots until its request is recorded.
    fn add_worker(&mut self, request: &ExchangeRequest, now: Instant) {
        let state = &request.worker;
        let departed_index = self.departed_task_indexes.remove(&state.id);
        let was_connected = state
            .activity
            .as_ref()
            .is_some_and(|activity| activity.was_connected);
        // A worker that needs longer than that to find the leader was cut off, and so not present.
        if was_connected && departed_index.is_none() && now < self.started_at + self.lease_timeout {
            self.recordings
                .inherit_slots(state.job_count, now - self.started_at);
        }
        let worker = WorkerEntry {
            id: state.id,
            machine: state
                .machine_name
                .clone()
                .unwrap_or_else(|| state.machine.to_string()),
            job_count: 0,
            sequence: 0,
            leases: Vec::new(),
            is_preparing_build: false,
            is_committing: false,
            has_left: false,
            running_tasks: None,
            requested_at: now,
            deadline: now,
            next_task_index: departed_index.unwrap_or(0),
            joined_campaigns: VecDeque::new(),
        };
        self.workers.insert(state.id, worker);
    }

    fn list_unended_tasks(
        &self,
        campaign: CampaignId,
        status: TaskStatus,
        now: Instant,
    ) -> Vec<Event> {
        let workers = self.workers.values();
        workers
            .flat_map(|worker| worker.list_unended_tasks(&self.recordings, campaign, status, now))
            .collect()
    }
}

/// Returns them on a clock whose origin is the time of the request.
fn list_running_tasks(activity: &WorkerActivity) -> Vec<(CampaignId, TaskEvent)> {
    let convert_task = |(campaign, task): &(CampaignId, TaskEvent)| {
        let task = TaskEvent {
            start_micros: task
                .start_micros
                .saturating_sub(activity.time_micros)
                .min(0),
            cpu_parts: Vec::new(),
            executions: Vec::new(),
            ..*task
        };
        (*campaign, task)
    };
    // Beside each long job, a worker may run one of another campaign.
    let tasks = activity
        .running_tasks
        .iter()
        .take(2 * MAX_JOB_COUNT as usize);
    tasks.map(convert_task).collect()
}

/// The request is taken to have arrived when it was created, so no two machines need equal clocks.
fn record_ended_tasks(
    worker: &mut WorkerEntry,
    recordings: &mut Recordings,
    activity: &WorkerActivity,
    now: Instant,
) {
    for (position, (campaign, task)) in activity.ended_tasks.iter().enumerate() {
        let index = activity.first_task_index.saturating_add(position as u64);
        let list_length = task.executions.len().max(task.cpu_parts.len());
        if index < worker.next_task_index || list_length as u64 > MAX_LEASE_SEED_COUNT {
            continue;
        }
        worker.next_task_index = index.saturating_add(1);
        let Some(now_micros) = recordings.convert_time(*campaign, now) else {
            continue;
        };
        worker.join_campaign(recordings, *campaign, now);
        let age_micros = activity.time_micros.saturating_sub(task.start_micros);
        let event = Event::Task {
            worker: worker.id.0,
            index: Some(index),
            task: TaskEvent {
                start_micros: now_micros.saturating_sub(age_micros),
                ..task.clone()
            },
        };
        recordings.add_event(*campaign, &event, now);
    }
}
