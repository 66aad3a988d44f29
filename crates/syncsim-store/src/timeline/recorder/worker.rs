//! What the recorder knows about one connected worker.

use std::collections::VecDeque;
use std::time::Duration;

use syncsim_farm::id::{CampaignId, LeaseId, WorkerId};
use syncsim_timeline::{Event, SlotState, TaskEvent, TaskStatus};
use tokio::time::Instant;

use super::campaigns::Recordings;

/// The worker's departure is recorded in this many of its latest campaigns.
const MAX_JOINED_CAMPAIGN_COUNT: usize = 64;
/// A worker with only shorter tasks has recent ended ones, which show that it was working.
const LONG_TASK_DURATION: Duration = Duration::from_secs(2);

pub(super) struct WorkerEntry {
    pub id: WorkerId,
    pub machine: String,
    pub job_count: u32,
    pub sequence: u64,
    /// In the order of their grants, so the first ones have the slots.
    pub leases: Vec<(LeaseId, CampaignId)>,
    pub is_preparing_build: bool,
    pub is_committing: bool,
    /// Whether the worker has announced its exit, so that its deadline need not be awaited.
    pub has_left: bool,
    /// As of the latest request, whose time is the origin of their clock. `None` for an earlier release.
    pub running_tasks: Option<Vec<(CampaignId, TaskEvent)>>,
    pub requested_at: Instant,
    /// The worker counts as lost from this time on.
    pub deadline: Instant,
    pub next_task_index: u64,
    /// The campaigns whose events name the worker's machine, the latest last.
    pub joined_campaigns: VecDeque<CampaignId>,
}

impl WorkerEntry {
    pub fn count_busy_slots(&self) -> u32 {
        self.job_count.min(self.leases.len() as u32)
    }

    /// Adds the worker's slots to the counters with a `sign` of 1, and removes them with -1.
    pub fn count_slots(&self, recordings: &mut Recordings, sign: i64, now: Instant) {
        let lease_state = if self.running_tasks.is_some() {
            SlotState::OtherLease
        } else {
            SlotState::UnreportedLease
        };
        let busy_count = self.count_busy_slots();
        for leases in self.leases[..busy_count as usize].chunk_by(|left, right| left.1 == right.1) {
            recordings.change_slot_count(
                lease_state,
                Some(leases[0].1),
                sign * leases.len() as i64,
                now,
            );
        }
        // A lease beyond the job count may run beside a long job.
        for leases in self.leases.chunk_by(|left, right| left.1 == right.1) {
            recordings.record_lease(leases[0].1);
        }
        let free_state = if self.is_preparing_build {
            SlotState::Build
        } else if self.is_committing {
            SlotState::Commit
        } else {
            SlotState::Idle
        };
        recordings.change_slot_count(
            free_state,
            None,
            sign * i64::from(self.job_count - busy_count),
            now,
        );
    }

    /// Names the worker's machine in the campaign's events, unless that has been done.
    pub fn join_campaign(
        &mut self,
        recordings: &mut Recordings,
        campaign: CampaignId,
        now: Instant,
    ) {
        if campaign.is_queue() || self.joined_campaigns.iter().rev().any(|&id| id == campaign) {
            return;
        }
        if self.joined_campaigns.len() == MAX_JOINED_CAMPAIGN_COUNT {
            self.joined_campaigns.pop_front();
        }
        self.joined_campaigns.push_back(campaign);
        let event = Event::WorkerJoined {
            worker: self.id.0,
            machine: self.machine.clone(),
        };
        recordings.add_event(campaign, &event, now);
    }

    /// Returns the running tasks of `campaign` as if they had ended at `end` with `status`.
    pub fn list_unended_tasks(
        &self,
        recordings: &Recordings,
        campaign: CampaignId,
        status: TaskStatus,
        end: Instant,
    ) -> Vec<Event> {
        let tasks = self.running_tasks.iter().flatten();
        tasks
            .filter(|(id, _)| *id == campaign)
            .filter_map(|(_, task)| {
                self.create_unended_event(recordings, campaign, task, status, end)
            })
            .collect()
    }

    /// Records each running task once when it has become long, so that it is known to be lost if
    /// this leader is lost with the worker.
    pub fn record_long_tasks(
        &self,
        recordings: &mut Recordings,
        previous_request_time: Option<Instant>,
    ) {
        let now = self.requested_at;
        let max_age =
            previous_request_time.map_or(Duration::MAX, |time| now - time + LONG_TASK_DURATION);
        for (campaign, task) in self.running_tasks.iter().flatten() {
            let age = Duration::from_micros(task.start_micros.unsigned_abs());
            if (LONG_TASK_DURATION..max_age).contains(&age)
                && let Some(event) =
                    self.create_unended_event(recordings, *campaign, task, TaskStatus::Running, now)
            {
                recordings.add_event(*campaign, &event, now);
            }
        }
    }

    fn create_unended_event(
        &self,
        recordings: &Recordings,
        campaign: CampaignId,
        task: &TaskEvent,
        status: TaskStatus,
        end: Instant,
    ) -> Option<Event> {
        let origin_micros = recordings.convert_time(campaign, self.requested_at)?;
        let start_micros = origin_micros.saturating_add(task.start_micros);
        let task = TaskEvent {
            status,
            start_micros,
            duration_micros: recordings
                .convert_time(campaign, end)?
                .abs_diff(start_micros),
            ..task.clone()
        };
        Some(Event::Task {
            worker: self.id.0,
            index: None,
            task,
        })
    }

    /// Records that the worker has left after its latest request, and that its tasks are lost.
    pub fn record_departure(&self, recordings: &mut Recordings, now: Instant) {
        self.count_slots(recordings, -1, now);
        for &campaign in &self.joined_campaigns {
            let mut events =
                self.list_unended_tasks(recordings, campaign, TaskStatus::Lost, self.requested_at);
            let times =
                [self.requested_at, now].map(|time| recordings.convert_time(campaign, time));
            if let [Some(last_contact_micros), Some(timeout_micros)] = times {
                events.push(Event::WorkerLeft {
                    worker: self.id.0,
                    slot_count: self.job_count,
                    last_contact_micros,
                    timeout_micros,
                });
            }
            for event in &events {
                recordings.add_event(campaign, event, now);
            }
        }
    }
}
