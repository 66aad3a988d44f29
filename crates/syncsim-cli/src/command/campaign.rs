//! `syncsim campaign`.

use std::path::Path;
use std::time::{Duration, Instant};

use serde_json::json;
use syncsim_farm::client::FarmClient;
use syncsim_farm::id::generate_random_u64;
use syncsim_farm::message::CampaignStatus;
use syncsim_report::text::{escape_control_characters, format_count};

use crate::arguments::{
    CampaignArguments, CampaignCommand, ClientArguments, GateArguments, SpecArguments,
};
use crate::campaign::{
    CampaignInput, CampaignWatcher, FarmConnection, OverviewJson, ProblemEstimator, SignalListener,
    StatusJson, WAITING_RETRY_TIMEOUT, describe_group, format_status, get_exit_status,
    get_state_name,
};
use crate::error::{CliResult, ExitStatus};
use crate::gate::{Gate, check_gate_paths};
use crate::output::{Analysis, CampaignRecord, OutputDirectory, print_summary};
use crate::terminal::{print_result, print_warning};

/// A status that has arrived is printed without problems if the farm then stops answering.
const PROBLEMS_RETRY_TIMEOUT: Duration = Duration::from_secs(3);

pub async fn run_campaign_command(command: CampaignCommand) -> CliResult<ExitStatus> {
    match command {
        CampaignCommand::Submit {
            client,
            idempotency_key,
            spec,
        } => submit_campaign(&client, idempotency_key, &spec).await,
        CampaignCommand::Status {
            target,
            watch: false,
        } => {
            let client = connect(&target.client)?.client;
            let status = client.get_campaign(target.campaign).await?;
            print_status(client, &status, target.client.json).await
        }
        CampaignCommand::Status {
            target,
            watch: true,
        } => wait_for_campaign(&target, None).await,
        CampaignCommand::Wait { target, timeout } => wait_for_campaign(&target, timeout).await,
        CampaignCommand::List(client) => list_campaigns(&client).await,
        CampaignCommand::Export {
            target,
            output_directory,
            gate,
            timeout,
            overwrite,
        } => {
            export_results(
                &target,
                output_directory.as_deref(),
                &gate,
                timeout,
                overwrite,
            )
            .await
        }
        CampaignCommand::Cancel(target) => {
            let client = connect(&target.client)?.client;
            let status = client.cancel_campaign(target.campaign).await?;
            print_status(client, &status, target.client.json)
                .await
                .map(|_| ExitStatus::Success)
        }
        CampaignCommand::Delete(CampaignArguments { campaign, client }) => {
            connect(&client)?.client.delete_campaign(campaign).await?;
            let value =
                json!({ "version": 1, "campaign_id": campaign.to_string(), "state": "deleted" });
            print_result(client.json, &value, || {
                format!("Campaign {campaign}: deleted")
            })?;
            Ok(ExitStatus::Success)
        }
    }
}

fn connect(arguments: &ClientArguments) -> CliResult<FarmConnection> {
    FarmConnection::open(&arguments.farm, arguments.retry_timeout)
}

async fn print_status(
    client: FarmClient,
    status: &CampaignStatus,
    is_json: bool,
) -> CliResult<ExitStatus> {
    let client = client.with_retry_timeout(PROBLEMS_RETRY_TIMEOUT);
    let result = ProblemEstimator::default()
        .estimate_problems(&client, status)
        .await;
    let problems = result.unwrap_or_else(|error| {
        print_warning(format_args!("the problems are not listed: {error}"));
        Vec::new()
    });
    print_result(is_json, &StatusJson::new(status, &problems), || {
        format_status(status, &problems)
    })?;
    Ok(get_exit_status(status))
}

async fn submit_campaign(
    arguments: &ClientArguments,
    idempotency_key: Option<String>,
    spec: &SpecArguments,
) -> CliResult<ExitStatus> {
    let client = connect(arguments)?.client;
    let idempotency_key =
        idempotency_key.unwrap_or_else(|| format!("{:016x}", generate_random_u64()));
    let status = CampaignInput::from_arguments(spec)?
        .submit(&client, &idempotency_key)
        .await?;
    print_result(arguments.json, &StatusJson::new(&status, &[]), || {
        status.overview.id.to_string()
    })?;
    Ok(ExitStatus::Success)
}

