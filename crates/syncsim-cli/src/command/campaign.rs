//! `syncsim campaign`.

use std::time::{Duration, Instant};

use serde_json::json;
use syncsim_farm::client::FarmClient;
use syncsim_farm::id::generate_random_u64;
use syncsim_farm::message::{CampaignOverview, CampaignState, CampaignStatus};
use syncsim_gate::GateTally;
use syncsim_report::text::{escape_control_characters, format_count};

use super::campaign_accept::accept_campaign;
use crate::arguments::{
    CampaignArguments, CampaignCommand, ClientArguments, ExportArguments, GateArguments,
    ListArguments, SpecArguments,
};
use crate::campaign::{
    CampaignInput, CampaignWatcher, FarmConnection, OverviewJson, ProblemEstimator, SignalListener,
    StatusJson, WAITING_RETRY_TIMEOUT, Watchdog, describe_conclusion, describe_group,
    find_submitted_gate, format_status, get_exit_status, get_state_name, print_expired_status,
};
use crate::error::{CliError, CliResult, ExitStatus};
use crate::gate::{
    Gate, check_gate_paths, check_submitted_baseline, check_submitted_gate_paths,
    download_accepted_build, download_gate_result, find_first_conclusions,
};
use crate::output::{
    Analysis, CampaignFollower, CampaignRecord, GateLocation, OutputDirectory, export_campaign,
    print_summary,
};
use crate::terminal::{print_result, print_warning};

/// A status that has arrived is printed without problems if the farm then stops answering.
const PROBLEMS_RETRY_TIMEOUT: Duration = Duration::from_secs(3);

