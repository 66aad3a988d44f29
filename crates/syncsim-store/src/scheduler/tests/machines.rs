//! Which machines a task waits for, and what a waiting task leaves to others.

use std::collections::BTreeSet;
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{MachineId, SeedRange};
use syncsim_farm::limits::MAX_ATTEMPT_COUNT;
use syncsim_farm::message::{BuildKey, BuildState, HeldBuild, WorkerState};

use super::faults::fail_leases;
use super::fixture::{Fixture, MANY_SEEDS, create_worker};
use crate::scheduler::SchedulerEvent;

const ONE_SEED: SeedRange = SeedRange {
    first: Seed(0),
    count: 1,
};

/// Lets `faulty_worker` fail every lease for 20 s, while `update_other` runs once a second.
/// Returns the most attempts of one seed.
fn run_faulty_worker(
    fixture: &mut Fixture,
    faulty_worker: &mut WorkerState,
    mut update_other: impl FnMut(&mut Fixture),
) -> Option<usize> {
    for _ in 0..20 {
        update_other(fixture);
        for _ in 0..10 {
            fixture.take_leases(faulty_worker);
            fail_leases(fixture, faulty_worker);
        }
        fixture.advance_time(Duration::from_secs(1));
    }
    fixture.saved_attempts.values().map(BTreeSet::len).max()
}

#[test]
fn last_attempt_waits_for_a_machine_that_is_busy_with_another_campaign() {
    for busy_build in ["build", "other build"] {
        let mut fixture = Fixture::new();
        fixture.add_campaign("other", busy_build, ONE_SEED);
        let mut workers = [1, 2, 3].map(create_worker);
        let [busy_worker, second_worker, faulty_worker] = &mut workers;
        fixture.take_leases(busy_worker);
        fixture.take_leases(second_worker);
        fixture.save_results(second_worker, 1);
        fixture.send_request(second_worker);
        fixture.add_seeds(8);
        let attempt_count = run_faulty_worker(&mut fixture, faulty_worker, |fixture| {
            assert_eq!(fixture.take_leases(busy_worker), []);
        });
        assert_eq!(attempt_count, Some(MAX_ATTEMPT_COUNT - 1), "{busy_build}");
        assert_eq!(fixture.take_leases(faulty_worker), []);
        for _ in 0..20 {
            fixture.run_round(&mut workers[..1]);
        }
        assert_eq!(fixture.count_pending_seeds(), 0);
    }
}

#[test]
fn last_attempt_goes_to_the_only_untested_machine_although_the_others_are_healthy() {
    let mut fixture = Fixture::new();
    let campaign = fixture.add_seeds(1);
    let mut untested_worker = create_worker(1);
    untested_worker.job_count = 0;
    fixture.send_request(&mut untested_worker);
    let mut other_worker = create_worker(2);
    for _ in 0..MAX_ATTEMPT_COUNT {
        fixture.take_leases(&mut other_worker);
        fail_leases(&mut fixture, &mut other_worker);
    }
    let machines = &mut fixture
        .scheduler
        .campaigns
        .get_mut(&campaign)
        .unwrap()
        .machines;
    machines.record_result(other_worker.machine);
    assert_eq!(fixture.take_leases(&mut other_worker), []);
    untested_worker.job_count = 1;
    assert_eq!(fixture.take_leases(&mut untested_worker).len(), 1);
}

#[test]
fn last_attempt_waits_for_no_machine_that_cannot_run_the_campaign() {
    for is_too_old in [false, true] {
        let mut fixture = Fixture::new();
        let campaign = fixture.add_seeds(1);
        let key = BuildKey::from(&fixture.definitions[&campaign].spec);
        let mut other_worker = create_worker(1);
        let mut states = vec![BuildState::Preparing, BuildState::Rejected("reason".into())];
        if is_too_old {
            other_worker.protocol_version = ProtocolVersion::SECOND;
            states = vec![BuildState::Ready];
        }
        let attempt_count = run_faulty_worker(&mut fixture, &mut create_worker(2), |fixture| {
            if let Some(state) = states.pop() {
                let key = key.clone();
                other_worker.builds = vec![HeldBuild { key, state }];
            }
            fixture.send_request(&mut other_worker);
        });
        assert!(attempt_count >= Some(MAX_ATTEMPT_COUNT), "{is_too_old}");
    }
}

