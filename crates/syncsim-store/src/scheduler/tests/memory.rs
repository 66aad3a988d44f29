//! Workers of unequal memory.

use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::*;
use syncsim_farm::record::TaskKind;
use syncsim_timeline::{ExecutionCost, Purpose, TaskEvent, TaskStatus};

use super::fixture::*;

const GIB: u64 = 1 << 30;

fn create_sized_worker(number: u64, memory_gib: u64) -> WorkerState {
    WorkerState {
        memory_bytes: Some(memory_gib * GIB),
        free_memory_bytes: Some(memory_gib * GIB),
        ..create_worker(number)
    }
}

/// Tells the scheduler of an execution with this peak, through a worker that then leaves.
fn report_peak(fixture: &mut Fixture, campaign: CampaignId, peak_memory_bytes: u64) {
    let event = TaskEvent {
        purpose: Purpose::Execution,
        status: TaskStatus::Completed,
        slot_index: 0,
        seed: Some(Seed(0)),
        start_micros: 0,
        duration_micros: 1,
        cpu_micros: Some(1),
        cpu_parts: Vec::new(),
        disk_micros: 0,
        executions: vec![ExecutionCost {
            cpu_micros: 1,
            peak_memory_bytes,
            has_result: true,
        }],
    };
    fixture.send_request(&mut WorkerState {
        drain_millis: Some(0),
        activity: Some(WorkerActivity {
            ended_tasks: vec![(campaign, event)],
            ..WorkerActivity::default()
        }),
        ..create_worker(99)
    });
}

/// Returns the worker's leases as too large, in a request that is sent twice.
fn report_shortages(fixture: &mut Fixture, worker: &mut WorkerState) {
    let create_shortage = |held: HeldLease| MemoryShortage {
        campaign: held.lease.campaign,
        task: TaskKind::Execute,
        seed: held.lease.seeds.first,
    };
    let mut state = WorkerState {
        memory_shortages: std::mem::take(&mut worker.leases)
            .into_iter()
            .map(create_shortage)
            .collect(),
        ..worker.clone()
    };
    for _ in 0..2 {
        state.sequence += 1;
        state.idle_job_count = 0;
        fixture
            .scheduler
            .handle_exchange(state.clone(), fixture.now);
    }
    fixture.scheduler.campaigns.update_backlog(fixture.now);
    worker.sequence = state.sequence;
}

fn find_oversized_tasks(fixture: &Fixture, campaign: CampaignId) -> Option<OversizedTasks> {
    fixture
        .scheduler
        .get_scheduling_status(campaign)?
        .oversized_tasks
}

#[test]
fn seeds_that_are_predicted_large_run_on_two_large_machines() {
    let mut fixture = Fixture::new();
    let mut workers =
        [(1, 1), (2, 4), (3, 4)].map(|(number, gib)| create_sized_worker(number, gib));
    workers
        .iter_mut()
        .for_each(|worker| drop(fixture.take_leases(worker)));
    let campaign = fixture.add_seeds(40);
    report_peak(&mut fixture, campaign, 2 * GIB);
    for _ in 0..100 {
        let leases = fixture.run_round(&mut workers);
        assert!(leases.iter().all(|lease| lease.memory_bytes == 2 * GIB));
    }
    assert_eq!(fixture.count_pending_seeds(), 0);
    for machines in fixture.results.values() {
        assert_eq!(machines[0].0 + machines[1].0, 2 + 3, "{machines:?}");
    }
}

#[test]
fn prediction_above_every_worker_keeps_no_seed_pending() {
    let mut fixture = Fixture::new();
    let mut workers = [create_sized_worker(1, 1), create_sized_worker(2, 2)];
    workers
        .iter_mut()
        .for_each(|worker| drop(fixture.take_leases(worker)));
    let campaign = fixture.add_seeds(5);
    report_peak(&mut fixture, campaign, 3 * GIB);
    for _ in 0..40 {
        fixture.run_round(&mut workers);
        assert_eq!(find_oversized_tasks(&fixture, campaign), None);
    }
    assert_eq!(fixture.count_pending_seeds(), 0);
    assert!(
        fixture
            .results
            .values()
            .flatten()
            .all(|machine| machine.0 == 2)
    );
}

#[test]
fn seed_that_fits_no_worker_stays_pending_with_a_reason_until_a_larger_one_joins() {
    let mut fixture = Fixture::new();
    let campaign = fixture.add_seeds(3);
    let mut small = create_sized_worker(1, 2);
    let mut shortage_count = 0;
    for _ in 0..100 {
        if fixture
            .take_leases(&mut small)
            .iter()
            .any(|lease| lease.seeds.first == Seed(0))
        {
            report_shortages(&mut fixture, &mut small);
            shortage_count += 1;
        }
        fixture.save_results(&mut small, u64::MAX);
    }
    assert_eq!((shortage_count, fixture.count_pending_seeds()), (3, 1));
    let expected = OversizedTasks {
        task_count: 1,
        first_seed: Some(Seed(0)),
        max_worker_bytes: 2 * GIB,
        is_confirmed: true,
    };
    assert_eq!(find_oversized_tasks(&fixture, campaign), Some(expected));
    let team = fixture
        .scheduler
        .find_blocked_team(&"notes".parse().unwrap());
    assert!(team.unwrap().reason.unwrap().contains("2048 MiB"));

    // Another program may have had the memory, so the seed is tried again after a while.
    for (seconds, expected_count) in [(600, 0), (601, 1)] {
        fixture.now += Duration::from_secs(seconds);
        assert_eq!(fixture.take_leases(&mut small).len(), expected_count);
    }
    report_shortages(&mut fixture, &mut small);

    let mut workers = [small, create_sized_worker(2, 2), create_sized_worker(3, 4)];
    for _ in 0..3 {
        fixture.run_round(&mut workers);
    }
    assert_eq!(fixture.count_pending_seeds(), 0);
    assert!(
        fixture.results[&(campaign, Seed(0))]
            .iter()
            .all(|machine| machine.0 == 3)
    );
}

#[test]
fn worker_gets_only_one_lease_beyond_its_free_memory() {
    let mut fixture = Fixture::new();
    let campaign = fixture.add_seeds(100);
    report_peak(&mut fixture, campaign, 3 * GIB);
    let mut worker = WorkerState {
        job_count: 8,
        ..create_sized_worker(1, 8)
    };
    assert_eq!(fixture.take_leases(&mut worker).len(), 3);
}
