//! Campaigns with the recorded costs of a real stack, in virtual time.

use std::sync::Arc;
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::id::SeedRange;
use syncsim_farm_simulation::{RecordedCampaign, RecordedCosts, ShortCampaign, measure_schedule};

fn create_campaign(seed_count: u64) -> RecordedCampaign {
    let text = include_str!("../recorded_costs/postgres.csv");
    RecordedCampaign {
        costs: Arc::new(RecordedCosts::parse("postgres", text).unwrap()),
        seeds: SeedRange {
            first: Seed(0),
            count: seed_count,
        },
        worker_count: 5,
        job_count: 8,
        has_predictions: true,
        has_failures: false,
        short_campaign: None,
    }
}

#[test]
fn longest_seeds_start_early_enough_only_with_predictions() {
    let [with_predictions, without_predictions] = [true, false].map(|has_predictions| {
        let campaign = RecordedCampaign {
            has_predictions,
            ..create_campaign(300)
        };
        let report = measure_schedule(0, &campaign);
        report.verdict_time.div_duration_f64(report.floor)
    });
    assert!(with_predictions <= 1.1, "{with_predictions}");
    assert!(without_predictions > 1.1, "{without_predictions}");
}

#[test]
fn failures_of_workers_and_leaders_cost_at_most_a_quarter() {
    let campaign = RecordedCampaign {
        has_failures: true,
        ..create_campaign(400)
    };
    let report = measure_schedule(0, &campaign);
    assert!(report.verdict_time <= report.floor * 5 / 4, "{report:?}");
}

#[test]
fn short_campaign_ends_in_five_seconds_beside_long_seeds_and_hardly_delays_them() {
    let alone = measure_schedule(0, &create_campaign(100));
    for short_campaign in [ShortCampaign::SameTeam, ShortCampaign::OtherTeam] {
        let campaign = RecordedCampaign {
            short_campaign: Some(short_campaign),
            ..create_campaign(100)
        };
        let report = measure_schedule(0, &campaign);
        let short_time = report.short_verdict_time.unwrap();
        assert!(short_time <= Duration::from_secs(5), "{report:?}");
        assert!(
            report.verdict_time < alone.verdict_time * 105 / 100,
            "{report:?} {alone:?}"
        );
    }
}
