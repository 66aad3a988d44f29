//! Keeps native builds off workers that cannot confine them, if the farm has several teams.

use syncsim_farm::message::{CampaignSpec, FarmError};

use super::state::Scheduler;

const ADVICE: &str = "Use workers with Landlock and seccomp, or submit a wasm build. If the teams \
    trust each other, the operator can set `teams_trust_each_other = true` under `[scheduler]` in \
    every store.toml";

pub(super) fn describe_confinement_problem(problem: &str) -> String {
    format!("the farm has several teams, so engines must be confined, but {problem}. {ADVICE}")
}

impl Scheduler {
    /// Refuses `spec` if the farm has workers and none can confine it. It is queued without workers.
    pub(super) fn check_confinement(&self, spec: &CampaignSpec) -> Result<(), FarmError> {
        if !self.needs_confinement(spec) {
            return Ok(());
        }
        let mut last_problem = None;
        for worker in self.fleet.workers.values() {
            match &worker.state.confinement_problem {
                None => return Ok(()),
                Some(problem) => last_problem = Some(problem),
            }
        }
        match last_problem {
            Some(problem) => Err(FarmError::Refused(describe_confinement_problem(problem))),
            None => Ok(()),
        }
    }
}