pub async fn run_campaign_command(command: CampaignCommand) -> CliResult<ExitStatus> {
    match command {
        CampaignCommand::Submit {
            client,
            idempotency_key,
            gate,
            spec,
        } => submit_campaign(&client, idempotency_key, &spec, &gate).await,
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
        CampaignCommand::List(arguments) => list_campaigns(&arguments).await,
        CampaignCommand::Accept(arguments) => accept_campaign(&arguments).await,
        CampaignCommand::Export(arguments) => export_results(&arguments).await,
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
    if status.overview.is_expired() {
        return print_expired_status(&client, status, is_json).await;
    }
    let gate_tally = download_gate_tally(&client, status).await?;
    let client = client.with_retry_timeout(PROBLEMS_RETRY_TIMEOUT);
    let result = ProblemEstimator::default()
        .estimate_problems(&client, status)
        .await;
    let problems = result.unwrap_or_else(|error| {
        print_warning(format_args!("the problems are not listed: {error}"));
        Vec::new()
    });
    print_result(
        is_json,
        &StatusJson::new(status, &problems, gate_tally),
        || format_status(status, &problems, gate_tally),
    )?;
    Ok(get_exit_status(status, gate_tally))
}

/// Returns `None` unless the campaign is complete and was submitted with a gate.
async fn download_gate_tally(
    client: &FarmClient,
    status: &CampaignStatus,
) -> CliResult<Option<GateTally>> {
    let CampaignOverview {
        id,
        state,
        counts,
        revision,
        ..
    } = status.overview;
    let Some(gate) = find_submitted_gate(status).filter(|_| state == CampaignState::Complete)
    else {
        return Ok(None);
    };
    let result = download_gate_result(client, id, gate.index).await?;
    if client.get_campaign(id).await?.overview.revision != revision {
        return Err(CliError::Incomplete(format!(
            "campaign {id} was revised while its conclusions were read; run the command again"
        )));
    }
    result.print_errors();
    let unshrunk_count = counts.fail_count.saturating_sub(counts.shrunk_count);
    Ok(Some(result.count_seeds(counts.fail_count, unshrunk_count)))
}

async fn submit_campaign(
    arguments: &ClientArguments,
    idempotency_key: Option<String>,
    spec: &SpecArguments,
    gate: &GateArguments,
) -> CliResult<ExitStatus> {
    check_submitted_gate_paths(gate)?;
    let client = connect(arguments)?.client;
    let idempotency_key =
        idempotency_key.unwrap_or_else(|| format!("{:016x}", generate_random_u64()));
    let accepted_build = download_accepted_build(gate, Some(&client)).await?;
    let input = CampaignInput::from_arguments(spec)?;
    let gate = Gate::load(gate, &input, Some(&spec.engine), accepted_build)?;
    let status = match &gate {
        Some(gate) => {
            gate.submit_campaign(&client, &idempotency_key, &input)
                .await?
        }
        None => input.submit(&client, &idempotency_key).await?,
    };
    // `wait` and `export` would report the earlier submission's gate as if it were this one.
    if find_submitted_gate(&status).map(|it| &it.spec) != gate.as_ref().map(|it| &it.spec) {
        return Err(CliError::InvalidInput(format!(
            "--idempotency-key {idempotency_key:?} belongs to campaign {}, which was submitted with another gate; \
             choose another key, or pass the gate's options to `campaign export`",
            status.overview.id
        )));
    }
    if status.overview.is_expired() {
        print_warning(format_args!(
            "--idempotency-key {idempotency_key:?} belongs to campaign {}, which has expired",
            status.overview.id
        ));
    }
    print_result(arguments.json, &StatusJson::new(&status, &[], None), || {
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
        let gate = find_submitted_gate(status).map(|gate| gate.index);
        let mut watcher = CampaignWatcher::new(client.clone(), status, gate);
        while !watcher.has_ended(status) {
            for group in watcher.take_new_groups(status) {
                watcher.print_message(&format!("Found {}", describe_group(group)));
            }
            if let Some((gate, classes)) = watcher.take_new_classes(status) {
                let conclusions = find_first_conclusions(&client, target.campaign, gate, classes);
                for (seed, conclusion) in conclusions.await? {
                    watcher.print_message(&describe_conclusion(seed, &conclusion));
                }
            }
            *status = watcher.poll_status(status).await?;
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

/// Returns the oldest first.
async fn select_campaigns(arguments: &ListArguments) -> CliResult<Vec<CampaignOverview>> {
    let labels = arguments.labels.to_labels()?;
    let client = connect(&arguments.client)?.client;
    // A farm of protocol version 4 answers only this request.
    if labels.is_empty() && arguments.limit.is_none() {
        return Ok(client.list_campaigns().await?);
    }
    let max_count = arguments.limit.unwrap_or(u32::MAX);
    let entries = client.list_history(&labels, max_count, false).await?;
    Ok(entries.into_iter().rev().map(|it| it.overview).collect())
}

async fn list_campaigns(arguments: &ListArguments) -> CliResult<ExitStatus> {
    let campaigns = select_campaigns(arguments).await?;
    let values: Vec<OverviewJson<'_>> = campaigns.iter().map(Into::into).collect();
    let state_widths = campaigns.iter().map(|it| get_state_name(it).len());
    let state_width = state_widths.fold("STATE".len(), usize::max);
    let format_row = |[id, state, time, seeds, passed, failed, errors, name]: [&str; 8]| {
        format!(
            "{id:>14}  {state:<state_width$}  {time:<20}  {seeds:>10}  {passed:>10}  {failed:>9}  {errors:>14}  {name}"
        )
    };
    print_result(arguments.client.json, &values, || {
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
            let mut name = campaign.name.clone();
            if !campaign.labels.is_empty() {
                name += &format!(" [{}]", campaign.labels);
            }
            let name = escape_control_characters(&name);
            rows.push(format_row([
                &id,
                get_state_name(campaign),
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

async fn export_results(arguments: &ExportArguments) -> CliResult<ExitStatus> {
    let ExportArguments {
        target, timeout, ..
    } = arguments;
    let start = Instant::now();
    let deadline = timeout.and_then(|timeout| start.checked_add(timeout));
    let FarmConnection { client, config, .. } = connect(&target.client)?;
    let client = client.with_deadline(deadline);
    let watchdog = Watchdog::start(None, Duration::ZERO, "nothing was exported")?;
    client.postpone_expiry(target.campaign).await?;
    let mut status = client.get_campaign(target.campaign).await?;
    let input = CampaignInput::download(&client, status.spec.clone()).await?;
    let accepted_build = download_accepted_build(&arguments.gate, Some(&client)).await?;
    let gate = Gate::load(&arguments.gate, &input, None, accepted_build)?;
    let record = CampaignRecord::new(
        &input.spec,
        &input.scenario,
        Some(config.farm.cluster_id),
        Some(target.campaign),
    );
    let path = arguments.output_directory.as_deref();
    check_gate_paths(&arguments.gate, path, &record, arguments.overwrite)?;
    if let Some(gate) = find_submitted_gate(&status).filter(|_| arguments.overwrite) {
        check_submitted_baseline(&gate.spec, path, &record)?;
    }
    // Building the gate may have taken so long that `--overwrite` would now delete the campaign's only copy.
    client.postpone_expiry(target.campaign).await?;
    let directory = OutputDirectory::claim(path, record, arguments.overwrite)?;
    directory.prepare_inputs(&input.build, &input.scenario)()?;
    let gate_location = match &gate {
        Some(gate) => GateLocation::select(gate, &client, &mut status).await?,
        None => find_submitted_gate(&status).map(|gate| GateLocation::Farm(gate.index, None)),
    };
    let mut signals = SignalListener::install()?;
    drop(watchdog);
    let retry_timeout = target.client.retry_timeout.unwrap_or(WAITING_RETRY_TIMEOUT);
    let farm = client.clone().with_retry_timeout(retry_timeout);
    let mut analysis = Analysis {
        input: &input,
        directory: &directory,
        gate: gate_location,
        farm: Some(&farm),
        job_count: None,
        deadline,
    };
    let mut follower = CampaignFollower::new(analysis);
    // A gate of the command's own options is always awaited, unless the campaign itself is unfinished.
    if arguments.wait || (gate.is_some() && status.overview.state.has_ended()) {
        tokio::select! {
            biased;
            reason = signals.wait_for_interruption(start, *timeout) => {
                analysis.deadline = Some(Instant::now());
                print_warning(format_args!("{reason}; the campaign and its gate continue on the farm"));
            }
            result = follower.follow_campaign(&farm, status, |_| Ok(())) => result?,
        }
    }
    signals.exit_on_signal("during the export");
    let summary = export_campaign(&client, target.campaign, &analysis, follower).await?;
    print_summary(&summary, &directory.path, target.client.json)
}
