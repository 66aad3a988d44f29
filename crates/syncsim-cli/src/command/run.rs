//! `syncsim run`: submits a campaign, or resumes it, follows it and exports it.

use std::time::{Duration, Instant};

use syncsim_farm_protocol::client::FarmClient;
use syncsim_farm_protocol::message::CampaignStatus;
use syncsim_report::summary::Summary;
use syncsim_report::text::{escape_control_characters, format_count, format_quantity};

use crate::arguments::RunArguments;
use crate::campaign::{
    CampaignInput, CampaignWatcher, FarmConnection, SignalListener, WAITING_RETRY_TIMEOUT,
    describe_group,
};
use crate::error::{CliError, CliResult, ExitStatus};
use crate::local_farm::LocalFarm;
use crate::output::{
    CampaignRecord, FARM_DIRECTORY_NAME, OutputDirectory, export_campaign, export_single_failure,
    print_summary, remove_path,
};
use crate::terminal::{print_diagnostic, print_warning, quote_path};

/// How long the export after an interruption retries the farm.
const INTERRUPTED_RETRY_TIMEOUT: Duration = Duration::from_secs(5);

struct CampaignRun {
    input: CampaignInput,
    directory: OutputDirectory,
    client: FarmClient,
}

pub async fn run_campaign(arguments: RunArguments) -> CliResult<ExitStatus> {
    let start = Instant::now();
    let connection = arguments
        .farm
        .as_deref()
        .map(|path| FarmConnection::open(path, None))
        .transpose()?;
    let mut input = CampaignInput::from_arguments(&arguments.spec)?;
    let cluster_id = connection
        .as_ref()
        .map(|connection| connection.config.farm.cluster_id);
    let record = CampaignRecord::new(&input.spec, &input.scenario, cluster_id, None);
    let directory = OutputDirectory::claim(
        arguments.output_directory.as_deref(),
        record,
        arguments.overwrite,
    )?;
    input.spec.name.clone_from(&directory.record.name);
    let farm_path = directory.path.join(FARM_DIRECTORY_NAME);
    // A shared farm is asked again, because it may have revised a verdict since the export.
    if let Some(summary) = directory
        .load_complete_summary()
        .filter(|_| connection.is_none())
    {
        remove_path(&farm_path)?;
        print_diagnostic(format_args!(
            "{} already holds this campaign's results; pass --overwrite to run it again.\n",
            directory.path.display()
        ));
        return print_summary(&summary, &directory.path, arguments.json);
    }
    let mut signals = SignalListener::install()?;
    let (client, mut local_farm) = match connection {
        Some(connection) => (connection.client, None),
        None => {
            let farm = LocalFarm::start(
                &farm_path,
                arguments.store_count,
                &arguments.workers,
                &input.build,
            )?;
            (
                farm.client
                    .clone()
                    .with_retry_timeout(WAITING_RETRY_TIMEOUT),
                Some(farm),
            )
        }
    };
    let mut run = CampaignRun {
        input,
        directory,
        client,
    };
    let result = run
        .run_and_export(local_farm.as_mut(), &mut signals, start, arguments.timeout)
        .await;
    if let Some(farm) = local_farm {
        farm.stop().await;
    }
    let summary = result?;
    if summary.complete {
        // The results are durable, and the directory is often published: it must not keep private keys.
        remove_path(&farm_path)?;
    }
    print_summary(&summary, &run.directory.path, arguments.json)
}

