//! Priorities within a team, and short campaigns on workers without memory for a shared slot.

use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, SeedRange};
use syncsim_farm::message::{Lease, Timing, WorkerState};

use super::fixture::{Fixture, MANY_SEEDS, create_worker};
use crate::scheduler::SchedulerEvent;

const FEW_SEEDS: SeedRange = SeedRange {
    first: Seed(0),
    count: 20,
};

fn set_priority(fixture: &mut Fixture, id: CampaignId, priority: i32) {
    let campaign = fixture.scheduler.campaigns.get_mut(&id).unwrap();
    campaign.definition.spec.priority = priority;
}

fn count_leases(leases: &[Lease], id: CampaignId) -> usize {
    leases.iter().filter(|lease| lease.campaign == id).count()
}

#[test]
fn higher_priority_takes_its_teams_slots_and_none_of_another_team() {
    let mut fixture = Fixture::new();
    let older = fixture.add_campaign("notes", "build", MANY_SEEDS);
    let other_team = fixture.add_campaign("search", "build", MANY_SEEDS);
    let urgent = fixture.add_campaign("notes", "build", MANY_SEEDS);
    let short = fixture.add_campaign("notes", "build", FEW_SEEDS);
    set_priority(&mut fixture, urgent, 1);
    let leases = fixture.take_leases(&mut WorkerState {
        job_count: 16,
        ..create_worker(1)
    });
    let counts = [older, other_team, urgent, short].map(|id| count_leases(&leases, id));
    assert_eq!(counts, [0, 8, 8, 0]);
}

#[test]
fn task_queue_is_served_beside_a_campaign_of_any_priority() {
    let mut fixture = Fixture::new();
    let campaign = fixture.add_campaign("notes", "build", MANY_SEEDS);
    set_priority(&mut fixture, campaign, i32::MAX);
    let queue = fixture.add_queue(campaign);
    fixture.add_queue_task(queue, 0);
    let leases = fixture.take_leases(&mut WorkerState {
        job_count: 2,
        ..create_worker(1)
    });
    assert_eq!(count_leases(&leases, queue), 1);
}

#[test]
fn short_campaign_gets_half_of_its_teams_share_before_any_lease_of_that_team_ends() {
    let mut fixture = Fixture::new();
    fixture.add_campaign("notes", "build", MANY_SEEDS);
    let other = fixture.add_campaign("search", "build", MANY_SEEDS);
    let mut worker = WorkerState {
        job_count: 24,
        ..create_worker(1)
    };
    fixture.take_leases(&mut worker);
    let short = fixture.add_campaign("notes", "build", FEW_SEEDS);
    let timing = Timing {
        execution_count: 1,
        wall_micros: 5_000_000,
    };
    worker.timings.push((short, timing));
    let mut leases = Vec::new();
    for _ in 0..10 {
        let mut held_leases = worker.leases.iter();
        let index = held_leases.position(|held| held.lease.campaign == other);
        worker.leases.remove(index.unwrap());
        leases.extend(fixture.take_leases(&mut worker));
    }
    assert_eq!(count_leases(&leases, short), 4);
}

#[test]
fn short_campaign_borrows_a_hundredth_of_the_fleet_beyond_half_of_its_teams_share() {
    let mut fixture = Fixture::new();
    let night = fixture.add_campaign("notes", "build", MANY_SEEDS);
    let other = fixture.add_campaign("search", "build", MANY_SEEDS);
    let seeds = SeedRange {
        count: 200,
        ..FEW_SEEDS
    };
    let short = fixture.add_campaign("notes", "build", seeds);
    let timing = Timing {
        execution_count: 1,
        wall_micros: 5_000_000,
    };
    let mut worker = WorkerState {
        job_count: 404,
        timings: Vec::from([night, other, short].map(|id| (id, timing))),
        ..create_worker(1)
    };
    let leases = fixture.take_leases(&mut worker);
    let counts = [night, other, short].map(|id| count_leases(&leases, id));
    assert_eq!(counts, [100, 200, 104]);
}

