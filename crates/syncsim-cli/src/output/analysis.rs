//! Starts what executes plans beside a campaign: the gate, the line coverage and the analysis of failures.

use std::time::{Duration, Instant};

use syncsim_farm::client::FarmClient;
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::CampaignStatus;
use syncsim_problems::CoverageSampler;
use syncsim_report::summary::Summary;
use syncsim_task::{DispatchOptions, Fallback, OwnedQueue};

use super::directory::OutputDirectory;
use super::earlier_verdicts::check_export;
use super::export::export_campaign;
use super::integrity::SavedResults;
use super::paths::GATE_PROGRESS_FILE_NAME;
use super::results::ResultWriter;
use super::timeline::ClientTasks;
use crate::campaign::CampaignInput;
use crate::error::CliResult;
use crate::gate::{FailureFeed, FarmConclusions, Gate, GateRun};
use crate::task::{ANALYSIS_GRACE_PERIOD, create_dispatch_options, select_dispatch_options};

const CONCLUSIONS_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Analysis<'a> {
    pub input: &'a CampaignInput,
    pub directory: &'a OutputDirectory,
    pub gate: Option<&'a Gate>,
    /// A shared farm. Without one, plans run on `job_count` cores of this machine.
    pub farm: Option<&'a FarmClient>,
    pub job_count: Option<u32>,
    /// The end of `--timeout`.
    pub deadline: Option<Instant>,
}

/// What has started before the export.
#[derive(Default)]
pub struct BackgroundTasks {
    coverage_sampler: Option<(CoverageSampler, OwnedQueue)>,
    gate: Option<(GateRun, FailureFeed)>,
    client_tasks: ClientTasks,
}

fn limit_waiting(options: DispatchOptions) -> DispatchOptions {
    DispatchOptions {
        fallback: Fallback::WithoutFreeWorkers,
        ..options
    }
}

impl Analysis<'_> {
    pub fn start_tasks(&self) -> BackgroundTasks {
        let client_tasks = ClientTasks::default();
        let options = client_tasks.record_tasks(create_dispatch_options(self.farm, Some(1)));
        BackgroundTasks {
            coverage_sampler: self.input.start_coverage_sampler(options, self.deadline),
            gate: None,
            client_tasks,
        }
    }

    /// Starts the gate at the first failure, and gives it the failures that are shrunk. Returns its count of conclusions.
    pub async fn feed_gate(
        &self,
        tasks: &mut BackgroundTasks,
        client: &FarmClient,
        status: &CampaignStatus,
    ) -> CliResult<Option<u64>> {
        if tasks.gate.is_none() && status.overview.counts.fail_count > 0 {
            let options = create_dispatch_options(self.farm, self.job_count);
            let run = self
                .start_gate(tasks.client_tasks.record_tasks(options))
                .await?;
            tasks.gate = run.map(|run| (run, FailureFeed::new()));
        }
        let Some((run, feed)) = &mut tasks.gate else {
            return Ok(None);
        };
        if let (None, Some(scheduling)) = (self.farm, &status.scheduling) {
            run.dispatcher.reserve_local_jobs(scheduling.lease_count);
        }
        (feed.submit_new_failures(client, status, self.input, run)).await?;
        Ok(Some(run.count_conclusions() as u64))
    }

    pub async fn export_campaign(
        &self,
        client: &FarmClient,
        campaign: CampaignId,
        tasks: BackgroundTasks,
    ) -> CliResult<Summary> {
        check_export(client, campaign, self.directory).await?;
        let options = select_dispatch_options(self.farm, self.job_count).await;
        let options = tasks.client_tasks.record_tasks(options);
        let start_sampler =
            || (self.input).start_coverage_sampler(limit_waiting(options.clone()), self.deadline);
        let sampler = tasks.coverage_sampler.or_else(start_sampler);
        let gate = match tasks.gate {
            Some((run, _)) => Some(run),
            None => self.start_gate(options.clone()).await?,
        };
        let queue = self.create_queue(options);
        export_campaign(
            client,
            campaign,
            &self.create_writer(&queue),
            gate,
            sampler,
            tasks.client_tasks,
        )
        .await
    }

    /// Analyzes a complete campaign again, from its output directory.
    pub async fn rewrite_results(&self, results: SavedResults<'_>) -> CliResult<Summary> {
        let options = select_dispatch_options(self.farm, self.job_count).await;
        let gate = self.start_gate(options.clone()).await?;
        let queue = self.create_queue(options);
        self.create_writer(&queue).rewrite_results(results, gate)
    }

    async fn start_gate(&self, options: DispatchOptions) -> CliResult<Option<GateRun>> {
        let Some(gate) = self.gate else {
            return Ok(None);
        };
        let farm = match self.farm.zip(self.directory.record.campaign_id) {
            Some((client, campaign)) => {
                let load = FarmConclusions::load(client, campaign);
                let end = Instant::now() + CONCLUSIONS_TIMEOUT;
                let end = self.deadline.map_or(end, |deadline| deadline.min(end));
                tokio::time::timeout_at(end.into(), load).await.ok()
            }
            None => None,
        };
        let path = self.directory.path.join(GATE_PROGRESS_FILE_NAME);
        (gate.start_run(self.input, &path, farm, options, self.deadline)).map(Some)
    }

    fn create_queue(&self, options: DispatchOptions) -> OwnedQueue {
        let deadline = self.deadline.map(|time| time + ANALYSIS_GRACE_PERIOD);
        self.input.create_queue(limit_waiting(options), deadline)
    }

    fn create_writer<'a>(&'a self, queue: &'a OwnedQueue) -> ResultWriter<'a> {
        ResultWriter {
            input: self.input,
            directory: self.directory,
            queue,
        }
    }
}