impl CampaignRun {
    async fn run_and_export(
        &mut self,
        mut local_farm: Option<&mut LocalFarm>,
        signals: &mut SignalListener,
        start: Instant,
        timeout: Option<Duration>,
    ) -> CliResult<Summary> {
        let is_local = local_farm.is_some();
        let interruption = tokio::select! {
            result = self.submit_and_wait(is_local) => result.map(|()| None)?,
            error = wait_for_farm_error(&mut local_farm) => return Err(error),
            reason = signals.wait_for_interruption(start, timeout) => Some(reason),
        };
        if let Some(farm) = &mut local_farm {
            farm.stop_workers().await;
        }
        let Some(campaign) = self.directory.record.campaign_id else {
            let reason = interruption.unwrap_or_default();
            return Err(CliError::Incomplete(format!(
                "{reason} before the farm confirmed the campaign"
            )));
        };
        let mut client = self.client.clone();
        if let Some(reason) = interruption {
            client = client.with_retry_timeout(INTERRUPTED_RETRY_TIMEOUT);
            let remote_note = if is_local {
                String::new()
            } else {
                format!(" Campaign {campaign} keeps running on the farm until it is canceled.")
            };
            print_warning(format_args!(
                "{reason}. The same command resumes the campaign.{remote_note}"
            ));
        }
        tokio::select! {
            summary = export_campaign(&client, campaign, &self.input, &self.directory) => summary,
            error = wait_for_farm_error(&mut local_farm) => Err(error),
            name = signals.wait_for_signal() => {
                Err(CliError::Incomplete(format!("interrupted by {name} during the export; the same command resumes it")))
            }
        }
    }

    async fn submit_and_wait(&mut self, is_local: bool) -> CliResult<()> {
        let CampaignInput {
            spec,
            build,
            scenario,
            ..
        } = &self.input;
        self.directory
            .save_inputs(spec.build, build.get_bytes(), scenario)?;
        let mut status = self
            .input
            .submit(&self.client, &self.directory.record.idempotency_key)
            .await?;
        let campaign = status.overview.id;
        self.directory.save_campaign_id(campaign)?;
        self.announce_campaign(&status, is_local);
        self.client = self
            .client
            .clone()
            .with_retry_timeout(WAITING_RETRY_TIMEOUT);
        let mut watcher = CampaignWatcher::new(self.client.clone(), campaign);
        while !status.overview.state.has_ended() {
            for group in watcher.take_new_groups(&status) {
                export_single_failure(
                    &self.client,
                    campaign,
                    group.example_seed,
                    &self.input,
                    &self.directory,
                )
                .await?;
                let path = quote_path(&self.directory.get_failure_path(group.example_seed));
                watcher.print_message(&format!(
                    "Found {}\n  syncsim replay {path}",
                    describe_group(group)
                ));
            }
            if is_local {
                check_workers_accept_build(&status)?;
            }
            status = watcher.poll_status().await?;
        }
        Ok(())
    }

    fn announce_campaign(&self, status: &CampaignStatus, is_local: bool) {
        let (spec, counts) = (&self.input.spec, status.overview.counts);
        let (verb, progress) = match counts.seed_count - counts.pending_count {
            0 => ("Running", String::new()),
            verdict_count => (
                "Resuming",
                format!(", {} with a saved verdict", format_count(verdict_count)),
            ),
        };
        let farm = if is_local {
            String::new()
        } else {
            format!(" as campaign {}", status.overview.id)
        };
        print_diagnostic(format_args!(
            "{verb} {}{farm}: {} from {}{progress}; output in {}",
            escape_control_characters(&spec.name),
            format_quantity(spec.seeds.count, "seed"),
            spec.seeds.first,
            self.directory.path.display(),
        ));
    }
}

async fn wait_for_farm_error(local_farm: &mut Option<&mut LocalFarm>) -> CliError {
    match local_farm {
        Some(farm) => farm.wait_for_error().await,
        None => std::future::pending().await,
    }
}

/// No other worker will join a local farm, so waiting for one is pointless.
fn check_workers_accept_build(status: &CampaignStatus) -> CliResult<()> {
    match &status.scheduling {
        Some(scheduling)
            if scheduling.rejecting_worker_count > 0
                && scheduling.ready_worker_count + scheduling.preparing_worker_count == 0 =>
        {
            let reason = scheduling.rejection_reason.as_deref().unwrap_or_default();
            Err(CliError::Incomplete(format!(
                "the local workers cannot run the build: {reason}"
            )))
        }
        _ => Ok(()),
    }
}
