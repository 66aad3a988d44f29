//! The work for one lease or one new task depends neither on the campaigns nor on the waiting workers.

use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, SeedRange};
use syncsim_farm::message::{BuildKey, BuildState, HeldBuild, WorkerState};

use super::fixture::{Fixture, MANY_SEEDS, create_worker};
use crate::scheduler::exchange::MAX_TICK_MISS_COUNT;

const TEAM_COUNT: u64 = 10;

fn count_lookups(fixture: &mut Fixture, run: impl FnOnce(&mut Fixture)) -> u64 {
    fixture.scheduler.campaigns.lookup_count.set(0);
    run(fixture);
    fixture.scheduler.campaigns.lookup_count.get()
}

fn hold_build(fixture: &Fixture, campaign: CampaignId, state: BuildState) -> Vec<HeldBuild> {
    let key = BuildKey::from(&fixture.definitions[&campaign].spec);
    vec![HeldBuild { key, state }]
}

fn add_waiting_worker(fixture: &mut Fixture, number: u64, builds: Vec<HeldBuild>) {
    let mut worker = WorkerState {
        wait_millis: 3_000,
        builds,
        ..create_worker(number)
    };
    assert!(fixture.send_request(&mut worker).is_empty());
}

#[test]
fn lease_visits_as_many_campaigns_in_a_backlog_of_thousands_as_in_one_of_hundreds() {
    for has_distinct_builds in [false, true] {
        let [small_count, large_count] = [400, 4_000].map(|campaign_count| {
            let mut fixture = Fixture::new();
            for index in 0..campaign_count {
                let team = format!("team-{}", index % TEAM_COUNT);
                let build = if has_distinct_builds {
                    index.to_string()
                } else {
                    team.clone()
                };
                let seeds = SeedRange {
                    first: Seed(0),
                    count: if index < TEAM_COUNT { 50_000 } else { 500 },
                };
                fixture.add_campaign(&team, &build, seeds);
            }
            let mut workers = Vec::from_iter((0..40).map(create_worker));
            count_lookups(&mut fixture, |fixture| {
                for _ in 0..10 {
                    assert_eq!(fixture.run_round(&mut workers).len(), workers.len());
                }
            })
        });
        assert!(
            large_count <= small_count * 11 / 10,
            "{small_count} {large_count}"
        );
    }
}

#[test]
fn thousands_of_blocked_campaigns_cost_a_tick_no_more_than_one() {
    let [small_count, large_count] = [1, 4_000].map(|campaign_count| {
        let mut fixture = Fixture::new();
        for _ in 0..campaign_count {
            fixture.add_campaign("notes", "rejected", MANY_SEEDS);
        }
        let rejection = BuildState::Rejected("no python".to_owned());
        let builds = hold_build(&fixture, CampaignId(0), rejection);
        for number in 0..100 {
            add_waiting_worker(&mut fixture, number, builds.clone());
        }
        let list_waiting_workers = |fixture: &Fixture| {
            Vec::from_iter(
                fixture
                    .scheduler
                    .fleet
                    .get_waiting_workers(None)
                    .values()
                    .copied(),
            )
        };
        let mut expected_workers = list_waiting_workers(&fixture);
        expected_workers.rotate_left(MAX_TICK_MISS_COUNT);
        let lookup_count = count_lookups(&mut fixture, |fixture| {
            fixture.scheduler.serve_remaining_tasks(fixture.now);
        });
        assert_eq!(list_waiting_workers(&fixture), expected_workers);
        lookup_count
    });
    assert!(small_count > 0);
    assert_eq!(large_count, small_count);
}

#[test]
fn new_task_goes_to_the_waiting_holder_of_its_build_behind_any_number_of_others() {
    let [small_count, large_count] = [10, 2_000].map(|worker_count| {
        let mut fixture = Fixture::new();
        let campaign = fixture.add_seeds(1);
        fixture.apply_event(crate::scheduler::SchedulerEvent::CampaignRemoved { campaign });
        let queue = fixture.add_queue(campaign);
        for number in 0..worker_count {
            add_waiting_worker(&mut fixture, number, Vec::new());
        }
        let builds = hold_build(&fixture, campaign, BuildState::Ready);
        add_waiting_worker(&mut fixture, worker_count, builds);
        let lookup_count = count_lookups(&mut fixture, |fixture| {
            fixture.add_queue_task(queue, 0);
            fixture.scheduler.serve_new_tasks(fixture.now);
        });
        let [(worker, response)] = &fixture.scheduler.replies[..] else {
            panic!("{:?}", fixture.scheduler.replies);
        };
        assert_eq!((worker.0, response.leases.len()), (worker_count, 1));
        lookup_count
    });
    assert_eq!(large_count, small_count);
}

#[test]
fn build_behind_thousands_that_a_worker_cannot_run_is_offered() {
    let mut fixture = Fixture::new();
    for index in 0..2_000 {
        let id = fixture.add_campaign("notes", &index.to_string(), MANY_SEEDS);
        let campaign = fixture.scheduler.campaigns.get_mut(&id).unwrap();
        campaign.definition.spec.protocol_version.0 = u8::MAX;
    }
    let runnable = fixture.add_seeds(MANY_SEEDS.count);
    let mut worker = create_worker(1);
    let lease = (0..10).find_map(|_| fixture.take_leases(&mut worker).pop());
    assert_eq!(lease.unwrap().campaign, runnable);
}
