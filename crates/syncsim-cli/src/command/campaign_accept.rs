//! `syncsim campaign accept`: writes a reviewed campaign's new problems as known failures, and makes its build the
//! team's baseline.
//!
//! The files come first. If the command ends in between, the old baseline still judges the next campaign, and the same
//! command completes the acceptance.

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Serialize;
use syncsim_core::id::Seed;
use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{
    CampaignSummary, GateState, GateStatus, ProblemId, ProblemStatus, ProblemSummary,
};
use syncsim_report::text::{escape_control_characters, format_quantity};
use syncsim_runner::failure::Failure;

use crate::arguments::AcceptArguments;
use crate::campaign::{CampaignInput, FarmConnection, download_example, wait_for_summary};
use crate::error::{CliError, CliResult, ExitStatus};
use crate::input::load_failure;
use crate::output::{CampaignRecord, check_output_path, create_directory, write_file_atomically};
use crate::terminal::{print_result, print_warning, quote_path};

/// A summary takes seconds, but one of millions of failures may precede it.
const SUMMARY_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Serialize)]
struct AcceptanceJson {
    version: u32,
    campaign_id: String,
    build: String,
    exit_status: Option<u8>,
    files: Vec<AcceptedFile>,
}

#[derive(Serialize)]
struct AcceptedFile {
    path: String,
    problem: ProblemId,
    title: String,
    status: ProblemStatus,
    seed: Seed,
}

pub async fn accept_campaign(arguments: &AcceptArguments) -> CliResult<ExitStatus> {
    let campaign = arguments.target.campaign;
    let options = &arguments.target.client;
    let client = FarmConnection::open(&options.farm, options.retry_timeout)?.client;
    client.postpone_expiry(campaign).await?;
    let (summary, has_client_gate) = load_current_summary(&client, campaign).await?;
    summary
        .check_acceptance(campaign, arguments.force)
        .map_err(ClientError::from)?;
    if !arguments.force {
        let gates = client.get_campaign(campaign).await?.gates;
        check_gates(campaign, &gates, has_client_gate)?;
    }
    let files = write_known_failures(&client, arguments, &summary).await?;
    client
        .accept_campaign(campaign, summary.source, arguments.force)
        .await?;
    if summary.unclassified_count > 0 {
        print_warning(format_args!(
            "not shrunk or beyond the summary's limits, and so without a file: {}",
            format_quantity(summary.unclassified_count, "failure")
        ));
    }
    let result = AcceptanceJson {
        version: 1,
        campaign_id: campaign.to_string(),
        build: summary.build.to_string(),
        exit_status: summary.exit_status,
        files,
    };
    print_result(options.json, &result, || format_acceptance(&result))?;
    Ok(ExitStatus::Success)
}

/// Also returns whether a client has run a gate that the farm could not take.
async fn load_current_summary(
    client: &FarmClient,
    campaign: CampaignId,
) -> CliResult<(CampaignSummary, bool)> {
    let entry = tokio::time::timeout(SUMMARY_TIMEOUT, wait_for_summary(client, campaign)).await;
    let entry = entry.map_err(|_| {
        CliError::Incomplete(format!(
            "the farm has not summarized campaign {campaign} yet; run the command again"
        ))
    })??;
    entry
        .overview
        .require_results()
        .map_err(ClientError::from)?;
    let reason = if entry.overview.state.has_ended() {
        "one of its gates is running"
    } else {
        "its exit status is 4, because it has not ended"
    };
    let summary = entry.summary.filter(|_| entry.is_current).ok_or_else(|| {
        CliError::InvalidInput(format!("campaign {campaign} cannot be accepted: {reason}"))
    })?;
    Ok((summary, entry.has_client_gate))
}

