//! Lost replies, lost workers, stragglers and leader changes.

use std::collections::BTreeSet;
use std::time::Duration;

use proptest::prelude::*;
use syncsim_core::id::Seed;
use syncsim_farm::id::{ExecutionId, SeedRange};
use syncsim_farm::limits::MAX_ATTEMPT_COUNT;
use syncsim_farm::message::{HeldLease, WorkerState};
use syncsim_farm::record::{AttemptRecord, RecordBatch, TaskKind};
use syncsim_runner::AttemptFailureCause;

use super::fixture::{Fixture, create_worker};

const LEASE_TIMEOUT: Duration = Duration::from_secs(6);

#[test]
fn leases_in_a_lost_reply_are_released_by_the_next_request() {
    let mut fixture = Fixture::new();
    fixture.add_seeds(1);
    let mut worker = WorkerState {
        job_count: 2,
        ..create_worker(1)
    };
    assert_eq!(fixture.take_leases(&mut worker).len(), 2);
    worker.leases.clear();
    assert_eq!(fixture.take_leases(&mut worker).len(), 2);
}

#[test]
fn overtaken_request_changes_no_lease() {
    let mut fixture = Fixture::new();
    fixture.add_seeds(10);
    let mut worker = create_worker(1);
    let mut overtaken = worker.clone();
    fixture.take_leases(&mut worker);
    assert!(fixture.send_request(&mut overtaken).is_empty());
    assert_eq!(fixture.scheduler.get_fleet_status().lease_count, 1);
}

#[test]
fn lost_worker_counts_as_an_attempt_only_once_the_seed_runs_alone() {
    let mut fixture = Fixture::new();
    fixture.add_seeds(1);
    for (number, expected_attempt_count) in (0..).zip([0, 0, 0, 1, 2]) {
        let mut worker = WorkerState {
            job_count: 4,
            ..create_worker(number)
        };
        let leases = fixture.take_leases(&mut worker);
        let is_isolated = expected_attempt_count > 0;
        assert_eq!(leases.len(), if is_isolated { 1 } else { 2 });
        assert_eq!(leases[0].is_isolated, is_isolated);
        fixture.send_request(&mut worker);
        fixture.advance_time(LEASE_TIMEOUT);
        assert_eq!(fixture.attempts.len(), expected_attempt_count);
    }
    assert_eq!(fixture.attempts[0].cause, AttemptFailureCause::WorkerLost);
    assert_ne!(
        fixture.attempts[0].execution_id,
        fixture.attempts[1].execution_id
    );

    // A worker that is lost before it announces the start has not attempted the seed.
    assert_eq!(fixture.take_leases(&mut create_worker(100)).len(), 1);
    fixture.advance_time(LEASE_TIMEOUT);
    assert_eq!(fixture.attempts.len(), 2);
}

/// Fails each lease of `worker`, in the order in which the leader handles such an exchange.
pub(super) fn fail_leases(fixture: &mut Fixture, worker: &mut WorkerState) {
    fail_leases_with_cause(fixture, worker, AttemptFailureCause::Killed);
}

fn fail_leases_with_cause(
    fixture: &mut Fixture,
    worker: &mut WorkerState,
    cause: AttemptFailureCause,
) {
    for HeldLease { lease, .. } in std::mem::take(&mut worker.leases) {
        let mut batch = RecordBatch::new(lease.campaign, worker.machine);
        batch.attempts = Vec::from_iter(lease.seeds.iter().map(|seed| AttemptRecord {
            location: None,
            seed,
            execution_id: ExecutionId(lease.attempt_count.into()),
            task: TaskKind::Execute,
            cause,
            message: String::new(),
        }));
        fixture.scheduler.observe_batch(&mut batch, fixture.now);
        fixture.save_attempts(lease.campaign, batch.attempts);
    }
}

