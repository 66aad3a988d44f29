//! Keeps native builds off workers that cannot confine them, if the farm has several teams.

use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::message::{CampaignSpec, FarmError};
use syncsim_runner::ContainmentLevel;

use super::refusal::describe_problem;
use super::state::{Scheduler, Worker};

/// Such a worker reports no `confinement_problem`.
const FIRST_RELEASE_PROBLEM: &str =
    "a worker of the first release confines nothing until it is upgraded";

impl Scheduler {
    /// A farm that predates the registry shows its teams only by their campaigns. Until the number
    /// of certified teams is known, it counts as several.
    fn has_several_teams(&self) -> bool {
        self.certified_team_count.is_none_or(|count| count > 1) || self.submitting_teams.len() > 1
    }

    /// Returns why `worker` must not run the campaign `spec`, if it lacks confinement that it needs.
    pub(super) fn find_confinement_problem<'a>(
        &self,
        worker: &'a Worker,
        spec: &CampaignSpec,
    ) -> Option<&'a str> {
        // A worker starts no build whose kind differs from the campaign's containment level.
        let is_native = spec.environment.containment_level != ContainmentLevel::Wasm;
        let is_required = !self.config.teams_trust_each_other && self.has_several_teams();
        let problem = match worker.state.protocol_version <= ProtocolVersion::FIRST {
            true => Some(FIRST_RELEASE_PROBLEM),
            false => worker.state.confinement_problem.as_deref(),
        };
        problem.filter(|_| is_native && is_required)
    }

    /// Refuses `spec` if the farm has workers and none can confine it. It is queued without workers, and
    /// while one awaits its upgrade.
    pub(super) fn check_confinement(&self, spec: &CampaignSpec) -> Result<(), FarmError> {
        let mut last_problem = None;
        for worker in self.workers.values() {
            match self.find_confinement_problem(worker, spec) {
                None | Some(FIRST_RELEASE_PROBLEM) => return Ok(()),
                Some(problem) => last_problem = Some(problem),
            }
        }
        match last_problem {
            Some(problem) => Err(FarmError::Refused(describe_problem(problem))),
            None => Ok(()),
        }
    }
}
