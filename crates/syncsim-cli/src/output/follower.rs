//! Follows a campaign and its gate until they end, and meanwhile writes the results that are final already.

use std::time::{Duration, Instant};

use syncsim_core::id::Seed;
use syncsim_farm::client::FarmClient;
use syncsim_farm::message::{CampaignState, CampaignStatus};
use syncsim_gate::Conclusion;
use syncsim_problems::CoverageSampler;
use syncsim_report::text::escape_control_characters;
use syncsim_task::OwnedQueue;

use super::analysis::{Analysis, GateLocation};
use super::evidence_prefetch::EvidencePrefetch;
use super::failure_export::{FailureExporter, export_single_failure};
use super::integrity::load_summary;
use super::live_report::LiveReport;
use super::paths::{HTML_REPORT_FILE_NAME, get_relative_masked_path};
use super::problems::write_example_file;
use super::timeline::ClientTasks;
use crate::campaign::{CampaignWatcher, describe_conclusion, describe_group};
use crate::error::CliResult;
use crate::gate::find_first_conclusions;
use crate::task::create_dispatch_options;
use crate::terminal::{print_warning, quote_path};

/// After a leader change, the workers reconnect within this time.
const MISSING_FLEET_TIMEOUT: Duration = Duration::from_secs(5);

/// What has started before the final export.
pub struct CampaignFollower<'a> {
    pub(super) analysis: Analysis<'a>,
    pub(super) coverage_sampler: Option<(CoverageSampler, OwnedQueue)>,
    pub(super) evidence_prefetch: Option<EvidencePrefetch>,
    pub(super) client_tasks: ClientTasks,
    pub(super) exporter: FailureExporter<'a>,
    /// How long a gate that was added later has outlasted the campaign.
    pub(super) gate_duration: Duration,
}

impl<'a> CampaignFollower<'a> {
    pub fn new(analysis: Analysis<'a>) -> Self {
        Self {
            analysis,
            coverage_sampler: None,
            evidence_prefetch: None,
            client_tasks: ClientTasks::default(),
            exporter: FailureExporter::new(analysis.input, analysis.directory),
            gate_duration: Duration::ZERO,
        }
    }

    /// Returns when the campaign and its gate have ended, or with the first error of `check_status`.
    pub async fn follow_campaign(
        &mut self,
        client: &FarmClient,
        mut status: CampaignStatus,
        check_status: impl Fn(&CampaignStatus) -> CliResult<()>,
    ) -> CliResult<()> {
        let Analysis {
            input,
            directory,
            farm,
            deadline,
            ..
        } = self.analysis;
        let gate = self.analysis.gate.and_then(GateLocation::get_farm_index);
        let mut watcher = CampaignWatcher::new(client.clone(), &status, gate);
        if !watcher.has_ended(&status) {
            let options = create_dispatch_options(farm, Some(1));
            let options = self.client_tasks.record_tasks(options);
            self.coverage_sampler = input.start_coverage_sampler(options, deadline);
        }
        let mut live_report = LiveReport::new(input, directory);
        // Complete results stay as they are until the final export has checked that the farm may replace them.
        let has_complete_results = load_summary(&directory.path, &directory.record).is_ok();
        let mut fleet_time = Instant::now();
        while !watcher.has_ended(&status) {
            let start = Instant::now();
            let has_campaign_ended = status.overview.state.has_ended();
            check_status(&status)?;
            if !directory.record.is_recomputing && !has_campaign_ended {
                if let Err(error) = live_report.update_page(client, &status).await {
                    let reason = error.to_string();
                    let reason = escape_control_characters(&reason);
                    watcher.print_message(&format!(
                        "{HTML_REPORT_FILE_NAME} is not updated: {reason}"
                    ));
                }
                self.announce_failures(client, &status, &mut watcher)
                    .await?;
            }
            if !directory.record.is_recomputing && !has_complete_results {
                self.exporter.write_new_failures(client, &status).await?;
                if self.evidence_prefetch.is_none() {
                    let (failures, tasks) = (self.exporter.get_cache(), &self.client_tasks);
                    self.evidence_prefetch =
                        EvidencePrefetch::start(&self.analysis, client, &status, failures, tasks)
                            .await;
                }
            }
            status = watcher.poll_status(&status).await?;
            if has_campaign_ended {
                self.gate_duration += start.elapsed();
            }
            // The fleet of a night may have ended with its campaign.
            if let Some(GateLocation::Farm(_, Some(gate))) = self.analysis.gate
                && status.overview.state == CampaignState::Complete
                && !watcher.has_ended(&status)
                && farm.is_some()
                && client.get_farm_status().await?.fleet.worker_count == 0
            {
                if fleet_time.elapsed() >= MISSING_FLEET_TIMEOUT {
                    print_warning("the farm has no worker, so the gate runs on this machine");
                    self.analysis.gate = Some(GateLocation::ThisMachine(gate));
                    break;
                }
            } else {
                fleet_time = Instant::now();
            }
        }
        if status.overview.state == CampaignState::Canceled {
            print_warning(format_args!(
                "campaign {} was canceled; `run --overwrite` runs it anew",
                status.overview.id
            ));
        }
        Ok(())
    }

    /// Saves the first failure of each kind, and the first one that fails the gate, and prints their replay commands.
    async fn announce_failures(
        &self,
        client: &FarmClient,
        status: &CampaignStatus,
        watcher: &mut CampaignWatcher,
    ) -> CliResult<()> {
        let Analysis {
            input, directory, ..
        } = self.analysis;
        let campaign = status.overview.id;
        for group in watcher.take_new_groups(status) {
            let seed = group.example_seed;
            export_single_failure(client, campaign, seed, input, directory).await?;
            let path = quote_path(&directory.get_failure_path(seed));
            watcher.print_message(&format!(
                "Found {}\n  syncsim replay {path}",
                describe_group(group)
            ));
        }
        let Some((gate, classes)) = watcher.take_new_classes(status) else {
            return Ok(());
        };
        for (seed, conclusion) in find_first_conclusions(client, campaign, gate, classes).await? {
            export_single_failure(client, campaign, seed, input, directory).await?;
            if let Some(path) = self.save_urgent_failure(seed, &conclusion)? {
                let description = describe_conclusion(seed, &conclusion);
                watcher.print_message(&format!("{description}\n  syncsim replay {path}"));
            }
        }
        Ok(())
    }

    /// Returns the quoted path of the file with the most urgent failure of `conclusion`, or `None` if a discard has
    /// revised the seed meanwhile.
    fn save_urgent_failure(
        &self,
        seed: Seed,
        conclusion: &Conclusion,
    ) -> CliResult<Option<String>> {
        let directory = self.analysis.directory;
        let mut path = directory.get_failure_path(seed);
        if !path.exists() {
            return Ok(None);
        }
        let masked_failures = conclusion.list_masked_failures();
        let masked_failure = masked_failures
            .first()
            .filter(|(status, _)| *status < conclusion.get_status())
            .map(|(_, failure)| *failure)
            .or(conclusion.find_masked_error().map(|(_, failure)| failure));
        if let Some(failure) = masked_failure {
            let name = get_relative_masked_path(seed, 1);
            let members = [failure.get_signature()].into();
            write_example_file(&directory.path, seed, &name, failure, members)?;
            path = directory.path.join(name);
        }
        Ok(Some(quote_path(&path)))
    }
}
