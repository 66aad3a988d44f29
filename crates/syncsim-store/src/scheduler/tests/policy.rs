//! Who gets which work while nothing fails.

use std::collections::BTreeMap;
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{MachineId, SeedRange};
use syncsim_farm::message::{BuildKey, BuildState, HeldBuild, Task, WorkerState};

use super::fixture::{Fixture, MANY_SEEDS, create_worker};
use crate::scheduler::{AttemptCounts, SchedulerEvent, SeedProgress};

fn create_workers(count: u64) -> Vec<WorkerState> {
    (0..count).map(create_worker).collect()
}

#[test]
fn each_seed_runs_exactly_twice_on_different_machines() {
    let mut fixture = Fixture::new();
    fixture.add_campaign(
        "notes",
        "build",
        SeedRange {
            first: Seed(u64::MAX - 499),
            count: 500,
        },
    );
    let mut workers = create_workers(3);
    let leases: Vec<_> = (0..200)
        .flat_map(|_| fixture.run_round(&mut workers))
        .collect();
    assert_eq!(fixture.count_pending_seeds(), 0);
    let repeated_machine_count = (fixture.results.values())
        .inspect(|machines| assert_eq!(machines.len(), 2))
        .filter(|machines| machines[0] == machines[1])
        .count();
    assert_eq!(repeated_machine_count, 0);
    let first_leases = leases
        .iter()
        .filter(|lease| lease.task == Task::Execute { is_first: true });
    assert_eq!(
        first_leases.map(|lease| lease.seeds.count).sum::<u64>(),
        500
    );
}

#[test]
fn preference_for_another_machine_expires() {
    let mut fixture = Fixture::new();
    let campaign = fixture.add_seeds(1);
    let mut worker = create_worker(1);
    let mut other = create_worker(2);
    fixture.run_round(std::slice::from_mut(&mut worker));
    let key = BuildKey::from(&fixture.definitions[&campaign].spec);
    other.builds.push(HeldBuild {
        key,
        state: BuildState::Preparing,
    });
    for _ in 0..61 {
        fixture.send_request(&mut other);
        assert_eq!(fixture.take_leases(&mut worker), []);
        fixture.advance_time(Duration::from_secs(1));
    }
    assert_eq!(fixture.take_leases(&mut worker).len(), 1);
}

#[test]
fn lease_is_a_second_of_measured_work_or_one_seed() {
    for (execution_millis, expected_count) in [(10, 100), (5000, 1)] {
        let mut fixture = Fixture::new();
        fixture.execution_duration = Duration::from_millis(execution_millis);
        fixture.add_campaign("notes", "build", MANY_SEEDS);
        let mut workers = [WorkerState {
            prefetch_count: 1,
            ..create_worker(1)
        }];
        let first_leases = fixture.run_round(&mut workers);
        assert_eq!(
            first_leases
                .iter()
                .map(|lease| lease.seeds.count)
                .collect::<Vec<_>>(),
            [1]
        );
        let rounds: Vec<_> = (0..20).map(|_| fixture.run_round(&mut workers)).collect();
        let max_count = rounds.iter().flatten().map(|lease| lease.seeds.count).max();
        assert_eq!(max_count, Some(expected_count));
        assert_eq!(
            rounds[19].len(),
            if expected_count > 1 { 2 } else { 1 },
            "prefetch"
        );
    }
}

#[test]
fn teams_share_workers_equally_however_many_campaigns_they_have() {
    let mut fixture = Fixture::new();
    for _ in 0..100 {
        fixture.add_campaign("flood", "flood", MANY_SEEDS);
    }
    let mut workers = create_workers(12);
    fixture.run_round(&mut workers);
    fixture.add_campaign("first", "first", MANY_SEEDS);
    fixture.add_campaign("second", "second", MANY_SEEDS);
    // The new builds spread within twice the settling time.
    (0..100).for_each(|_| drop(fixture.run_round(&mut workers)));
    let mut lease_counts = BTreeMap::<String, u64>::new();
    for lease in (0..30)
        .flat_map(|_| fixture.run_round(&mut workers))
        .collect::<Vec<_>>()
    {
        *lease_counts
            .entry(fixture.definitions[&lease.campaign].team.to_string())
            .or_default() += 1;
    }
    assert_eq!(lease_counts.len(), 3);
    assert!(
        lease_counts
            .values()
            .all(|count| (110..=130).contains(count)),
        "{lease_counts:?}"
    );
}

#[test]
fn team_with_tiny_campaigns_gets_as_much_time_as_one_with_long_leases() {
    let mut fixture = Fixture::new();
    let large = fixture.add_campaign("large", "build", MANY_SEEDS);
    for _ in 0..100 {
        fixture.add_campaign(
            "tiny",
            "build",
            SeedRange {
                first: Seed(0),
                count: 2,
            },
        );
    }
    let mut workers = [create_worker(1)];
    let mut execution_counts = [0, 0];
    for lease in (0..300)
        .flat_map(|_| fixture.run_round(&mut workers))
        .collect::<Vec<_>>()
    {
        execution_counts[usize::from(lease.campaign == large)] += lease.seeds.count;
    }
    assert!(
        execution_counts[0].abs_diff(execution_counts[1]) < 50,
        "{execution_counts:?}"
    );
}

