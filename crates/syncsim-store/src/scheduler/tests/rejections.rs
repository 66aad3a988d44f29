//! Work that a worker rejects holds nothing that other work needs.

use std::time::Duration;

use syncsim_farm::message::{BuildKey, BuildState, HeldBuild, WorkerState};

use super::fixture::{Fixture, MANY_SEEDS, create_worker};

/// Returns the builds that are offered to a worker which has forgotten all but those that it prepares.
fn take_offers(fixture: &mut Fixture, worker: &mut WorkerState) -> Vec<BuildKey> {
    (worker.builds).retain(|build| build.state == BuildState::Preparing);
    let offers = fixture.send_request(worker).build_offers;
    offers.iter().map(BuildKey::from).collect()
}

/// Rejects `keys`, and returns the offers in the reply.
fn reject_builds(
    fixture: &mut Fixture,
    worker: &mut WorkerState,
    keys: Vec<BuildKey>,
) -> Vec<BuildKey> {
    fixture.advance_time(Duration::from_secs(1));
    let reject = |key| HeldBuild {
        key,
        state: BuildState::Rejected("no python".to_owned()),
    };
    worker.builds = keys.into_iter().map(reject).collect();
    let offers = fixture.send_request(worker).build_offers;
    offers.iter().map(BuildKey::from).collect()
}

#[test]
fn rejected_builds_do_not_delay_another_build() {
    // Another team's build precedes even the untried builds of the team that has rejections.
    for (team, round_count) in [("search", 1), ("search", 40), ("notes", 40)] {
        let mut fixture = Fixture::new();
        for index in 0..20 {
            fixture.add_campaign("notes", &format!("rejected {index}"), MANY_SEEDS);
        }
        let mut worker = create_worker(1);
        let mut offers = take_offers(&mut fixture, &mut worker);
        for _ in 0..round_count {
            offers = reject_builds(&mut fixture, &mut worker, offers);
        }
        let campaign = fixture.add_campaign(team, "runnable", MANY_SEEDS);
        let expected = BuildKey::from(&fixture.definitions[&campaign].spec);
        assert_eq!(
            reject_builds(&mut fixture, &mut worker, offers)[0],
            expected
        );
    }
}

#[test]
fn rejected_builds_are_retried_in_turn_and_keep_their_reason() {
    let mut fixture = Fixture::new();
    let campaigns =
        ["a", "b", "c", "d"].map(|build| fixture.add_campaign("notes", build, MANY_SEEDS));
    let mut worker = create_worker(1);
    let mut offers = take_offers(&mut fixture, &mut worker);
    offers = reject_builds(&mut fixture, &mut worker, offers);
    for campaign in campaigns.iter().cycle().take(8) {
        let status = fixture
            .scheduler
            .get_scheduling_status(campaigns[0])
            .unwrap();
        assert_eq!(status.rejection_reason.as_deref(), Some("no python"));
        offers = reject_builds(&mut fixture, &mut worker, offers);
        assert_eq!(
            offers,
            [BuildKey::from(&fixture.definitions[campaign].spec)]
        );
    }
}

#[test]
fn worker_that_rejects_a_campaign_runs_the_others_of_its_build() {
    let mut fixture = Fixture::new();
    let [rejected, runnable] = [(); 2].map(|()| fixture.add_seeds(100));
    let mut worker = WorkerState {
        rejected_campaigns: vec![(rejected, "the limit is too low".to_owned())],
        ..create_worker(1)
    };
    assert_eq!(fixture.take_leases(&mut worker)[0].campaign, runnable);
    let get_reason = |id| {
        fixture
            .scheduler
            .get_scheduling_status(id)
            .unwrap()
            .rejection_reason
    };
    assert_eq!(
        get_reason(rejected).as_deref(),
        Some("the limit is too low")
    );
    assert_eq!(get_reason(runnable), None);
    let blocked = fixture
        .scheduler
        .find_blocked_team(&"notes".parse().unwrap());
    assert_eq!(blocked.unwrap().campaign_count, 1);
}