#[test]
fn second_execution_after_a_discard_waits_for_no_machine_that_is_too_old() {
    let mut fixture = Fixture::new();
    let campaign = fixture.add_seeds(1);
    fixture.apply_event(SchedulerEvent::MachineDiscarded {
        machine: MachineId(100),
        last_campaign: campaign,
    });
    let old_worker = WorkerState {
        protocol_version: ProtocolVersion::SECOND,
        builds: vec![HeldBuild {
            key: BuildKey::from(&fixture.definitions[&campaign].spec),
            state: BuildState::Ready,
        }],
        ..create_worker(1)
    };
    let mut workers = [old_worker, create_worker(2)];
    for _ in 0..200 {
        fixture.run_round(&mut workers);
    }
    assert_eq!(fixture.count_pending_seeds(), 0);
}

#[test]
fn campaign_that_no_worker_can_run_holds_back_no_short_one() {
    for is_rejected in [false, true] {
        let mut fixture = Fixture::new();
        let blocked = fixture.add_campaign("notes", "blocked", MANY_SEEDS);
        let mut worker = WorkerState {
            job_count: 4,
            ..create_worker(1)
        };
        let spec = &mut fixture
            .scheduler
            .campaigns
            .get_mut(&blocked)
            .unwrap()
            .definition
            .spec;
        match is_rejected {
            true => worker.builds.push(HeldBuild {
                key: BuildKey::from(&*spec),
                state: BuildState::Rejected("reason".into()),
            }),
            false => spec.protocol_version = ProtocolVersion(u8::MAX),
        }
        let long = fixture.add_campaign("notes", "build", MANY_SEEDS);
        let mut workers = [worker];
        fixture.run_round(&mut workers);
        let short = fixture.add_seeds(1);
        let leases = fixture.run_round(&mut workers);
        let campaigns = BTreeSet::from_iter(leases.iter().map(|lease| lease.campaign));
        assert_eq!(campaigns, [long, short].into());
    }
}

#[test]
fn teams_take_turns_although_each_task_outlasts_their_recent_usage() {
    let mut fixture = Fixture::new();
    fixture.execution_duration = Duration::from_secs(600);
    let campaigns = ["a", "b", "c"].map(|team| fixture.add_campaign(team, "build", MANY_SEEDS));
    let mut worker = create_worker(1);
    for expected in campaigns.repeat(3) {
        assert_eq!(fixture.take_leases(&mut worker)[0].campaign, expected);
        for _ in 0..600 {
            fixture.advance_time(Duration::from_secs(1));
            fixture.send_request(&mut worker);
        }
        fixture.save_results(&mut worker, u64::MAX);
    }
}

#[test]
fn later_boot_of_a_discarded_host_gets_only_later_campaigns() {
    let mut fixture = Fixture::new();
    let last_campaign = fixture.add_seeds(1);
    fixture.apply_event(SchedulerEvent::HostDiscarded {
        host: "faulty".into(),
        last_campaign,
    });
    let later = fixture.add_seeds(1);
    for (number, name, expected) in [(1, "faulty/later", later), (2, "other/boot", last_campaign)] {
        let mut worker = WorkerState {
            machine_name: Some(name.into()),
            ..create_worker(number)
        };
        assert_eq!(fixture.take_leases(&mut worker)[0].campaign, expected);
    }
}

#[test]
fn seed_gets_its_coverage_once_whichever_way_its_first_execution_is_lost() {
    let faults: [fn(&mut Fixture, &mut WorkerState); 4] = [
        |fixture, _| fixture.advance_time(Duration::from_secs(7)),
        |fixture, _| fixture.change_leader(),
        |fixture, worker| {
            fail_leases(fixture, worker);
            worker.job_count = 0;
            fixture.send_request(worker);
        },
        |fixture, worker| fixture.save_results(worker, 1),
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let mut fixture = Fixture::new();
        fixture.add_seeds(1);
        let mut workers = [1, 2].map(create_worker);
        fixture.take_leases(&mut workers[0]);
        fixture.take_leases(&mut workers[1]);
        inject_fault(&mut fixture, &mut workers[0]);
        fixture.save_results(&mut workers[1], 1);
        for _ in 0..400 {
            fixture.run_round(&mut workers[1..]);
        }
        assert_eq!(fixture.count_pending_seeds(), 0);
        let counts = Vec::from_iter(fixture.coverage_counts.into_values());
        assert_eq!(counts, [1], "fault {index}");
    }
}

#[test]
fn last_attempt_waits_for_a_machine_that_has_yet_to_find_the_new_leader() {
    let mut fixture = Fixture::new();
    fixture.add_seeds(1);
    let mut faulty_worker = create_worker(1);
    for _ in 1..MAX_ATTEMPT_COUNT {
        fixture.take_leases(&mut faulty_worker);
        fail_leases(&mut fixture, &mut faulty_worker);
    }
    assert_eq!(fixture.take_leases(&mut faulty_worker).len(), 1);
    fixture.change_leader();
    fail_leases(&mut fixture, &mut faulty_worker);
    let attempt_count = fixture.saved_attempts.values().map(BTreeSet::len).max();
    assert_eq!(attempt_count, Some(MAX_ATTEMPT_COUNT - 1));
}