/// The summary reports one gate, but the user may have reviewed another: an export that repeats an earlier gate
/// changes nothing on the farm, and a client that takes a gate over cancels it there.
fn check_gates(campaign: CampaignId, gates: &[GateStatus], has_client_gate: bool) -> CliResult<()> {
    let has_new_failure =
        |gate: &GateStatus| gate.counts.regression_count + gate.counts.new_count > 0;
    let reason = if has_client_gate {
        "was too large for the farm and ran on a client, so the farm lacks its result"
    } else if gates.iter().any(|gate| gate.state == GateState::Canceled) {
        "was canceled or ended on a client, so the farm lacks its result"
    } else if gates.len() > 1 && gates.iter().any(has_new_failure) {
        "has a regression or a new failure"
    } else {
        return Ok(());
    };
    Err(CliError::InvalidInput(format!(
        "campaign {campaign} cannot be accepted: one of its gates {reason}; review that gate's result, and pass \
         --force to accept the campaign with the result that the farm has"
    )))
}

/// Writes the example of each problem that is neither known nor explained.
async fn write_known_failures(
    client: &FarmClient,
    arguments: &AcceptArguments,
    summary: &CampaignSummary,
) -> CliResult<Vec<AcceptedFile>> {
    let needs_file = |problem: &&ProblemSummary| {
        problem.status <= ProblemStatus::Review && problem.example_step_count.is_some()
    };
    let problems = Vec::from_iter(summary.problems.iter().filter(needs_file));
    if problems.is_empty() {
        return Ok(Vec::new());
    }
    let campaign = arguments.target.campaign;
    let directory = check_directory(arguments, problems.len())?;
    let input = CampaignInput::download(client, client.get_campaign(campaign).await?.spec).await?;
    let mut failures = Vec::new();
    for problem in &problems {
        failures.push(download_example(client, campaign, problem.id, &input).await?);
    }
    create_directory(directory)?;
    let write_file = |(problem, failure): (&ProblemSummary, Failure)| {
        let path = choose_path(directory, problem.id, &failure);
        if !path.exists() {
            write_file_atomically(&path, failure.to_json().as_bytes())?;
        }
        Ok(AcceptedFile {
            path: path.display().to_string(),
            problem: problem.id,
            title: problem.title.clone(),
            status: problem.status,
            seed: failure.seed,
        })
    };
    std::iter::zip(problems, failures).map(write_file).collect()
}

fn check_directory(arguments: &AcceptArguments, problem_count: usize) -> CliResult<&Path> {
    let directory = arguments.known_failures.as_deref().ok_or_else(|| {
        CliError::InvalidInput(format!(
            "campaign {} has {} without a known failure; pass --known-failures DIRECTORY for their files",
            arguments.target.campaign,
            format_quantity(problem_count as u64, "problem")
        ))
    })?;
    let is_output_directory = matches!(CampaignRecord::load(directory), Ok(Some(_)));
    if is_output_directory || check_output_path(directory).is_err() {
        return Err(CliError::InvalidInput(format!(
            "--known-failures {} belongs to the results of a campaign; name the committed directory",
            directory.display()
        )));
    }
    Ok(directory)
}

/// Returns the first of the problem's names that is unused or has `failure`. No file is replaced, because it may cover
/// other symptoms.
fn choose_path(directory: &Path, problem: ProblemId, failure: &Failure) -> PathBuf {
    let suffixes = std::iter::once(String::new()).chain((2..).map(|number| format!("-{number}")));
    let mut paths = suffixes.map(|suffix| directory.join(format!("{problem}{suffix}.json")));
    paths
        .find(|path| !path.exists() || load_failure(path).is_ok_and(|saved| saved == *failure))
        .expect("a directory has a finite number of files")
}

fn format_acceptance(result: &AcceptanceJson) -> String {
    let mut lines = vec![format!(
        "Campaign {}: accepted; @accepted is now build {}",
        result.campaign_id, result.build
    )];
    lines.extend(result.files.iter().map(|file| {
        let line = format!("  {}: {}", quote_path(file.path.as_ref()), file.title);
        escape_control_characters(&line).into_owned()
    }));
    if !result.files.is_empty() {
        lines.push("Commit these files before the next campaign.".to_owned());
    }
    lines.join("\n")
}
