//! Shrink tasks use a share of their campaign's job slots, and those that no execution needs.

use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_core::result::Oracle;
use syncsim_farm::id::{CampaignId, ExecutionId, SeedRange};
use syncsim_farm::message::{Lease, Task, WorkerState};
use syncsim_farm::record::{AttemptRecord, RecordBatch, TaskKind};
use syncsim_runner::AttemptFailureCause;

use super::fixture::{Fixture, MANY_SEEDS, create_worker};
use crate::scheduler::{AttemptCounts, PendingShrink, SchedulerEvent, SeedProgress};

const EARLY_SHRINK: Task = Task::Shrink { is_early: true };

/// Adds a campaign of `seed_count` seeds whose last 10 have failed.
fn add_failing_campaign(fixture: &mut Fixture, seed_count: u64) -> CampaignId {
    let campaign = fixture.add_seeds(seed_count);
    for seed in seed_count - 10..seed_count {
        fixture.add_failure(campaign, seed, "frequent");
    }
    fixture.advance_time(Duration::from_secs(2));
    campaign
}

fn create_large_worker(job_count: u32) -> WorkerState {
    WorkerState {
        job_count,
        ..create_worker(1)
    }
}

fn count_shrink_leases(worker: &WorkerState) -> usize {
    let tasks = worker.leases.iter().map(|held| held.lease.task);
    tasks
        .filter(|task| task.get_kind() == TaskKind::Shrink)
        .count()
}

fn list_tasks(leases: &[Lease]) -> Vec<Task> {
    leases.iter().map(|lease| lease.task).collect()
}

#[test]
fn first_failures_of_each_kind_are_shrunk_first_and_only_one_before_the_executions() {
    let mut fixture = Fixture::new();
    let campaign = add_failing_campaign(&mut fixture, 12);
    fixture.add_failure(campaign, 1, "rare");
    let leases = fixture.take_leases(&mut create_large_worker(20));
    let mut expected = vec![EARLY_SHRINK];
    expected.extend([true, false].map(|is_first| Task::Execute { is_first }));
    expected.extend([EARLY_SHRINK; 3]);
    expected.extend([Task::Shrink { is_early: false }; 7]);
    assert_eq!(list_tasks(&leases), expected);
    assert_eq!(leases[0].seeds.first, Seed(1));
}

#[test]
fn early_shrinks_take_a_bounded_share_of_the_slots_and_keep_it() {
    for (job_count, expected_count) in [(1, 0), (2, 1), (4, 1), (20, 5)] {
        let mut fixture = Fixture::new();
        add_failing_campaign(&mut fixture, 1_000_000);
        let mut worker = create_large_worker(job_count);
        fixture.take_leases(&mut worker);
        assert_eq!(count_shrink_leases(&worker), expected_count);
        assert!(fixture.send_request(&mut worker).is_empty());
    }
}

#[test]
fn later_campaign_takes_the_slots_of_its_teams_shrinks_and_returns_them() {
    let few_seeds = SeedRange {
        first: Seed(0),
        count: 500,
    };
    // The shrinks keep half of the slots if they are a small part of the team's work.
    for (seeds, kept_count) in [(few_seeds, 0), (MANY_SEEDS, 2)] {
        let mut fixture = Fixture::new();
        add_failing_campaign(&mut fixture, 10);
        let mut worker = create_large_worker(4);
        fixture.take_leases(&mut worker);
        assert_eq!(count_shrink_leases(&worker), 4);
        let later = fixture.add_campaign("notes", "later build", seeds);
        assert_eq!(fixture.take_leases(&mut worker).len(), 4 - kept_count);
        assert_eq!(count_shrink_leases(&worker), kept_count);

        fixture.apply_event(SchedulerEvent::CampaignRemoved { campaign: later });
        fixture.take_leases(&mut worker);
        worker.job_count = 20;
        fixture.take_leases(&mut worker);
        assert_eq!(count_shrink_leases(&worker), 10);
    }
}

#[test]
fn other_team_takes_its_fair_share_of_the_shrinking_slots() {
    let mut fixture = Fixture::new();
    add_failing_campaign(&mut fixture, 10);
    let mut worker = create_large_worker(8);
    fixture.take_leases(&mut worker);
    fixture.add_campaign("other", "other build", MANY_SEEDS);
    for _ in 0..3 {
        fixture.take_leases(&mut worker);
        assert_eq!(count_shrink_leases(&worker), 4);
    }
}

