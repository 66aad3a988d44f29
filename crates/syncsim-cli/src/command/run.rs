//! `syncsim run`: submits a campaign, or resumes it, follows it and exports it.

use std::path::Path;
use std::time::{Duration, Instant};

use syncsim_farm::client::FarmClient;
use syncsim_farm::id::ClusterId;
use syncsim_farm::message::{CampaignSpec, CampaignStatus};
use syncsim_report::problem::GateOutcome;
use syncsim_report::summary::Summary;
use syncsim_report::text::{escape_control_characters, format_count, format_quantity};

use crate::arguments::RunArguments;
use crate::campaign::{
    CampaignInput, FarmConnection, SignalListener, WAITING_RETRY_TIMEOUT, Watchdog,
    describe_duration, find_campaign,
};
use crate::confinement::protect_local_farms;
use crate::error::{CliError, CliResult, ExitStatus};
use crate::gate::{Gate, check_engine_paths, check_gate_paths, download_accepted_build};
use crate::local_farm::{LocalFarm, check_free_disk_space, delete_local_farm};
use crate::output::{
    Analysis, CampaignFollower, CampaignRecord, DEFAULT_PARENT_DIRECTORY, EarlierVerdicts,
    FARM_DIRECTORY_NAME, GateLocation, IntegrityError, OutputDirectory, SavedResults,
    export_campaign, has_unlisted_revision, has_unsaved_changes, print_summary, rewrite_results,
};
use crate::terminal::{print_diagnostic, print_warning};

/// How long the engine's build may outlast `--timeout`. One that ends in time leaves a summary.
const LOADING_GRACE_PERIOD: Duration = Duration::from_millis(4500);
/// How long a local farm may take to confirm a campaign, if `--timeout` leaves it less.
const LOCAL_SUBMISSION_TIMEOUT: Duration = Duration::from_secs(20);

struct CampaignRun<'a> {
    arguments: &'a RunArguments,
    start: Instant,
    input: CampaignInput,
    directory: OutputDirectory,
    client: FarmClient,
    gate: Option<&'a Gate>,
    /// The end of `--timeout`.
    deadline: Option<Instant>,
}

pub async fn run_campaign(arguments: &RunArguments) -> CliResult<ExitStatus> {
    let start = Instant::now();
    let deadline = arguments
        .timeout
        .and_then(|timeout| start.checked_add(timeout));
    let farm_config = arguments.farm.as_deref();
    let connection = farm_config
        .map(|path| FarmConnection::open(path, None))
        .transpose()?;
    let cluster_id = connection
        .as_ref()
        .map(|connection| connection.config.farm.cluster_id);
    let remote_client = connection.map(|connection| connection.client);
    protect_local_farms(arguments.output_directory.as_deref());
    // A build has the directories of its `files`, so it would differ once this one exists. `claim` reports an error.
    if let Some(parent) = (arguments.output_directory.as_ref()).and_then(|path| path.parent()) {
        _ = std::fs::create_dir_all(parent);
    }
    let consequence = "the engine was not built and started yet";
    let watchdog = Watchdog::start(arguments.timeout, LOADING_GRACE_PERIOD, consequence)?;
    let accepted_build = download_accepted_build(&arguments.gate, remote_client.as_ref()).await?;
    let mut input = CampaignInput::from_arguments(&arguments.spec)?;
    keep_released_cpu_timeout(arguments, &mut input, cluster_id);
    let gate = Gate::load(
        &arguments.gate,
        &input,
        Some(&arguments.spec.engine),
        accepted_build,
    )?;
    // The campaign and the analysis of saved results replace it with their own listeners.
    let mut signal_watchdog = Some(Watchdog::start(
        None,
        Duration::ZERO,
        "the campaign was not started yet",
    )?);
    drop(watchdog);
    let gate = gate.as_ref();
    let record = CampaignRecord::new(&input.spec, &input.scenario, cluster_id, None);
    let requested_path = arguments.output_directory.as_deref();
    check_gate_paths(
        &arguments.gate,
        requested_path,
        &record,
        arguments.overwrite,
    )?;
    if arguments.overwrite {
        check_engine_paths(&arguments.spec.engine, requested_path, &record)?;
    }
    let directory = OutputDirectory::claim(requested_path, record, arguments.overwrite)?;
    input.spec.name.clone_from(&directory.record.name);
    let output_path = directory.path.clone();
    let farm_path = output_path.join(FARM_DIRECTORY_NAME);
    let create_run = |input, directory, client| CampaignRun {
        arguments,
        start,
        input,
        directory,
        client,
        gate,
        deadline,
    };
    let analysis = Analysis {
        input: &input,
        directory: &directory,
        gate: gate.map(GateLocation::ThisMachine),
        farm: remote_client.as_ref(),
        job_count: arguments.workers.jobs,
        deadline,
    };
    let (summary, _directory) = match (
        load_current_summary(&analysis, gate, &mut signal_watchdog).await?,
        remote_client,
    ) {
        (Some(summary), _) => {
            let path = output_path.display();
            print_diagnostic(format_args!(
                "{path} already holds this campaign's results; pass --overwrite to run it again.\n"
            ));
            (summary, directory)
        }
        (None, Some(client)) => {
            create_run(input, directory, client)
                .run_and_export(None, signal_watchdog)
                .await?
        }
        (None, None) => {
            let mut farm = LocalFarm::start(
                &farm_path,
                arguments.store_count,
                &arguments.workers,
                &input.build,
            )?;
            let client = farm
                .client
                .clone()
                .with_retry_timeout(WAITING_RETRY_TIMEOUT);
            let result = create_run(input, directory, client)
                .run_and_export(Some(&mut farm), signal_watchdog)
                .await;
            farm.stop().await;
            result?
        }
    };
    if summary.complete {
        // The results are durable, so nothing needs the farm's data any longer.
        delete_local_farm(&farm_path)?;
    }
    print_summary(&summary, &output_path, arguments.json)
}