#[test]
fn worker_that_is_lost_with_the_leader_counts_and_one_that_survives_does_not() {
    for is_worker_lost in [false, true] {
        let mut fixture = Fixture::new();
        fixture.add_seeds(1);
        fixture.change_leader();
        let mut worker = create_worker(0);
        for (number, attempt_count) in (1..).zip([0, 0, 0, 1, 2, 3]) {
            fixture.take_leases(&mut worker);
            fixture.send_request(&mut worker);
            assert_eq!(worker.leases.len(), 1);
            fixture.change_leader();
            if is_worker_lost {
                worker = create_worker(number);
                fixture.advance_time(Duration::from_secs(3));
                assert_eq!(fixture.take_leases(&mut worker), []);
            }
            for _ in 0..7 {
                fixture.send_request(&mut worker);
                fixture.advance_time(Duration::from_secs(1));
            }
            let expected = if is_worker_lost { attempt_count } else { 0 };
            assert_eq!(fixture.attempts.len(), expected);
        }
    }
}

#[test]
fn seed_gets_its_coverage_beside_a_second_execution_that_the_new_leader_does_not_know() {
    let mut fixture = Fixture::new();
    fixture.add_seeds(1);
    let mut workers = [1, 2, 3].map(create_worker);
    fixture.take_leases(&mut workers[0]);
    fixture.take_leases(&mut workers[1]);
    fixture.change_leader();
    for _ in 0..4 {
        fixture.take_leases(&mut workers[0]);
        fixture.take_leases(&mut workers[2]);
        fixture.advance_time(Duration::from_secs(1));
    }
    fixture.save_results(&mut workers[1], 1);
    fixture.save_results(&mut workers[2], 1);
    for _ in 0..400 {
        fixture.run_round(&mut workers[2..]);
    }
    assert_eq!(fixture.count_pending_seeds(), 0);
    assert_eq!(Vec::from_iter(fixture.coverage_counts.into_values()), [1]);
}

#[test]
fn second_executions_wait_for_a_slower_machine() {
    let mut fixture = Fixture::new();
    fixture.execution_duration = Duration::from_secs(1);
    fixture.add_seeds(20);
    let mut slow_worker = create_worker(1);
    let mut fast_worker = WorkerState {
        job_count: 8,
        ..create_worker(2)
    };
    for second in 0..1000 {
        if second % 40 == 39 {
            fixture.save_results(&mut slow_worker, 1);
        }
        fixture.take_leases(&mut slow_worker);
        fixture.take_leases(&mut fast_worker);
        fixture.save_results(&mut fast_worker, 1);
        fixture.advance_time(Duration::from_secs(1));
    }
    assert_eq!(fixture.count_pending_seeds(), 0);
    for machines in fixture.results.values() {
        assert_ne!(machines[0], machines[1]);
    }
}

#[test]
fn execution_of_a_lost_worker_avoids_the_machine_of_the_other_execution() {
    for has_result in [false, true] {
        let mut fixture = Fixture::new();
        fixture.add_seeds(1);
        let mut workers = [1, 2, 3].map(create_worker);
        fixture.take_leases(&mut workers[0]);
        fixture.take_leases(&mut workers[1]);
        workers[0].job_count = 2;
        fixture.save_results(&mut workers[0], has_result.into());
        let mut lease_counts = [0, 0];
        for _ in 0..10 {
            for (count, index) in lease_counts.iter_mut().zip([0, 2]) {
                *count += fixture.take_leases(&mut workers[index]).len();
            }
            fixture.advance_time(Duration::from_secs(1));
        }
        assert_eq!(lease_counts, [0, 1]);
    }
}

#[test]
fn machine_starts_a_bounded_number_of_seeds_that_wait_for_another() {
    let mut fixture = Fixture::new();
    fixture.execution_duration = Duration::from_secs(1);
    fixture.add_campaign("notes", "build", MANY_SEEDS);
    let mut slow_worker = create_worker(1);
    let mut fast_worker = WorkerState {
        job_count: 100,
        ..create_worker(2)
    };
    for _ in 0..50 {
        fixture.take_leases(&mut slow_worker);
        fixture.run_round(std::slice::from_mut(&mut fast_worker));
    }
    assert!(fixture.results.len() < 2000, "{}", fixture.results.len());
}
