//! Reads a campaign's summary and its examples from a farm.

use std::time::Duration;

use syncsim_farm::client::FarmClient;
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{HistoryEntry, ProblemId};
use syncsim_history::ProblemExample;
use syncsim_runner::failure::Failure;

use super::input::{CampaignInput, parse_document};
use crate::error::CliResult;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns at once unless the leader has yet to summarize the campaign's present state.
pub async fn wait_for_summary(
    client: &FarmClient,
    campaign: CampaignId,
) -> CliResult<HistoryEntry> {
    loop {
        let entry = client.get_summary(campaign).await?;
        if !entry.is_pending {
            return Ok(entry);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the failure file of a problem of the campaign's summary.
pub async fn download_example(
    client: &FarmClient,
    campaign: CampaignId,
    problem: ProblemId,
    input: &CampaignInput,
) -> CliResult<Failure> {
    let document = client.get_problem_example(campaign, problem).await?;
    let example: ProblemExample = parse_document(&document, "example")?;
    Ok(Failure {
        seed: example.seed,
        build: input.spec.build,
        engine_options: Some(input.build.get_options().clone()),
        scenario: input.scenario.clone(),
        violation: example.violation,
        trace_hash: example.trace_hash,
        shrunk_failure: example.shrunk_failure,
        problem_members: example.problem_members,
    })
}