/// A campaign that an earlier release began with its default CPU timeout resumes with that one.
fn keep_released_cpu_timeout(
    arguments: &RunArguments,
    input: &mut CampaignInput,
    farm: Option<ClusterId>,
) {
    let spec = &mut input.spec;
    let mut record = CampaignRecord::new(spec, &input.scenario, farm, None);
    let get_default_path = |record: &CampaignRecord| {
        Path::new(DEFAULT_PARENT_DIRECTORY).join(record.get_default_directory_name())
    };
    if !get_default_path(&record).exists() {
        record.limits.cpu_timeout_millis = CampaignSpec::RELEASED_CPU_TIMEOUT_MILLIS;
    }
    let path = (arguments.output_directory.clone()).unwrap_or_else(|| get_default_path(&record));
    if !arguments.overwrite
        && let Ok(Some(saved)) = CampaignRecord::load(&path)
        && saved.limits.cpu_timeout_millis == CampaignSpec::RELEASED_CPU_TIMEOUT_MILLIS
    {
        let limits = arguments.spec.engine.override_limits(saved.limits);
        spec.limits.cpu_timeout_millis = limits.cpu_timeout_millis;
    }
}

/// Returns the saved summary of a complete campaign, unless a shared farm has revised a verdict since.
/// If the gate is unfinished or has other inputs, the analysis was interrupted, or a report is lost, it analyzes the
/// saved failures again. But it returns `None` if that needs the gate and a shared farm still has the campaign, because
/// that farm keeps the gate.
async fn load_current_summary(
    analysis: &Analysis<'_>,
    gate: Option<&Gate>,
    signal_watchdog: &mut Option<Watchdog>,
) -> CliResult<Option<Summary>> {
    let directory = analysis.directory;
    let results = SavedResults::load(&directory.path, &directory.record)
        .and_then(|results| results.check_exported_files().map(|()| results));
    let results = match results {
        Ok(results) => results,
        Err(IntegrityError::Incomplete) => return Ok(None),
        Err(error) => {
            print_warning(format_args!("{error}; writing the results again"));
            return Ok(None);
        }
    };
    let saved_digest = results.summary.known_failures.as_ref().map(|it| &it.digest);
    let digest = gate.map(Gate::compute_summary_digest);
    let is_gate_current = saved_digest == digest.as_ref()
        && results.summary.get_gate_outcome() != Some(GateOutcome::Incomplete);
    let file_error = results.check_derived_files().err();
    if let Some(error) = &file_error {
        print_warning(format_args!("{error}; writing the results again"));
    }
    let is_current =
        is_gate_current && file_error.is_none() && !results.summary.analysis_interrupted;
    if let Some(client) = analysis.farm
        && let client = client.clone().with_deadline(analysis.deadline)
        && let Some(status) = find_saved_campaign(&client, directory, &analysis.input.spec).await?
        && has_results_on_farm(&status, &results.summary)?
        && (has_unsaved_changes(&client, &status, directory, &results.summary).await?
            || (gate.is_some() && (!is_current || has_unlisted_revision(&client, &status).await?)))
    {
        return Ok(None);
    }
    if is_current {
        return Ok(Some(results.summary));
    }
    if file_error.is_some() {
        directory.prepare_inputs(&analysis.input.build, &analysis.input.scenario)()?;
    }
    SignalListener::install()?.exit_on_signal("during the analysis; the same command resumes it");
    *signal_watchdog = None;
    rewrite_results(analysis, results).await.map(Some)
}

