//! Which executions may share code, and when a second one waits for the first result.

use syncsim_core::id::Seed;
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{CodeSharing, Lease};

use super::fixture::{Fixture, create_worker};
use crate::scheduler::{SchedulerEvent, SeedProgress};

const UNAUDITED_SEED: Seed = Seed(1);

fn add_sharing_campaign(fixture: &mut Fixture, seed_count: u64) -> CampaignId {
    let id = fixture.add_seeds(seed_count);
    let campaign = fixture.scheduler.campaigns.get_mut(&id).unwrap();
    campaign.definition.spec.code_sharing = CodeSharing::ByPlan;
    id
}

fn save_shared_failure(fixture: &mut Fixture, campaign: CampaignId, seed: Seed) {
    let progress = SeedProgress {
        missing_result_count: 1,
        needs_separate_contexts: true,
        has_coverage: true,
        ..SeedProgress::default()
    };
    fixture.apply_event(SchedulerEvent::SeedProgressed {
        campaign,
        seed,
        progress,
    });
}

fn take_lease(fixture: &mut Fixture, worker_number: u64) -> Lease {
    fixture
        .take_leases(&mut create_worker(worker_number))
        .remove(0)
}

#[test]
fn second_execution_waits_for_the_first_result_unless_the_campaign_is_green_or_ends_soon() {
    for (seed_count, has_failure, is_concurrent) in
        [(1000, false, true), (1000, true, false), (4, true, true)]
    {
        let mut fixture = Fixture::new();
        let campaign = add_sharing_campaign(&mut fixture, seed_count);
        if has_failure {
            save_shared_failure(&mut fixture, campaign, UNAUDITED_SEED);
            fixture.decide_seed(campaign, UNAUDITED_SEED);
            fixture.advance_time(std::time::Duration::from_secs(3));
        }
        let [first, second] = [0, 1].map(|number| take_lease(&mut fixture, number));
        assert_eq!(first.seeds == second.seeds, is_concurrent, "{seed_count}");
        assert!(first.allows_shared_code && second.allows_shared_code);
    }
}

#[test]
fn execution_after_a_shared_failure_or_a_failed_audit_has_separate_contexts() {
    let mut fixture = Fixture::new();
    let campaign = add_sharing_campaign(&mut fixture, 1000);
    save_shared_failure(&mut fixture, campaign, UNAUDITED_SEED);
    fixture.advance_time(std::time::Duration::from_secs(3));
    let lease = take_lease(&mut fixture, 0);
    assert_eq!(lease.seeds.first, UNAUDITED_SEED);
    assert!(!lease.allows_shared_code);
    assert!(take_lease(&mut fixture, 1).allows_shared_code);
    fixture.apply_event(SchedulerEvent::CodeSharingEnded { campaign });
    assert!(!take_lease(&mut fixture, 2).allows_shared_code);
}
