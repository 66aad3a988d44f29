//! What a command does for a campaign besides running it: the gate, the line coverage and the analysis of failures.

use std::time::{Duration, Instant};

use syncsim_farm::client::FarmClient;
use syncsim_farm::id::GateIndex;
use syncsim_farm::message::{CampaignState, CampaignStatus, FileCheckState, GateState};
use syncsim_task::{DispatchOptions, Fallback, OwnedQueue};
use syncsim_timeline::Purpose;

use super::directory::OutputDirectory;
use super::exported_failures::ExportedFailures;
use super::paths::GATE_PROGRESS_FILE_NAME;
use super::timeline::ClientTasks;
use crate::campaign::{CampaignInput, describe_comparison};
use crate::error::CliResult;
use crate::gate::{Gate, GateResult, LocalGateOptions, judge_failures_locally};
use crate::task::{ANALYSIS_GRACE_PERIOD, create_dispatch_options};
use crate::terminal::{print_diagnostic, print_warning};

/// Where a campaign's failures are judged.
#[derive(Clone, Copy)]
pub enum GateLocation<'a> {
    /// With the command's own gate, if it has one. This machine takes that over if a complete campaign's fleet is gone.
    Farm(GateIndex, Option<&'a Gate>),
    ThisMachine(&'a Gate),
}

#[derive(Clone, Copy)]
pub struct Analysis<'a> {
    pub input: &'a CampaignInput,
    pub directory: &'a OutputDirectory,
    pub gate: Option<GateLocation<'a>>,
    /// A shared farm. Without one, plans run on `job_count` cores of this machine.
    pub farm: Option<&'a FarmClient>,
    pub job_count: Option<u32>,
    /// The end of `--timeout`.
    pub deadline: Option<Instant>,
}

impl<'a> GateLocation<'a> {
    /// Adds `gate` to the campaign of `status`, or resumes it there, and updates `status`. Returns `None` for a canceled
    /// campaign that lacks the gate.
    pub async fn select(
        gate: &'a Gate,
        client: &FarmClient,
        status: &mut CampaignStatus,
    ) -> CliResult<Option<Self>> {
        let state = status.overview.state;
        let saved_gate = status.find_gate(&gate.spec);
        let needs_restart = saved_gate.is_none_or(|saved| {
            saved.state == GateState::Canceled
                || saved.counts.unjudged_count > 0
                || matches!(saved.file_check, FileCheckState::Failed(_))
        });
        let has_work = needs_restart || saved_gate.is_some_and(|it| it.state == GateState::Running);
        if state != CampaignState::Canceled && has_work {
            if let Some(error) = gate.find_size_error() {
                print_warning(format_args!(
                    "the gate runs on this machine, because {error}"
                ));
                // Otherwise `campaign accept` would use the result of another gate, or of none.
                client.record_client_gate(status.overview.id).await?;
                return Ok(Some(Self::ThisMachine(gate)));
            }
            if needs_restart {
                *status = gate.add_to_campaign(client, status.overview.id).await?;
            }
        }
        let saved_gate = status.find_gate(&gate.spec);
        let fail_count = status.overview.counts.fail_count;
        if let Some(saved) = saved_gate.filter(|_| fail_count > 0) {
            print_diagnostic(describe_comparison(
                fail_count,
                saved.counts.count_conclusions(),
            ));
        }
        Ok(saved_gate.map(|saved| Self::Farm(saved.index, Some(gate))))
    }

    pub fn get_farm_index(self) -> Option<GateIndex> {
        match self {
            Self::Farm(index, _) => Some(index),
            Self::ThisMachine(_) => None,
        }
    }
}

pub(super) fn limit_waiting(options: DispatchOptions) -> DispatchOptions {
    DispatchOptions {
        fallback: Fallback::WithoutFreeWorkers,
        ..options
    }
}

impl Analysis<'_> {
    pub(super) fn create_queue(&self, options: DispatchOptions) -> OwnedQueue {
        let deadline = self.deadline.map(|time| time + ANALYSIS_GRACE_PERIOD);
        self.input.create_queue(limit_waiting(options), deadline)
    }

    /// Returns `None` unless the gate is that of this machine. Otherwise it also returns the gate's duration.
    pub(super) fn run_local_gate(
        &self,
        failures: &ExportedFailures<'_>,
        client_tasks: &ClientTasks,
    ) -> CliResult<Option<(GateResult, Duration)>> {
        let Some(GateLocation::ThisMachine(gate)) = self.gate else {
            return Ok(None);
        };
        let start = Instant::now();
        let seeds = failures.seeds.iter();
        let paths = seeds.map(|&seed| (seed, failures.get_path(seed))).collect();
        let options = LocalGateOptions {
            dispatch: client_tasks.record_tasks(create_dispatch_options(None, self.job_count)),
            progress_path: &self.directory.path.join(GATE_PROGRESS_FILE_NAME),
            deadline: self.deadline,
        };
        let result = judge_failures_locally(gate, self.input, &paths, options)?;
        client_tasks.add_phase(Purpose::Gate, start);
        Ok(Some((result, start.elapsed())))
    }
}