/// Returns false for a campaign that has expired, and fails if it was revised after `summary` was saved.
fn has_results_on_farm(status: &CampaignStatus, summary: &Summary) -> CliResult<bool> {
    let overview = &status.overview;
    if !overview.is_expired() {
        return Ok(true);
    }
    let id = overview.id;
    if overview.revision > summary.revision {
        return Err(CliError::Incomplete(format!(
            "campaign {id} was revised after these results were saved, and has expired, so the farm cannot \
             correct them; pass --overwrite to run it again"
        )));
    }
    print_warning(format_args!(
        "campaign {id} has expired on the farm, so the output directory has its only full copy"
    ));
    Ok(false)
}

/// Returns `None` if the directory's campaign was never confirmed, or the farm no longer has it.
async fn find_saved_campaign(
    client: &FarmClient,
    directory: &OutputDirectory,
    spec: &CampaignSpec,
) -> CliResult<Option<CampaignStatus>> {
    let Some(campaign) = directory.record.campaign_id else {
        return Ok(None);
    };
    find_campaign(client, campaign, spec).await
}

impl<'a> CampaignRun<'a> {
    /// Returns the directory too, so that it stays locked.
    async fn run_and_export(
        mut self,
        mut local_farm: Option<&mut LocalFarm>,
        signal_watchdog: Option<Watchdog>,
    ) -> CliResult<(Summary, OutputDirectory)> {
        let mut signals = SignalListener::install()?;
        drop(signal_watchdog);
        let start = self.start;
        let timeout = self.arguments.timeout;
        // A local farm confirms within moments, and after that even a timeout leaves a summary.
        let submission_timeout = timeout.map(|timeout| match local_farm {
            Some(_) => timeout.max(start.elapsed() + LOCAL_SUBMISSION_TIMEOUT),
            None => timeout,
        });
        let (status, gate) = tokio::select! {
            result = self.submit_or_resume() => result?,
            error = wait_for_farm_error(&mut local_farm) => return Err(error),
            reason = signals.wait_for_interruption(start, submission_timeout) => {
                return Err(CliError::Incomplete(format!("{reason} before the farm confirmed the campaign")));
            }
        };
        let campaign = status.overview.id;
        let is_shared = self.arguments.farm.is_some();
        let client = self
            .client
            .clone()
            .with_retry_timeout(WAITING_RETRY_TIMEOUT);
        let mut analysis = Analysis {
            input: &self.input,
            directory: &self.directory,
            gate,
            farm: is_shared.then_some(&client),
            job_count: self.arguments.workers.jobs,
            deadline: self.deadline,
        };
        let farm_path = self.directory.path.join(FARM_DIRECTORY_NAME);
        let check_status = |status: &CampaignStatus| {
            if !is_shared {
                check_workers_accept_build(status)?;
                check_free_disk_space(&farm_path)?;
            }
            Ok(())
        };
        let mut follower = CampaignFollower::new(analysis);
        tokio::select! {
            result = follower.follow_campaign(&client, status, check_status) => result?,
            error = wait_for_farm_error(&mut local_farm) => return Err(error),
            reason = signals.wait_for_interruption(start, timeout) => {
                // A signal ends the later phases as the timeout does.
                analysis.deadline = Some(Instant::now());
                self.report_interruption(&reason);
            }
        }
        if let Some(farm) = &mut local_farm {
            farm.stop_workers().await;
        }
        signals.exit_on_signal("during the export");
        let client = client.clone().with_deadline(analysis.deadline);
        analysis.farm = is_shared.then_some(&client);
        let summary = tokio::select! {
            summary = export_campaign(&client, campaign, &analysis, follower) => summary?,
            error = wait_for_farm_error(&mut local_farm) => return Err(error),
        };
        Ok((summary, self.directory))
    }

