//! What clients and metrics learn of the scheduler.

use syncsim_farm::id::{CampaignId, GateIndex};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{BlockedTeam, FleetStatus, SchedulingStatus};

use super::campaign::Campaign;
use super::confinement::describe_confinement_problem;
use super::fleet::{Requirements, Restriction, find_gate_restriction};
use super::gate::Gate;
use super::state::Scheduler;

/// A status visits the holders of a build, so only this many waiting campaigns of a team get one.
const MAX_INSPECTED_CAMPAIGN_COUNT: usize = 128;

fn describe_restriction(restriction: Restriction<'_>) -> String {
    match restriction {
        Restriction::Rejected(reason) => reason.to_owned(),
        Restriction::OldVersion => {
            "their version of syncsim is older than the submitter's; upgrade them".to_owned()
        }
        Restriction::Discarded => "the operator has discarded their machine's results".to_owned(),
        Restriction::Unconfined(problem) => describe_confinement_problem(problem),
        Restriction::OtherTriageVersion(version) => format!(
            "their triage version is not the gate's, {version}; the workers and the submitter need \
             the same release of syncsim"
        ),
    }
}

impl Scheduler {
    pub(super) fn get_fleet_status(&self) -> FleetStatus {
        let teams = self.campaigns.get_backlog().teams.values();
        FleetStatus {
            worker_count: self.fleet.workers.len() as u64,
            machine_count: self.fleet.count_machines(),
            job_count: self.fleet.job_count,
            lease_count: teams.map(|team| team.lease_count).sum(),
            expired_lease_count: self.expired_lease_count,
            hedged_lease_count: self.hedged_lease_count,
        }
    }

    pub(super) fn get_scheduling_status(&self, id: CampaignId) -> Option<SchedulingStatus> {
        let campaign = self.campaigns.get(&id)?;
        let restrictions = self
            .fleet
            .list_restrictions(self.get_requirements(id, campaign));
        // A restricted worker may hold the build for another campaign.
        let is_eligible = |id: &_| !restrictions.contains_key(id);
        let holders = self.fleet.builds.get(&campaign.build_key);
        let mut status = holders
            .map(|holders| holders.get_status(is_eligible))
            .unwrap_or_default();
        status.lease_count = campaign.lease_count;
        status.oversized_tasks = self.find_oversized_tasks(id);
        status.blocked_gates = self.list_blocked_gates(id, campaign);
        if let Some(rejections) = self.fleet.rejections.get(&campaign.build_key) {
            let is_connected = |id: &&_| self.fleet.workers.contains_key(id) && is_eligible(id);
            for &worker in rejections.times.keys().filter(is_connected) {
                let state = holders.and_then(|holders| holders.get_state(worker));
                status.rejecting_worker_count += u64::from(state.is_none());
                status
                    .rejection_reason
                    .get_or_insert_with(|| rejections.reason.clone());
            }
        }
        status.rejecting_worker_count += restrictions.len() as u64;
        if let Some(&restriction) = restrictions.values().min() {
            status
                .rejection_reason
                .get_or_insert_with(|| describe_restriction(restriction));
        }
        Some(status)
    }

    /// Returns the campaign's gates whose queued tasks no worker can run, each with the reason.
    fn list_blocked_gates(&self, id: CampaignId, campaign: &Campaign) -> Vec<(GateIndex, String)> {
        let requirements = self.get_requirements(id, campaign);
        let gates = campaign.triage.gates.iter();
        gates
            .filter(|&(&index, _)| campaign.triage.count_queued_gate_tasks(index) > 0)
            .filter_map(|(&index, gate)| Some((index, self.find_gate_problem(gate, requirements)?)))
            .collect()
    }

    /// The search ends at the first worker that may run the campaign and `gate`.
    fn find_gate_problem(&self, gate: &Gate, requirements: Requirements) -> Option<String> {
        let mut restriction = None;
        let mut rejection = None;
        for (id, worker) in &self.fleet.workers {
            if self.fleet.find_restriction(worker, requirements).is_some() {
                continue;
            }
            if let Some(found) = find_gate_restriction(worker, gate, requirements) {
                restriction = Some(found);
                continue;
            }
            let find_rejection = |key| {
                let rejections = self.fleet.rejections.get(key)?;
                rejections
                    .times
                    .contains_key(id)
                    .then_some((key, &rejections.reason))
            };
            rejection = Some(gate.build_keys.iter().find_map(find_rejection)?);
        }
        Some(match rejection {
            Some((key, reason)) => format!(
                "no worker can start the gate's build {}: {reason}",
                key.digest
            ),
            None => format!(
                "no worker can run the gate: {}",
                describe_restriction(restriction?)
            ),
        })
    }

    /// Returns how many campaigns of `team` no worker takes, and why.
    pub(super) fn find_blocked_team(&self, team: &TeamName) -> Option<BlockedTeam> {
        let find_reason = |id| {
            let status = self.get_scheduling_status(id)?;
            let is_blocked = status.rejecting_worker_count >= self.fleet.workers.len() as u64
                || status.ready_worker_count + status.preparing_worker_count == 0;
            let memory_reason = || Some(status.oversized_tasks?.to_string());
            status
                .rejection_reason
                .filter(|_| is_blocked)
                .or(status
                    .blocked_gates
                    .into_iter()
                    .next()
                    .map(|(_, reason)| reason))
                .or_else(memory_reason)
        };
        let mut reasons = self
            .team_usages
            .get(team)?
            .campaigns
            .iter()
            .filter(|id| !id.is_queue() && self.campaigns[id].lease_count == 0)
            .take(MAX_INSPECTED_CAMPAIGN_COUNT)
            .filter_map(|&id| find_reason(id));
        Some(BlockedTeam {
            reason: Some(reasons.next()?),
            campaign_count: 1 + reasons.count() as u64,
            team: team.clone(),
        })
    }
}
