//! What a summary says before any verdict or failure has been read.

use syncsim_farm::message::{CampaignState, CampaignStatus};
use syncsim_generator::scenario::Scenario;
use syncsim_history::format_submission_time;
use syncsim_report::summary::{SUMMARY_VERSION, Summary, list_contract_exclusions};
use syncsim_report::untested::list_untested_features;

use crate::campaign::summarize_shared_code;
use crate::campaign::{CampaignInput, get_elapsed_seconds};

/// Returns a summary with the counts of `status`, and without problems, groups or line coverage.
pub fn create_summary(input: &CampaignInput, status: &CampaignStatus) -> Summary {
    let CampaignInput {
        spec,
        scenario,
        description,
        ..
    } = input;
    let counts = status.overview.counts;
    let is_preset = |name: &&str| Scenario::get_preset(name).as_ref() == Some(scenario);
    Summary {
        version: SUMMARY_VERSION,
        complete: status.overview.state == CampaignState::Complete,
        analysis_interrupted: false,
        revision: status.overview.revision,
        seed_count: counts.seed_count,
        min_seed_count: spec.duration.map(|duration| duration.min_seed_count),
        duration_seconds: spec
            .duration
            .map(|duration| duration.total_millis as f64 / 1e3),
        pass_count: counts.pass_count,
        fail_count: counts.fail_count,
        harness_error_count: counts.harness_error_count,
        pending_count: counts.pending_count,
        verified_count: counts.verified_count,
        shrunk_count: counts.shrunk_count,
        shared_code: summarize_shared_code(status),
        verdict_seconds: status.verdict_seconds,
        total_seconds: get_elapsed_seconds(status),
        execution_cpu_seconds: status.execution_cpu_seconds,
        campaign_id: status.overview.id.to_string(),
        name: Some(spec.name.clone()),
        submitted_at: Some(format_submission_time(&status.overview)),
        scenario_preset: (Scenario::PRESET_NAMES.iter().copied())
            .find(is_preset)
            .map(str::to_owned),
        first_seed: spec.seeds.first,
        execution_count: spec.execution_count,
        build: spec.build.to_string(),
        engine_options: input.build.get_options().clone(),
        engine: description.clone(),
        contract_exclusions: list_contract_exclusions(scenario, &description.contract),
        untested: list_untested_features(scenario, description, &status.coverage),
        problems: Vec::new(),
        known_failures: None,
        failure_groups: Vec::new(),
        harness_error_groups: Vec::new(),
        coverage: status.coverage.clone(),
        excused: (&status.coverage).into(),
        line_coverage: None,
        timeline: None,
    }
}