/// Returns a worker that holds one of the two last executions, and one that shrinks.
fn start_last_execution(fixture: &mut Fixture) -> [WorkerState; 2] {
    let campaign = fixture.add_seeds(11);
    let mut workers = [create_worker(1), create_worker(2)];
    for worker in &mut workers {
        fixture.take_leases(worker);
    }
    (1..11).for_each(|seed| fixture.add_failure(campaign, seed, "frequent"));
    fixture.advance_time(Duration::from_secs(2));
    fixture.send_request(&mut workers[0]);
    fixture.save_results(&mut workers[1], 1);
    assert_eq!(
        list_tasks(&fixture.take_leases(&mut workers[1])),
        [EARLY_SHRINK]
    );
    workers
}

#[test]
fn seed_of_a_lost_worker_takes_the_slot_of_a_shrink() {
    let mut fixture = Fixture::new();
    fixture.execution_duration = Duration::from_secs(10);
    let [_lost_worker, mut worker] = start_last_execution(&mut fixture);
    fixture.scheduler.config.lease_timeout = Duration::from_secs(1);
    fixture.advance_time(Duration::from_millis(600));
    assert!(fixture.send_request(&mut worker).is_empty());
    fixture.advance_time(Duration::from_millis(600));
    assert_eq!(fixture.take_leases(&mut worker)[0].seeds.first, Seed(0));
    assert_eq!(count_shrink_leases(&worker), 0);
}

#[test]
fn straggler_is_hedged_on_a_worker_that_shrinks() {
    let mut fixture = Fixture::new();
    let [_straggler, mut worker] = start_last_execution(&mut fixture);
    // The machine of the seed's first result would leave the hedge to others.
    fixture.apply_event(SchedulerEvent::SeedProgressed {
        campaign: CampaignId(0),
        seed: Seed(0),
        progress: SeedProgress {
            missing_result_count: 1,
            needs_separate_contexts: false,
            result_machine: Some(create_worker(3).machine),
            ..SeedProgress::default()
        },
    });
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(fixture.take_leases(&mut worker)[0].seeds.first, Seed(0));
    assert_eq!(fixture.scheduler.get_fleet_status().hedged_lease_count, 1);
}

#[test]
fn no_execution_is_prefetched_behind_a_shrink() {
    let mut fixture = Fixture::new();
    add_failing_campaign(&mut fixture, 1_000_000);
    let mut worker = create_worker(1);
    let mut other = create_worker(2);
    fixture.take_leases(&mut worker);
    fixture.save_results(&mut worker, 1);
    fixture.take_leases(&mut worker);
    other.prefetch_count = 1;
    assert_eq!(list_tasks(&fixture.take_leases(&mut other)), [EARLY_SHRINK]);
    assert_eq!(fixture.take_leases(&mut other), []);
}

#[test]
fn hangs_share_the_early_slots() {
    let mut fixture = Fixture::new();
    let campaign = fixture.add_seeds(1_000_000);
    for seed in 0..8 {
        let task = PendingShrink {
            oracle: Oracle::EngineError,
            kind: format!("location {seed}"),
            is_hang: true,
            attempts: AttemptCounts::default(),
        };
        let seed = Seed(seed);
        fixture.apply_event(SchedulerEvent::ShrinkPending {
            campaign,
            seed,
            task,
        });
    }
    let mut worker = create_large_worker(8);
    fixture.take_leases(&mut worker);
    assert_eq!(count_shrink_leases(&worker), 2);
    assert!(fixture.send_request(&mut worker).is_empty());
}

#[test]
fn last_killed_shrink_counts_only_if_no_healthy_machine_is_left() {
    for (has_other_failed, expected_count) in [(false, 2), (true, 3)] {
        let mut fixture = Fixture::new();
        let campaign = fixture.add_seeds(1);
        let mut faulty_worker = create_worker(1);
        fixture.run_round(std::slice::from_mut(&mut faulty_worker));
        fixture.add_failure(campaign, 0, "kind");
        let mut other_worker = create_worker(2);
        fixture.send_request(&mut other_worker);
        let mut batch = RecordBatch::new(campaign, faulty_worker.machine);
        batch.attempts.extend((0..3).map(|index| AttemptRecord {
            seed: Seed(0),
            execution_id: ExecutionId(index),
            task: TaskKind::Shrink,
            cause: AttemptFailureCause::Killed,
            message: String::new(),
            location: None,
        }));
        let mut saved_count = 0;
        if has_other_failed {
            let mut other_batch = RecordBatch::new(campaign, other_worker.machine);
            other_batch.attempts.push(batch.attempts.remove(0));
            fixture
                .scheduler
                .observe_batch(&mut other_batch, fixture.now);
            saved_count = other_batch.attempts.len();
        }
        fixture.scheduler.observe_batch(&mut batch, fixture.now);
        assert_eq!(saved_count + batch.attempts.len(), expected_count);
    }
}
