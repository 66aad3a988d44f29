//! The outcome of a campaign on a farm.

use syncsim_farm::message::{CampaignState, CampaignStatus};
use syncsim_gate::GateTally;
use syncsim_report::summary::CampaignOutcome;

/// `gate_tally` is `None` for a campaign without a gate.
pub fn decide_outcome(status: &CampaignStatus, gate_tally: Option<GateTally>) -> CampaignOutcome {
    let counts = status.overview.counts;
    let outcome = CampaignOutcome::from_counts(
        status.overview.state == CampaignState::Complete,
        counts.fail_count,
        counts.harness_error_count,
    );
    let outcome = gate_tally.map_or(outcome, |tally| {
        outcome.apply_gate(tally.decide_outcome(counts.pass_count, counts.seed_count))
    });
    match status.spec.engine.parse() {
        Ok(engine) => outcome.require_checked_edit(&engine, &status.coverage, gate_tally),
        Err(_) => outcome,
    }
}

pub(crate) fn get_exit_status(outcome: CampaignOutcome) -> u8 {
    match outcome {
        CampaignOutcome::Pass | CampaignOutcome::KnownFailures => 0,
        CampaignOutcome::Fail => 1,
        CampaignOutcome::InvalidFix => 2,
        CampaignOutcome::HarnessError => 3,
        CampaignOutcome::Incomplete => 4,
        CampaignOutcome::Review => 5,
    }
}
