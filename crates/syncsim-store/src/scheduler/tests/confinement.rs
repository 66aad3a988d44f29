//! Which campaigns a worker without confinement gets.

use syncsim_farm::id::{CampaignId, SeedRange};
use syncsim_farm::message::{FarmError, WorkerState};
use syncsim_runner::ContainmentLevel;

use super::fixture::{Fixture, create_worker};

const PROBLEM: &str = "the host lacks Landlock";

fn create_unconfined_worker() -> WorkerState {
    WorkerState {
        confinement_problem: Some(PROBLEM.into()),
        ..create_worker(1)
    }
}

fn check_submission(fixture: &Fixture, campaign: CampaignId) -> Result<(), FarmError> {
    let spec = &fixture.scheduler.campaigns[&campaign].definition.spec;
    fixture.scheduler.check_confinement(spec)
}

#[test]
fn unconfined_worker_gets_a_native_build_only_from_a_single_or_trusting_team() {
    use ContainmentLevel::{Full, Wasm};
    for (team_count, has_trust, level, is_allowed) in [
        (Some(1), false, Full, true),
        (Some(2), false, Full, false),
        (None, false, Full, false),
        (Some(2), true, Full, true),
        (Some(2), false, Wasm, true),
    ] {
        let mut fixture = Fixture::new();
        fixture.scheduler.certified_team_count = team_count;
        fixture.scheduler.config.teams_trust_each_other = has_trust;
        let id = fixture.add_seeds(10);
        let campaign = fixture.scheduler.campaigns.get_mut(&id).unwrap();
        campaign.definition.spec.environment.containment_level = level;
        let response = fixture.send_request(&mut create_unconfined_worker());
        let case = format!("{team_count:?} teams, trust {has_trust}, level {level}");
        assert_eq!(!response.is_empty(), is_allowed, "{case}");
        assert_eq!(check_submission(&fixture, id).is_ok(), is_allowed, "{case}");
    }
}

#[test]
fn campaign_waits_for_a_confined_worker_and_says_why() {
    let mut fixture = Fixture::new();
    fixture.scheduler.certified_team_count = Some(0);
    let seeds = SeedRange::from_seed(Default::default());
    let campaign = fixture.add_campaign("red", "first", seeds);
    fixture.add_campaign("blue", "second", seeds);
    assert_eq!(check_submission(&fixture, campaign), Ok(()));

    assert!(
        fixture
            .send_request(&mut create_unconfined_worker())
            .is_empty()
    );
    let status = fixture.scheduler.get_scheduling_status(campaign).unwrap();
    assert!(status.rejection_reason.unwrap().contains(PROBLEM));
    let error = check_submission(&fixture, campaign).unwrap_err();
    assert!(error.to_string().contains(PROBLEM), "{error}");

    assert!(!fixture.take_leases(&mut create_worker(2)).is_empty());
    assert_eq!(check_submission(&fixture, campaign), Ok(()));
}