#[test]
fn machine_that_fails_every_execution_exhausts_no_seed_beside_a_slow_one() {
    let mut fixture = Fixture::new();
    fixture.execution_duration = Duration::from_secs(10);
    fixture.add_seeds(20);
    let mut slow_worker = create_worker(1);
    let mut faulty_worker = create_worker(2);
    fixture.take_leases(&mut slow_worker);
    for second in 0..500 {
        if second % 10 == 0 {
            fixture.save_results(&mut slow_worker, 1);
        }
        fixture.take_leases(&mut slow_worker);
        for _ in 0..5 {
            fixture.take_leases(&mut faulty_worker);
            fail_leases(&mut fixture, &mut faulty_worker);
        }
        fixture.advance_time(Duration::from_secs(1));
    }
    assert_eq!(
        fixture.saved_attempts.values().map(BTreeSet::len).max(),
        Some(1)
    );
    assert_eq!(fixture.count_pending_seeds(), 0);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn any_number_of_faulty_machines_exhausts_no_seed_beside_a_healthy_one(
        faulty_count in 2..12u64,
        execution_seconds in 1..12u64,
        // When each faulty machine joins, and for how many seconds it works before it fails.
        histories in prop::collection::vec((0..20u64, prop_oneof![Just(0), 0..3u64]), 12),
        leader_change_second in 0..60u64,
    ) {
        let mut fixture = Fixture::new();
        fixture.execution_duration = Duration::from_secs(execution_seconds);
        fixture.add_seeds(40);
        let mut healthy_worker = create_worker(0);
        let mut faulty_workers: Vec<_> = (1..=faulty_count).map(create_worker).collect();
        fixture.take_leases(&mut healthy_worker);
        for second in 1..=100 * execution_seconds {
            if second == leader_change_second {
                fixture.change_leader();
            }
            if second % execution_seconds == 0 {
                fixture.save_results(&mut healthy_worker, 1);
            }
            fixture.take_leases(&mut healthy_worker);
            for (worker, &(start, healthy_seconds)) in faulty_workers.iter_mut().zip(&histories) {
                if second < start {
                    continue;
                }
                fixture.take_leases(worker);
                if second < start + healthy_seconds {
                    fixture.save_results(worker, u64::MAX);
                } else if !worker.leases.is_empty() {
                    fail_leases(&mut fixture, worker);
                }
            }
            fixture.advance_time(Duration::from_secs(1));
        }
        let max_attempt_count = fixture.saved_attempts.values().map(BTreeSet::len).max();
        prop_assert!(max_attempt_count < Some(MAX_ATTEMPT_COUNT));
        prop_assert_eq!(fixture.count_pending_seeds(), 0);
    }
}

/// Returns the most attempts of one seed after `faulty_count` machines have begun to fail with `cause`.
fn count_attempts_beside_a_healthy_machine(cause: AttemptFailureCause, faulty_count: u64) -> usize {
    let mut fixture = Fixture::new();
    fixture.add_seeds(100);
    let mut workers: Vec<_> = (0..=faulty_count).map(create_worker).collect();
    fixture.run_round(&mut workers);
    fixture.take_leases(&mut workers[0]);
    for worker in &mut workers[1..] {
        fixture.take_leases(worker);
        fail_leases_with_cause(&mut fixture, worker, cause);
        // This request releases the failed lease.
        fixture.send_request(worker);
    }
    for _ in 0..400 {
        fixture.run_round(&mut workers[..1]);
    }
    assert_eq!(fixture.count_pending_seeds(), 0);
    fixture
        .saved_attempts
        .values()
        .map(BTreeSet::len)
        .max()
        .unwrap()
}

#[test]
fn machines_that_fail_after_a_result_exhaust_no_seed_beside_a_healthy_one() {
    for (cause, expected_count) in [
        (AttemptFailureCause::Killed, MAX_ATTEMPT_COUNT - 1),
        (AttemptFailureCause::CpuTimeout, MAX_ATTEMPT_COUNT - 1),
        (AttemptFailureCause::HandlerTimeout, 1),
        (AttemptFailureCause::MemoryLimit, 1),
    ] {
        // The first failed lease has 4 seeds, so each fails on 4 or 5 machines.
        let attempt_count = count_attempts_beside_a_healthy_machine(cause, 16);
        assert_eq!(attempt_count, expected_count, "{cause:?}");
    }
}

