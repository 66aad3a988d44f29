//! Times the worker's jobs for their campaigns' timelines.

use std::collections::{BTreeMap, VecDeque};

use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{Lease, Task, WorkerActivity};
use syncsim_runner::Attempt;
use syncsim_timeline::{ExecutionCost, Phase, RESEND_PERIOD, TaskEvent, TaskStatus};
use tokio::time::Instant;

use crate::backend::{JobOutput, TaskOutcome};

/// Bounds the tasks and executions that are kept, and so a request, to about 2 MB. The oldest are dropped.
const MAX_WEIGHT: usize = 65_536;

struct EndedTask {
    campaign: CampaignId,
    event: TaskEvent,
    confirmed_at: Option<Instant>,
}

impl EndedTask {
    fn get_weight(&self) -> usize {
        1 + self.event.executions.len()
    }
}

pub(super) struct ActivityRecorder {
    origin: Instant,
    was_connected: bool,
    /// By slot index.
    running_tasks: BTreeMap<usize, (CampaignId, TaskEvent)>,
    ended_tasks: VecDeque<EndedTask>,
    /// The index of the first of `ended_tasks`.
    first_index: u64,
    /// The tasks below this index are in the latest request, or in an earlier one.
    sent_end_index: u64,
    /// The tasks below this index need not be sent, unless a request fails.
    confirmed_end_index: u64,
    total_weight: usize,
}

impl ActivityRecorder {
    pub fn new(now: Instant) -> Self {
        Self {
            origin: now,
            was_connected: false,
            running_tasks: BTreeMap::new(),
            ended_tasks: VecDeque::new(),
            first_index: 0,
            sent_end_index: 0,
            confirmed_end_index: 0,
            total_weight: 0,
        }
    }

    pub fn start_task(&mut self, slot_index: usize, lease: &Lease, now: Instant) {
        let event = TaskEvent {
            purpose: lease.task.get_purpose(),
            status: TaskStatus::Running,
            slot_index: slot_index as u32,
            seed: (!matches!(lease.task, Task::Batch | Task::CheckFiles { .. }))
                .then_some(lease.seeds.first),
            start_micros: self.get_micros(now),
            duration_micros: 0,
            cpu_micros: None,
            cpu_parts: Vec::new(),
            disk_micros: 0,
            executions: Vec::new(),
        };
        self.running_tasks
            .insert(slot_index, (lease.campaign, event));
    }

    pub fn end_task(&mut self, slot_index: usize, output: &JobOutput, now: Instant) {
        self.record_end(slot_index, now, |event| add_output(event, output));
    }

    /// The work of a job that a drain ends is lost, and that of any other was not needed.
    pub fn cancel_task(&mut self, slot_index: usize, is_draining: bool, now: Instant) {
        let status = if is_draining {
            TaskStatus::Lost
        } else {
            TaskStatus::Canceled
        };
        self.record_end(slot_index, now, |event| event.status = status);
    }

    fn record_end(
        &mut self,
        slot_index: usize,
        now: Instant,
        complete_event: impl FnOnce(&mut TaskEvent),
    ) {
        let Some((campaign, mut event)) = self.running_tasks.remove(&slot_index) else {
            return;
        };
        event.duration_micros = self.get_micros(now).abs_diff(event.start_micros);
        complete_event(&mut event);
        // No campaign owns the task of a queue. Its client times it.
        if campaign.is_queue() {
            return;
        }
        let task = EndedTask {
            campaign,
            event,
            confirmed_at: None,
        };
        self.total_weight += task.get_weight();
        self.ended_tasks.push_back(task);
        while self.total_weight > MAX_WEIGHT {
            self.drop_oldest_task();
        }
    }

    pub fn create_activity(&mut self, now: Instant) -> WorkerActivity {
        let first_task_index = self.confirmed_end_index.max(self.first_index);
        self.sent_end_index = self.first_index + self.ended_tasks.len() as u64;
        let unconfirmed_tasks = self
            .ended_tasks
            .range((first_task_index - self.first_index) as usize..);
        WorkerActivity {
            time_micros: self.get_micros(now),
            was_connected: self.was_connected,
            first_task_index,
            ended_tasks: unconfirmed_tasks
                .map(|task| (task.campaign, task.event.clone()))
                .collect(),
            running_tasks: self.running_tasks.values().cloned().collect(),
        }
    }

    /// The leader has answered the latest request.
    pub fn confirm_request(&mut self, now: Instant) {
        self.was_connected = true;
        let to_position = |index: u64| index.saturating_sub(self.first_index) as usize;
        let positions = to_position(self.confirmed_end_index)..to_position(self.sent_end_index);
        for task in self.ended_tasks.range_mut(positions) {
            task.confirmed_at = Some(now);
        }
        self.confirmed_end_index = self.sent_end_index;
        let is_old = |task: &EndedTask| {
            task.confirmed_at
                .is_some_and(|time| now >= time + RESEND_PERIOD)
        };
        while self.ended_tasks.front().is_some_and(is_old) {
            self.drop_oldest_task();
        }
    }

    /// The latest request has failed, so the next one may reach another leader.
    pub fn resend_tasks(&mut self) {
        self.confirmed_end_index = 0;
    }

    fn drop_oldest_task(&mut self) {
        if let Some(task) = self.ended_tasks.pop_front() {
            self.total_weight -= task.get_weight();
            self.first_index += 1;
        }
    }