#[test]
fn team_borrows_a_sixteenth_of_the_fleet_for_two_minutes_and_again_after_a_pause() {
    let mut fixture = Fixture::new();
    let add_night = |index| fixture.add_campaign(&format!("team-{index}"), "build", MANY_SEEDS);
    let mut campaigns = Vec::from_iter((0..50).map(add_night));
    let seeds = SeedRange {
        count: 10_000,
        ..FEW_SEEDS
    };
    let short = fixture.add_campaign("team-0", "build", seeds);
    campaigns.push(short);
    let timing = Timing {
        execution_count: 1,
        wall_micros: 5_000_000,
    };
    let mut worker = WorkerState {
        job_count: 400,
        timings: campaigns.iter().map(|&id| (id, timing)).collect(),
        ..create_worker(1)
    };
    let mut lease_all_slots = |fixture: &mut Fixture, second_count| {
        worker.leases.clear();
        let count = count_leases(&fixture.take_leases(&mut worker), short);
        run_seconds(fixture, &mut worker, second_count);
        count
    };
    // A share is 8 slots. Half of it and a hundredth of the fleet are 4 each.
    let counts = [110, 20, 100, 1].map(|seconds| lease_all_slots(&mut fixture, seconds));
    assert_eq!(counts, [25, 25, 8, 8]);
    fixture.apply_event(SchedulerEvent::CampaignRemoved { campaign: short });
    run_seconds(&mut fixture, &mut worker, 10);
    let next = fixture.add_campaign("team-0", "build", seeds);
    worker.leases.clear();
    worker.timings.push((next, timing));
    assert_eq!(count_leases(&fixture.take_leases(&mut worker), next), 25);
}

/// Returns a worker whose 4 slots have executions of 10 minutes, and their campaign.
fn fill_worker(fixture: &mut Fixture) -> (WorkerState, CampaignId) {
    let night = fixture.add_campaign("notes", "night", MANY_SEEDS);
    let timing = Timing {
        execution_count: 1,
        wall_micros: 600_000_000,
    };
    let mut worker = WorkerState {
        job_count: 4,
        timings: vec![(night, timing)],
        ..create_worker(1)
    };
    assert_eq!(fixture.take_leases(&mut worker).len(), 4);
    worker.displaceable_job_count = 4;
    assert_eq!(run_seconds(fixture, &mut worker, 30), []);
    (worker, night)
}

fn run_seconds(fixture: &mut Fixture, worker: &mut WorkerState, count: u32) -> Vec<Lease> {
    let run_second = |_| {
        fixture.advance_time(Duration::from_secs(1));
        fixture.take_leases(worker)
    };
    (0..count).flat_map(run_second).collect()
}

#[test]
fn short_campaign_displaces_long_executions_within_seconds_and_each_only_once() {
    for team in ["notes", "other"] {
        let mut fixture = Fixture::new();
        let (mut worker, night) = fill_worker(&mut fixture);
        let mut displacement_counts = Vec::new();
        for round in 0..6 {
            let short = fixture.add_campaign(team, "short", FEW_SEEDS);
            let leases = run_seconds(&mut fixture, &mut worker, 4);
            assert_eq!(count_leases(&leases, short), leases.len());
            assert_eq!(worker.leases.len(), 4);
            displacement_counts.push(leases.len());
            fixture.apply_event(SchedulerEvent::CampaignRemoved { campaign: short });
            fixture
                .definitions
                .get_mut(&short)
                .unwrap()
                .spec
                .seeds
                .count = 0;
            let leases = run_seconds(&mut fixture, &mut worker, 2);
            assert!(leases.iter().all(|lease| lease.campaign == night));
            assert!(leases.iter().all(|lease| lease.was_displaced));
            if round == 4 {
                fixture.change_leader();
                run_seconds(&mut fixture, &mut worker, 3);
            }
        }
        assert!((1..=2).contains(&displacement_counts[0]), "{team}");
        // A seed's two executions share their mark.
        assert!(displacement_counts.iter().sum::<usize>() <= 4, "{team}");
        assert_eq!(displacement_counts[4..], [0, 0], "{team}");
    }
}

#[test]
fn short_campaign_starts_beside_a_night_of_its_team_that_has_no_lease() {
    let mut fixture = Fixture::new();
    let (mut worker, _) = fill_worker(&mut fixture);
    fixture.add_campaign("other", "another night", MANY_SEEDS);
    assert_eq!(run_seconds(&mut fixture, &mut worker, 10), []);
    let short = fixture.add_campaign("other", "short", FEW_SEEDS);
    let leases = run_seconds(&mut fixture, &mut worker, 10);
    assert_eq!((leases.len(), count_leases(&leases, short)), (2, 2));
}

#[test]
fn long_campaign_displaces_nothing() {
    let mut fixture = Fixture::new();
    let (mut worker, _) = fill_worker(&mut fixture);
    fixture.add_campaign("other", "another night", MANY_SEEDS);
    assert_eq!(run_seconds(&mut fixture, &mut worker, 10), []);
}