#[test]
fn hang_on_many_machines_is_decided_without_trying_the_others() {
    let cause = AttemptFailureCause::HandlerTimeout;
    // The 18th faulty machine is the sixth on which one of the 4 seeds fails.
    assert_eq!(count_attempts_beside_a_healthy_machine(cause, 17), 1);
    assert_eq!(count_attempts_beside_a_healthy_machine(cause, 18), 2);
}

#[test]
fn lost_worker_is_not_the_last_attempt_beside_a_healthy_machine() {
    let mut fixture = Fixture::new();
    let campaign = fixture.add_seeds(1);
    for number in 0..8 {
        if number == 5 {
            // A machine with a lease of another seed.
            let machines = &mut fixture
                .scheduler
                .campaigns
                .get_mut(&campaign)
                .unwrap()
                .machines;
            machines.add_lease(create_worker(100).machine);
        }
        let mut worker = create_worker(number);
        let machines = &mut fixture
            .scheduler
            .campaigns
            .get_mut(&campaign)
            .unwrap()
            .machines;
        machines.record_result(worker.machine);
        assert_eq!(fixture.take_leases(&mut worker).len(), 1);
        fixture.send_request(&mut worker);
        fixture.advance_time(LEASE_TIMEOUT);
    }
    assert_eq!(fixture.attempts.len(), MAX_ATTEMPT_COUNT - 1);
}

#[test]
fn seed_that_fails_on_every_machine_gets_all_its_attempts() {
    let mut fixture = Fixture::new();
    let campaign = fixture.add_seeds(1);
    let mut workers = [1, 2, 3, 4].map(create_worker);
    for _ in 0..MAX_ATTEMPT_COUNT {
        for worker in &mut workers {
            fixture.take_leases(worker);
            fail_leases(&mut fixture, worker);
        }
    }
    assert!(fixture.saved_attempts[&(campaign, Seed(0))].len() >= MAX_ATTEMPT_COUNT);
}

#[test]
fn machine_of_a_failed_attempt_reruns_it_if_no_other_does() {
    let mut fixture = Fixture::new();
    fixture.add_seeds(1);
    let mut busy_worker = create_worker(1);
    let mut worker = create_worker(2);
    fixture.take_leases(&mut busy_worker);
    fixture.take_leases(&mut worker);
    fixture.save_results(&mut busy_worker, 1);
    fail_leases(&mut fixture, &mut worker);
    for expected_lease_count in [0, 0, 0, 0, 0, 1] {
        // It keeps the build, but has no idle job slot.
        busy_worker.sequence += 1;
        busy_worker.idle_job_count = 0;
        fixture
            .scheduler
            .handle_exchange(busy_worker.clone(), fixture.now);
        assert_eq!(fixture.take_leases(&mut worker).len(), expected_lease_count);
        fixture.advance_time(Duration::from_secs(1));
    }
}

#[test]
fn stalled_leader_expires_no_worker() {
    let mut fixture = Fixture::new();
    fixture.add_seeds(1);
    fixture.take_leases(&mut create_worker(1));
    fixture.now += 10 * LEASE_TIMEOUT;
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(fixture.scheduler.get_fleet_status().lease_count, 1);
}

#[test]
fn reannounced_leases_are_not_restarted_after_a_leader_change() {
    let mut fixture = Fixture::new();
    fixture.add_seeds(1);
    let mut workers = [create_worker(1), create_worker(2), create_worker(3)];
    let leases: Vec<_> = workers
        .iter_mut()
        .flat_map(|worker| fixture.take_leases(worker))
        .collect();
    assert_eq!(leases.len(), 2);
    fixture.change_leader();
    for _ in 0..20 {
        for index in [0, 2, 1] {
            assert_eq!(fixture.take_leases(&mut workers[index]), []);
        }
        fixture.advance_time(Duration::from_secs(1));
    }
    assert_eq!(workers.map(|worker| worker.leases.len()), [1, 1, 0]);
}