    fn get_micros(&self, time: Instant) -> i64 {
        (time - self.origin).as_micros() as i64
    }
}

fn add_output(event: &mut TaskEvent, output: &JobOutput) {
    let mut has_failed =
        output.host_error.is_some() || output.campaign_error.is_some() || output.lacks_input;
    let is_execution = event.purpose.get_phase() == Phase::Execution;
    for (_, outcome) in &output.outcomes {
        let cost = match outcome {
            TaskOutcome::Attempt(Attempt::Completed(report))
            | TaskOutcome::SharedExecution(report) => ExecutionCost {
                cpu_micros: report.cpu_micros,
                peak_memory_bytes: report.peak_memory_bytes,
                has_result: true,
            },
            TaskOutcome::Attempt(Attempt::Failed(attempt)) => ExecutionCost {
                cpu_micros: attempt.cpu_micros,
                peak_memory_bytes: 0,
                has_result: false,
            },
            TaskOutcome::Shrink(_)
            | TaskOutcome::Output(_)
            | TaskOutcome::FileCheck(_)
            | TaskOutcome::Judgement(_)
            | TaskOutcome::Precomputation(_) => continue,
        };
        if is_execution {
            event.executions.push(cost);
        } else {
            has_failed |= !cost.has_result;
        }
    }
    let execution_micros = event.executions.iter().map(|cost| cost.cpu_micros);
    let execution_micros = execution_micros.fold(0, u64::saturating_add);
    // The parts of a judgement include the executions of its helpers, which no campaign's timeline has.
    let part_micros = output.usage.cpu_parts.iter().map(|(_, micros)| *micros);
    let part_micros = part_micros.fold(0, u64::saturating_add);
    event.cpu_micros = Some(
        output
            .usage
            .cpu_micros
            .max(execution_micros)
            .max(part_micros),
    );
    event.cpu_parts.clone_from(&output.usage.cpu_parts);
    event.disk_micros = output.usage.disk_micros;
    event.status = if has_failed {
        TaskStatus::Failed
    } else {
        TaskStatus::Completed
    };
}

#[cfg(test)]
mod tests {
    use syncsim_core::id::Seed;
    use syncsim_farm::id::SeedRange;
    use syncsim_timeline::Purpose;

    use super::*;

    fn run_task(recorder: &mut ActivityRecorder, seed: u64, now: Instant) {
        let lease = Lease {
            id: Default::default(),
            campaign: CampaignId(1),
            seeds: SeedRange::from_seed(Seed(seed)),
            task: Task::ShrinkHang,
            attempt_count: 0,
            timeout_count: 0,
            is_isolated: false,
            was_displaced: false,
            allows_shared_code: false,
            memory_bytes: 0,
        };
        recorder.start_task(0, &lease, now);
        recorder.end_task(0, &JobOutput::default(), now);
    }

    /// Each task's seed is its index.
    fn list_sent_seeds(recorder: &mut ActivityRecorder, now: Instant) -> Vec<u64> {
        let activity = recorder.create_activity(now);
        let seeds = Vec::from_iter(
            activity
                .ended_tasks
                .iter()
                .map(|(_, task)| task.seed.unwrap().0),
        );
        assert!(
            seeds
                .first()
                .is_none_or(|&seed| seed == activity.first_task_index)
        );
        seeds
    }

    #[test]
    fn failed_request_resends_the_tasks_that_were_confirmed_shortly_before() {
        let mut now = Instant::now();
        let mut recorder = ActivityRecorder::new(now);
        for seed in 0..3 {
            now += RESEND_PERIOD * 2 / 3;
            run_task(&mut recorder, seed, now);
            assert_eq!(list_sent_seeds(&mut recorder, now), [seed]);
            recorder.confirm_request(now);
        }
        assert_eq!(list_sent_seeds(&mut recorder, now), [0; 0]);
        recorder.resend_tasks();
        // However long the outage is.
        now += RESEND_PERIOD * 100;
        assert_eq!(list_sent_seeds(&mut recorder, now), [1, 2]);
        run_task(&mut recorder, 3, now);
        recorder.confirm_request(now);
        assert_eq!(list_sent_seeds(&mut recorder, now), [3]);
    }

    #[test]
    fn cpu_time_of_a_task_includes_the_executions_of_its_helpers() {
        let now = Instant::now();
        let mut recorder = ActivityRecorder::new(now);
        run_task(&mut recorder, 0, now);
        let (_, mut event) = recorder.create_activity(now).ended_tasks.remove(0);
        let mut output = JobOutput::default();
        output.usage.cpu_parts = vec![(Purpose::Baseline, 30), (Purpose::MaskedSearch, 40)];
        for (own_micros, expected_micros) in [(35, 70), (80, 80)] {
            output.usage.cpu_micros = own_micros;
            add_output(&mut event, &output);
            assert_eq!(event.cpu_micros, Some(expected_micros));
        }
    }

    #[test]
    fn outage_keeps_only_the_latest_tasks() {
        let now = Instant::now();
        let mut recorder = ActivityRecorder::new(now);
        let seeds = 0..MAX_WEIGHT as u64 + 10;
        seeds
            .clone()
            .for_each(|seed| run_task(&mut recorder, seed, now));
        assert_eq!(
            list_sent_seeds(&mut recorder, now),
            Vec::from_iter(seeds.skip(10))
        );
    }
}
