//! The recorder in chosen time, with its frames read back as a client reads them.

use std::sync::Arc;
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, LeaseId, SeedRange, WorkerId};
use syncsim_farm::message::{ExchangeRequest, HeldLease, Lease, Task, WorkerActivity, WorkerState};
use syncsim_timeline::{
    CampaignTotals, ChunkDecoder, Event, Purpose, SlotUse, TaskEvent, TaskStatus, Timeline,
    TimelineBuilder,
};
use tokio::time::Instant;

use super::{Backlog, Frame, MAX_BACKLOG_BYTES, Recorder};

const CAMPAIGN: CampaignId = CampaignId(1);
const OTHER_CAMPAIGN: CampaignId = CampaignId(2);
const LEASE_TIMEOUT: Duration = Duration::from_secs(6);
const SECOND_MICROS: i64 = 1_000_000;
/// What the clock of each worker shows at the campaign's submission.
const WORKER_CLOCK_SECONDS: i64 = 500;

struct Leader {
    recorder: Recorder,
    start: Instant,
}

fn create_shrink(start_seconds: i64, end_seconds: Option<i64>) -> TaskEvent {
    let duration_micros = end_seconds.map(|end| ((end - start_seconds) * SECOND_MICROS) as u64);
    TaskEvent {
        purpose: Purpose::Shrink,
        status: end_seconds.map_or(TaskStatus::Running, |_| TaskStatus::Completed),
        slot_index: 0,
        seed: Some(Seed(0)),
        start_micros: (WORKER_CLOCK_SECONDS + start_seconds) * SECOND_MICROS,
        duration_micros: duration_micros.unwrap_or(0),
        cpu_micros: duration_micros,
        cpu_parts: Vec::new(),
        disk_micros: 0,
        executions: Vec::new(),
    }
}

/// Returns the request of a worker of one job, which holds a lease for a running one of `tasks`.
fn create_request(worker: u64, seconds: i64, tasks: &[(CampaignId, TaskEvent)]) -> ExchangeRequest {
    let (running_tasks, ended_tasks): (Vec<_>, _) = tasks
        .iter()
        .cloned()
        .partition(|(_, task)| task.status == TaskStatus::Running);
    let create_lease = |&(campaign, _): &(CampaignId, TaskEvent)| HeldLease {
        lease: Lease {
            id: LeaseId(worker),
            campaign,
            seeds: SeedRange::from_seed(Seed(0)),
            task: Task::ShrinkHang,
            attempt_count: 0,
            timeout_count: 0,
            is_isolated: false,
            was_displaced: false,
            allows_shared_code: false,
            memory_bytes: 0,
        },
        is_started: true,
    };
    let worker = WorkerState {
        id: WorkerId(worker),
        sequence: seconds as u64,
        job_count: 1,
        leases: running_tasks.iter().map(create_lease).collect(),
        activity: Some(WorkerActivity {
            time_micros: (WORKER_CLOCK_SECONDS + seconds) * SECOND_MICROS,
            was_connected: false,
            first_task_index: 0,
            ended_tasks,
            running_tasks,
        }),
        ..WorkerState::default()
    };
    ExchangeRequest {
        batches: Vec::new(),
        worker,
    }
}

impl Leader {
    fn new() -> Self {
        let start = Instant::now();
        let mut recorder = Recorder::new(1, LEASE_TIMEOUT, Arc::new(|| 0), start);
        for (campaign, team) in [(CAMPAIGN, "first"), (OTHER_CAMPAIGN, "second")] {
            recorder.add_campaign(campaign, &team.parse().unwrap(), start);
        }
        Self { recorder, start }
    }

    fn get_time(&self, seconds: i64) -> Instant {
        self.start + Duration::from_secs(seconds as u64)
    }

    fn send_request(&mut self, worker: u64, seconds: i64, tasks: &[(CampaignId, TaskEvent)]) {
        let request = create_request(worker, seconds, tasks);
        self.recorder
            .record_request(&request, self.get_time(seconds));
    }

    fn advance_time(&mut self, seconds: i64) {
        self.recorder.advance_time(self.get_time(seconds));
    }

    fn read_timeline(&mut self, seconds: i64) -> Timeline {
        let mut builder = TimelineBuilder::new(CampaignTotals {
            submitted_at_unix_millis: 0,
            duration_seconds: seconds as f64,
            first_seed: Seed(0),
            seed_count: 1,
            result_count: 0,
            execution_cpu_seconds: 0.0,
        });
        let snapshot = self
            .recorder
            .create_snapshot(CAMPAIGN, self.get_time(seconds));
        let frames = self
            .recorder
            .take_frames()
            .into_iter()
            .filter(|frame| frame.0 == CAMPAIGN);
        for bytes in frames.map(|frame| frame.1).chain(snapshot) {
            for chunk in ChunkDecoder::default().decode_page(&bytes, true) {
                builder.add_chunk(chunk);
            }
        }
        builder.create_timeline().unwrap()
    }
}