#[test]
fn straggler_is_hedged_once_and_revoked_when_the_hedge_wins() {
    let mut fixture = Fixture::new();
    fixture.add_seeds(3);
    let mut straggler = create_worker(1);
    let late_lease = fixture.take_leases(&mut straggler).remove(0);
    let mut others = [2, 3].map(|number| WorkerState {
        wait_millis: 3000,
        ..create_worker(number)
    });
    for _ in 0..10 {
        fixture.run_round(&mut others);
    }
    assert_eq!(fixture.count_pending_seeds(), 1);
    let mut hedges = Vec::new();
    for _ in 0..20 {
        fixture.advance_time(Duration::from_secs(1));
        assert!(fixture.send_request(&mut straggler).is_empty());
        hedges.extend(
            others
                .iter_mut()
                .flat_map(|worker| fixture.take_leases(worker)),
        );
    }
    assert_eq!(
        hedges.iter().map(|lease| lease.seeds).collect::<Vec<_>>(),
        [late_lease.seeds]
    );
    fixture.run_round(&mut others);
    assert_eq!(fixture.count_pending_seeds(), 0);
    assert_eq!(
        Vec::from_iter(fixture.coverage_counts.values().copied()),
        [1; 3]
    );
    assert_eq!(
        fixture.send_request(&mut straggler).revoked_leases,
        [late_lease.id]
    );
}

#[derive(Clone, Debug)]
enum Operation {
    Exchange,
    LoseReply,
    SaveResults(u64),
    RestartWorker,
    AdvanceTime(u64),
    ChangeLeader,
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        8 => Just(Operation::Exchange),
        2 => Just(Operation::LoseReply),
        6 => (1..5u64).prop_map(Operation::SaveResults),
        1 => Just(Operation::RestartWorker),
        3 => (0..7000u64).prop_map(Operation::AdvanceTime),
        1 => Just(Operation::ChangeLeader),
    ]
}

proptest! {
    #[test]
    fn every_seed_is_decided_once_the_faults_stop(
        operations in prop::collection::vec((0..3usize, generate_operation()), 0..150),
    ) {
        let mut fixture = Fixture::new();
        fixture.add_seeds(40);
        fixture.add_campaign("other", "other", SeedRange { first: Seed(u64::MAX - 6), count: 7 });
        let start_worker = |number| {
            WorkerState { job_count: 2, prefetch_count: 1, wait_millis: 2000, ..create_worker(number) }
        };
        let mut workers = [0, 1, 2].map(start_worker);
        for (number, (index, operation)) in (3..).zip(operations) {
            let worker = &mut workers[index];
            match operation {
                Operation::Exchange => drop(fixture.take_leases(worker)),
                Operation::LoseReply => drop(fixture.send_request(worker)),
                Operation::SaveResults(max_count) => fixture.save_results(worker, max_count),
                Operation::RestartWorker => *worker = start_worker(number),
                Operation::AdvanceTime(millis) => fixture.advance_time(Duration::from_millis(millis)),
                Operation::ChangeLeader => fixture.change_leader(),
            }
        }
        for _ in 0..400 {
            fixture.run_round(&mut workers[..1]);
        }
        prop_assert_eq!(fixture.count_pending_seeds(), 0);
        prop_assert_eq!(fixture.coverage_counts.len(), 47, "each seed has coverage");
        let fleet = fixture.scheduler.get_fleet_status();
        prop_assert_eq!((fleet.worker_count, fleet.job_count, fleet.lease_count), (1, 2, 0));
        prop_assert!(fixture.scheduler.campaigns.list_campaigns().all(|(_, campaign)| campaign.lease_count == 0));
        let campaigns = &fixture.scheduler.campaigns;
        prop_assert_eq!(campaigns.get_backlog(), &campaigns.rebuild_backlog());
    }
}
