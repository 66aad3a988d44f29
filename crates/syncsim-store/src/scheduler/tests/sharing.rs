//! A short campaign runs beside long executions, and a long one waits.

use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, Digest, SeedRange};
use syncsim_farm::message::{BuildKey, CampaignSpec, Timing, WorkerState};

use super::fixture::{Fixture, MANY_SEEDS, create_worker};
use crate::scheduler::SchedulerEvent;

/// Returns how many leases a campaign of `team` gets from a worker whose 8 slots have 90 s seeds.
fn count_shared_leases(
    team: &str,
    seed_count: u64,
    execution_millis: Option<u64>,
    shared_job_count: u32,
) -> usize {
    let create_timing = |millis: u64| Timing {
        execution_count: 1,
        wall_micros: 1_000 * millis,
    };
    let mut fixture = Fixture::new();
    let long = fixture.add_campaign("notes", "long", MANY_SEEDS);
    let mut worker = WorkerState {
        job_count: 8,
        timings: vec![(long, create_timing(90_000))],
        ..create_worker(1)
    };
    assert_eq!(fixture.take_leases(&mut worker).len(), 8);
    fixture.advance_time(Duration::from_secs(2));
    worker.shared_job_count = shared_job_count;
    assert_eq!(fixture.take_leases(&mut worker), []);

    let first = Seed(0);
    let later = fixture.add_campaign(
        team,
        "later",
        SeedRange {
            first,
            count: seed_count,
        },
    );
    (worker.timings).extend(execution_millis.map(|millis| (later, create_timing(millis))));
    let leases = fixture.take_leases(&mut worker);
    assert!(leases.iter().all(|lease| lease.campaign == later));
    assert_eq!(worker.leases.len(), 8 + leases.len(), "no lease is revoked");
    leases.len()
}

#[test]
fn short_executions_get_a_shared_slot_for_each_long_one_that_the_worker_has_memory_for() {
    for team in ["notes", "other"] {
        for shared_job_count in [0, 3, 8] {
            let lease_count = count_shared_leases(team, 100, Some(10), shared_job_count);
            assert_eq!(lease_count, shared_job_count as usize);
        }
    }
}

#[test]
fn unmeasured_campaign_gets_one_shared_slot_in_eight_and_a_slow_one_none() {
    for team in ["notes", "other"] {
        assert_eq!(count_shared_leases(team, 100, None, 8), 1);
        assert_eq!(count_shared_leases(team, 100, Some(60_000), 8), 0);
    }
}

#[test]
fn large_campaign_waits_for_the_older_one_of_its_team_only() {
    assert_eq!(count_shared_leases("notes", 10_000_000, Some(5_000), 8), 0);
    assert_eq!(count_shared_leases("other", 10_000_000, Some(5_000), 8), 8);
}

#[test]
fn consecutive_tasks_of_a_queue_keep_their_slot_until_the_client_pauses() {
    let mut fixture = Fixture::new();
    let long = fixture.add_campaign("notes", "long", MANY_SEEDS);
    let mut workers = [create_worker(1), create_worker(2)];
    fixture.run_round(&mut workers);
    let [busy_worker, worker] = &mut workers;
    assert_eq!(fixture.take_leases(busy_worker).len(), 1);
    let queue = fixture.add_queue(long);
    worker.prefetch_count = 1;
    for index in 0..3 {
        fixture.add_queue_task(queue, index);
        let leases = fixture.take_leases(worker);
        assert_eq!(
            Vec::from_iter(leases.iter().map(|lease| lease.campaign)),
            [queue]
        );
        worker.leases.clear();
        fixture.apply_event(SchedulerEvent::SeedsDecided {
            campaign: queue,
            seeds: leases[0].seeds,
        });
        assert_eq!(fixture.take_leases(worker), []);
    }
    fixture.advance_time(Duration::from_millis(50));
    assert_eq!(fixture.take_leases(worker)[0].campaign, long);
}

#[test]
fn any_waiting_task_replaces_a_speculative_one_that_has_run_for_a_second() {
    let add_tasks: [fn(&mut Fixture, CampaignId); 3] = [
        |fixture, _| _ = fixture.add_campaign("other", "other build", MANY_SEEDS),
        |fixture, campaign| fixture.add_failure(campaign, 0, "kind"),
        |fixture, campaign| {
            let queue = fixture.add_queue(campaign);
            fixture.add_queue_task(queue, 0);
        },
    ];
    for add_task in add_tasks {
        let mut fixture = Fixture::new();
        let campaign = fixture.add_seeds(1);
        let mut workers = [1, 2].map(create_worker);
        fixture.run_round(&mut workers);
        let mut definition = fixture.definitions[&campaign].clone();
        definition.spec = CampaignSpec::for_queue(BuildKey::from(&definition.spec));
        let queue = CampaignId::from_speculative_queue_digest(Digest([1; 32]));
        fixture.apply_event(SchedulerEvent::CampaignAdded {
            campaign: queue,
            definition: definition.into(),
        });
        fixture.add_queue_task(queue, 0);
        let worker = &mut workers[0];
        assert_eq!(fixture.take_leases(worker)[0].campaign, queue);
        add_task(&mut fixture, campaign);
        fixture.advance_time(Duration::from_millis(500));
        assert_eq!(fixture.take_leases(worker), []);
        fixture.advance_time(Duration::from_millis(500));
        fixture.take_leases(worker);
        let leases = worker.leases.iter();
        let is_speculative = Vec::from_iter(leases.map(|held| held.lease.campaign == queue));
        assert_eq!(is_speculative, [false]);
    }
}