#[test]
fn prefetching_does_not_starve_a_campaign_of_long_seeds() {
    let mut fixture = Fixture::new();
    fixture.add_campaign("short", "build", MANY_SEEDS);
    let mut worker = WorkerState {
        prefetch_count: 1,
        ..create_worker(1)
    };
    fixture.run_round(std::slice::from_mut(&mut worker));
    assert_eq!(fixture.take_leases(&mut worker).len(), 2);
    let unmeasured = fixture.add_campaign("long", "build", MANY_SEEDS);
    worker.leases.remove(0);
    assert_eq!(fixture.take_leases(&mut worker), []);
    worker.leases.remove(0);
    assert_eq!(fixture.take_leases(&mut worker)[0].campaign, unmeasured);
}

#[test]
fn busy_fleet_downloads_a_build_only_on_its_fair_share_of_workers() {
    let mut fixture = Fixture::new();
    fixture.add_campaign("first", "first", MANY_SEEDS);
    let mut workers = create_workers(100);
    fixture.run_round(&mut workers);
    fixture.advance_time(Duration::from_secs(2));
    let large = fixture.add_campaign("second", "second", MANY_SEEDS);
    fixture.run_round(&mut workers);
    assert_eq!(
        fixture
            .scheduler
            .get_scheduling_status(large)
            .unwrap()
            .ready_worker_count,
        50
    );
}

#[test]
fn chunk_tree_gives_each_worker_at_most_three_children() {
    for (fanout, expected_root_count) in [(3, 3), (0, 1000)] {
        let mut fixture = Fixture::new();
        fixture.scheduler.config.chunk_tree_fanout = fanout;
        fixture.add_campaign("notes", "build", MANY_SEEDS);
        let mut child_counts = BTreeMap::<Option<String>, u64>::new();
        for mut worker in create_workers(1000) {
            let offer = fixture.send_request(&mut worker).build_offers.remove(0);
            assert!(offer.peer_addresses.len() <= 5);
            assert!(!offer.peer_addresses.contains(&worker.peer_address.unwrap()));
            *child_counts
                .entry(offer.peer_addresses.first().cloned())
                .or_default() += 1;
        }
        assert_eq!(child_counts.remove(&None), Some(expected_root_count));
        assert!(child_counts.values().all(|&count| count <= 3));
    }
}

#[test]
fn worker_that_rejects_the_build_gets_no_lease() {
    let mut fixture = Fixture::new();
    let campaign = fixture.add_seeds(10);
    let key = BuildKey::from(&fixture.definitions[&campaign].spec);
    let builds = vec![HeldBuild {
        key,
        state: BuildState::Rejected("no seccomp".to_owned()),
    }];
    assert!(
        fixture
            .send_request(&mut WorkerState {
                builds,
                ..create_worker(1)
            })
            .is_empty()
    );
    let status = fixture.scheduler.get_scheduling_status(campaign).unwrap();
    assert_eq!(status.rejection_reason.as_deref(), Some("no seccomp"));
}

#[test]
fn older_worker_gets_only_campaigns_of_its_version() {
    let mut fixture = Fixture::new();
    fixture.scheduler.certified_team_count = Some(1);
    let newer = fixture.add_seeds(10);
    let mut worker = WorkerState {
        protocol_version: ProtocolVersion::FIRST,
        ..create_worker(1)
    };
    assert!(fixture.send_request(&mut worker).is_empty());
    let status = fixture.scheduler.get_scheduling_status(newer).unwrap();
    assert!(status.rejection_reason.unwrap().contains("upgrade"));

    let older = fixture.add_seeds(10);
    let campaign = fixture.scheduler.campaigns.get_mut(&older).unwrap();
    campaign.definition.spec.protocol_version = ProtocolVersion::FIRST;
    assert_eq!(fixture.take_leases(&mut worker)[0].campaign, older);
    // It now holds the build of both campaigns.
    let count_ready_workers =
        |id| (fixture.scheduler.get_scheduling_status(id).unwrap()).ready_worker_count;
    assert_eq!([older, newer].map(count_ready_workers), [1, 0]);
}

#[test]
fn seed_that_timed_out_is_leased_alone_with_a_doubled_limit() {
    let mut fixture = Fixture::new();
    let campaign = fixture.add_seeds(1);
    let mut worker = create_worker(1);
    fixture.take_leases(&mut worker);
    let progress = SeedProgress {
        has_coverage: true,
        missing_result_count: 2,
        needs_separate_contexts: false,
        result_machine: None::<MachineId>,
        attempts: AttemptCounts {
            total_count: 1,
            cpu_timeout_count: 1,
            ..AttemptCounts::default()
        },
    };
    fixture.apply_event(SchedulerEvent::SeedProgressed {
        campaign,
        seed: Seed(0),
        progress,
    });
    worker.leases.clear();
    assert_eq!(fixture.take_leases(&mut worker)[0].timeout_count, 1);
}

#[test]
fn paused_leasing_renews_leases_but_grants_none() {
    let mut fixture = Fixture::new();
    fixture.add_seeds(10);
    let mut worker = create_worker(1);
    fixture.take_leases(&mut worker);
    fixture.scheduler.is_leasing_paused = true;
    worker.job_count = 4;
    assert_eq!(fixture.take_leases(&mut worker), []);
    assert_eq!(fixture.scheduler.get_fleet_status().lease_count, 1);
}

#[test]
fn removing_a_campaign_revokes_its_leases() {
    let mut fixture = Fixture::new();
    let campaign = fixture.add_seeds(10);
    let mut worker = create_worker(1);
    let lease = fixture.take_leases(&mut worker).remove(0);
    fixture.apply_event(SchedulerEvent::CampaignRemoved { campaign });
    assert_eq!(fixture.send_request(&mut worker).revoked_leases, [lease.id]);
}