async fn wait_for_campaign(
    target: &CampaignArguments,
    timeout: Option<Duration>,
) -> CliResult<ExitStatus> {
    let start = Instant::now();
    let client = connect(&target.client)?.client;
    let mut signals = SignalListener::install()?;
    let mut latest_status = None;
    let follow_campaign = async {
        let status = latest_status.insert(client.get_campaign(target.campaign).await?);
        let client = client
            .clone()
            .with_retry_timeout(target.client.retry_timeout.unwrap_or(WAITING_RETRY_TIMEOUT));
        let mut watcher = CampaignWatcher::new(client, status);
        while !status.overview.state.has_ended() {
            for group in watcher.take_new_groups(status) {
                watcher.print_message(&format!("Found {}", describe_group(group)));
            }
            *status = watcher.poll_status().await?;
        }
        CliResult::Ok(())
    };
    tokio::select! {
        result = follow_campaign => result?,
        reason = signals.wait_for_interruption(start, timeout) => print_warning(format_args!("{reason}; the campaign continues")),
    }
    match latest_status {
        Some(status) => print_status(client, &status, target.client.json).await,
        None => Ok(ExitStatus::Incomplete),
    }
}

async fn list_campaigns(arguments: &ClientArguments) -> CliResult<ExitStatus> {
    let campaigns = connect(arguments)?.client.list_campaigns().await?;
    let values: Vec<OverviewJson<'_>> = campaigns.iter().map(Into::into).collect();
    let format_row = |[id, state, time, seeds, passed, failed, errors, name]: [&str; 8]| {
        format!(
            "{id:>6}  {state:<8}  {time:<20}  {seeds:>10}  {passed:>10}  {failed:>9}  {errors:>14}  {name}"
        )
    };
    print_result(arguments.json, &values, || {
        let mut rows = vec![format_row([
            "ID",
            "STATE",
            "SUBMITTED",
            "SEEDS",
            "PASSED",
            "FAILED",
            "HARNESS ERRORS",
            "NAME",
        ])];
        for (campaign, value) in campaigns.iter().zip(&values) {
            let counts = campaign.counts;
            let [seeds, passed, failed, errors] = [
                counts.seed_count,
                counts.pass_count,
                counts.fail_count,
                counts.harness_error_count,
            ]
            .map(format_count);
            let id = campaign.id.to_string();
            let name = escape_control_characters(&campaign.name);
            rows.push(format_row([
                &id,
                get_state_name(campaign.state),
                &value.submitted_at,
                &seeds,
                &passed,
                &failed,
                &errors,
                &name,
            ]));
        }
        rows.join("\n")
    })?;
    Ok(ExitStatus::Success)
}

async fn export_results(
    target: &CampaignArguments,
    path: Option<&Path>,
    gate_arguments: &GateArguments,
    timeout: Option<Duration>,
    should_overwrite: bool,
) -> CliResult<ExitStatus> {
    let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
    let FarmConnection { client, config, .. } = connect(&target.client)?;
    let client = client.with_deadline(deadline);
    SignalListener::install()?.exit_on_signal("during the export");
    let status = client.get_campaign(target.campaign).await?;
    let input = CampaignInput::download(&client, status.spec).await?;
    let gate = Gate::load(gate_arguments, &input, &Default::default())?;
    let record = CampaignRecord::new(
        &input.spec,
        &input.scenario,
        Some(config.farm.cluster_id),
        Some(target.campaign),
    );
    check_gate_paths(gate_arguments, path, &record, should_overwrite)?;
    let directory = OutputDirectory::claim(path, record, should_overwrite)?;
    directory.prepare_inputs(&input.build, &input.scenario)()?;
    let farm = client.clone().with_retry_timeout(WAITING_RETRY_TIMEOUT);
    let analysis = Analysis {
        input: &input,
        directory: &directory,
        gate: gate.as_ref(),
        farm: Some(&farm),
        job_count: None,
        deadline,
    };
    let summary = (analysis.export_campaign(&client, target.campaign, Default::default())).await?;
    print_summary(&summary, &directory.path, target.client.json)
}