#[test]
fn every_slot_of_the_fleet_is_accounted_for() {
    let mut leader = Leader::new();
    for seconds in 0..=20 {
        leader.send_request(1, seconds, &[(CAMPAIGN, create_shrink(0, None))]);
        leader.send_request(2, seconds, &[(OTHER_CAMPAIGN, create_shrink(0, None))]);
        leader.send_request(3, seconds, &[]);
        let mut old_request = create_request(4, seconds, &[(CAMPAIGN, create_shrink(0, None))]);
        old_request.worker.activity = None;
        leader
            .recorder
            .record_request(&old_request, leader.get_time(seconds));
        leader.advance_time(seconds);
    }
    let timeline = leader.read_timeline(20);
    assert_eq!(
        (timeline.core_count, timeline.shares.computing),
        (4.0, 0.25)
    );
    let expected_causes =
        [SlotUse::OtherWork, SlotUse::NoTask, SlotUse::Unrecorded].map(|cause| (cause, 0.25));
    assert_eq!(timeline.shares.waiting_causes, expected_causes.into());
}

#[test]
fn silent_worker_loses_its_task_and_a_running_duplicate_is_repeated_work() {
    let mut leader = Leader::new();
    for seconds in 0..=20 {
        let end = (seconds == 20).then_some(20);
        leader.send_request(1, seconds, &[(CAMPAIGN, create_shrink(0, end))]);
        if seconds <= 4 {
            leader.send_request(2, seconds, &[(CAMPAIGN, create_shrink(0, None))]);
        }
        if seconds >= 17 {
            leader.send_request(3, seconds, &[(CAMPAIGN, create_shrink(17, None))]);
        }
        leader.advance_time(seconds);
    }
    leader
        .recorder
        .remove_campaign(CAMPAIGN, leader.get_time(20));
    let timeline = leader.read_timeline(20);
    let cpu = &timeline.cpu[0];
    assert_eq!(
        [cpu.useful_seconds, cpu.repeated_seconds, cpu.lost_seconds],
        [20.0, 3.0, 4.0]
    );
    assert_eq!((timeline.worker_count, timeline.lost_worker_count), (3, 1));
    assert_eq!(
        (timeline.core_count, timeline.shares.computing),
        (1.35, 1.0)
    );
}

#[test]
fn long_task_is_in_the_files_once_before_it_ends() {
    let mut leader = Leader::new();
    for seconds in 0..10 {
        leader.send_request(1, seconds, &[(CAMPAIGN, create_shrink(0, None))]);
        leader.advance_time(seconds);
    }
    let frames = leader.recorder.take_frames().into_iter();
    let chunks = frames.flat_map(|frame| ChunkDecoder::default().decode_page(&frame.1, true));
    let events = chunks.flat_map(|chunk| chunk.events);
    assert_eq!(
        events
            .filter(|event| matches!(event, Event::Task { .. }))
            .count(),
        1
    );
}

#[test]
fn resent_task_counts_once_also_after_its_worker_was_given_up() {
    let mut leader = Leader::new();
    for seconds in [2, 3, 30] {
        leader.advance_time(seconds);
        leader.send_request(1, seconds, &[(CAMPAIGN, create_shrink(0, Some(2)))]);
    }
    assert_eq!(leader.read_timeline(30).cpu[0].useful_seconds, 2.0);
}

#[test]
fn stalled_disk_bounds_the_memory_of_events() {
    let mut leader = Leader::new();
    let mut request = create_request(1, 1, &vec![(CAMPAIGN, create_shrink(0, Some(1))); 50_000]);
    for _ in 0..30 {
        leader.recorder.record_request(&request, leader.get_time(1));
        request.worker.activity.as_mut().unwrap().first_task_index += 50_000;
    }
    let frames = leader.recorder.take_frames();
    let count_bytes = |frames: &[Frame]| frames.iter().map(|frame| frame.1.len()).sum::<usize>();
    assert!((12 << 20..=20 << 20).contains(&count_bytes(&frames)));
    let mut backlog = Backlog::default();
    backlog.add_frames(&frames);
    assert!((1..=MAX_BACKLOG_BYTES).contains(&count_bytes(backlog.frames.make_contiguous())));
}

#[test]
fn queued_campaigns_share_a_bounded_number_of_writes() {
    let mut leader = Leader::new();
    let team = "first".parse().unwrap();
    (3..=5_000).for_each(|id| {
        leader
            .recorder
            .add_campaign(CampaignId(id), &team, leader.start)
    });
    let mut written_campaigns = std::collections::BTreeSet::new();
    for seconds in 1..=80 {
        leader.advance_time(seconds);
        let frames = leader.recorder.take_frames();
        assert!(frames.len() <= 64);
        written_campaigns.extend(frames.into_iter().map(|frame| frame.0));
    }
    assert_eq!(written_campaigns.len(), 5_000);
}

#[test]
fn pages_of_workers_list_each_once() {
    let mut leader = Leader::new();
    (0..10_000)
        .for_each(|worker| leader.send_request(worker, 0, &[(CAMPAIGN, create_shrink(0, None))]));
    let team = "first".parse().unwrap();
    let list_page = |first| {
        leader
            .recorder
            .list_workers(first, &team, |_| false, leader.start)
    };
    let pages = Vec::from_iter(std::iter::successors(
        Some(list_page(WorkerId(0))),
        |page| page.next.map(list_page),
    ));
    assert!(pages.len() > 1);
    let ids = pages
        .iter()
        .flat_map(|page| &page.workers)
        .map(|worker| worker.id.0);
    assert!(ids.eq(0..10_000));
}