    async fn submit_or_resume(&mut self) -> CliResult<(CampaignStatus, Option<GateLocation<'a>>)> {
        let input = &mut self.input;
        let directory = &mut self.directory;
        // Writing a large build takes longer than uploading its changes.
        let saving =
            tokio::task::spawn_blocking(directory.prepare_inputs(&input.build, &input.scenario));
        let mut status = match find_saved_campaign(&self.client, directory, &input.spec).await? {
            Some(status) => status,
            None => {
                let earlier_verdicts = EarlierVerdicts::find(directory);
                directory.record.is_recomputing = earlier_verdicts.is_some();
                if let Some(verdicts) = earlier_verdicts {
                    verdicts.restrict_spec(&mut input.spec);
                }
                let key = &directory.record.idempotency_key;
                match self.gate.filter(|gate| gate.find_size_error().is_none()) {
                    Some(gate) => gate.submit_campaign(&self.client, key, input).await?,
                    None => input.submit(&self.client, key).await?,
                }
            }
        };
        if status.overview.is_expired() {
            return Err(CliError::InvalidInput(format!(
                "campaign {} has expired, and {} does not have all its results; pass --overwrite to run it again",
                status.overview.id,
                directory.path.display()
            )));
        }
        directory.save_campaign_id(status.overview.id)?;
        saving.await.expect("saving the inputs does not panic")?;
        self.announce_campaign(&status);
        let gate = match self.gate {
            Some(gate) => GateLocation::select(gate, &self.client, &mut status).await?,
            None => None,
        };
        Ok((status, gate))
    }

    fn announce_campaign(&self, status: &CampaignStatus) {
        let spec = &self.input.spec;
        let counts = status.overview.counts;
        let (verb, progress) = match counts.seed_count - counts.pending_count {
            0 => ("Running", String::new()),
            count => (
                "Resuming",
                format!(", {} with a saved verdict", format_count(count)),
            ),
        };
        let campaign = self
            .arguments
            .farm
            .as_ref()
            .map(|_| format!(" as campaign {}", status.overview.id));
        print_diagnostic(format_args!(
            "{verb} {}{}: {} from {}{}{progress}; output in {}",
            escape_control_characters(&spec.name),
            campaign.unwrap_or_default(),
            format_quantity(counts.seed_count, "seed"),
            spec.seeds.first,
            describe_duration(&status.spec),
            self.directory.path.display(),
        ));
    }

    fn report_interruption(&self, reason: &str) {
        let exception = if self.arguments.overwrite {
            " without --overwrite"
        } else {
            ""
        };
        let mut message = format!("{reason}. The same command{exception} resumes the campaign.");
        if self.arguments.farm.is_some() {
            message += " It keeps running on the farm until it is canceled.";
        }
        print_warning(message);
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
    let scheduling = status.scheduling.clone().unwrap_or_default();
    if let Some(tasks) = scheduling
        .oversized_tasks
        .filter(|tasks| tasks.is_confirmed)
    {
        return Err(CliError::Incomplete(format!(
            "{tasks}; free memory, or use a larger machine"
        )));
    }
    if let Some((_, reason)) = scheduling.blocked_gates.first() {
        return Err(CliError::Incomplete(format!(
            "the local workers cannot run the gate: {reason}"
        )));
    }
    let usable_worker_count = scheduling.ready_worker_count + scheduling.preparing_worker_count;
    if scheduling.rejecting_worker_count == 0 || usable_worker_count > 0 {
        return Ok(());
    }
    let reason = scheduling.rejection_reason.unwrap_or_default();
    Err(CliError::Incomplete(format!(
        "the local workers cannot run the build: {reason}"
    )))
}
