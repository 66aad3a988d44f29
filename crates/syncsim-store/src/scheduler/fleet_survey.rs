//! Which machines a task of one campaign can wait for.

use std::collections::BTreeSet;
use std::time::Duration;

use syncsim_farm::id::{CampaignId, MachineId, find_host_name};
use tokio::time::Instant;

use super::machine_health::FleetSurvey;
use super::state::{Scheduler, Worker};

/// A survey visits every worker, so a lease uses one of up to this age.
const MAX_SURVEY_AGE: Duration = Duration::from_millis(50);
/// A machine that has started no second execution for this long, plus [`AWAITED_TASK_COUNT`] times
/// the duration of one, must not stall the campaign.
const OTHER_MACHINE_TIMEOUT: Duration = Duration::from_secs(60);
const AWAITED_TASK_COUNT: u32 = 4;

impl Scheduler {
    /// Returns for how long `machine` leaves its second executions of the campaign `id` to others.
    pub(super) fn find_other_machine_timeout(
        &self,
        id: CampaignId,
        machine: MachineId,
    ) -> Option<Duration> {
        let campaign = &self.campaigns[&id];
        let is_alternative = |worker: &Worker| {
            let other = worker.state.machine;
            other != machine
                && !campaign.machines.is_failing(other)
                && self.may_run_campaign(worker, id)
        };
        let task_duration = campaign.timing.get_mean().unwrap_or_default();
        (self.workers.values().any(is_alternative))
            .then(|| OTHER_MACHINE_TIMEOUT + task_duration * AWAITED_TASK_COUNT)
    }

    fn may_run_campaign(&self, worker: &Worker, id: CampaignId) -> bool {
        let campaign = &self.campaigns[&id];
        let holders = self.builds.get(&campaign.build_key);
        self.is_eligible(worker, id, campaign)
            && !holders.is_some_and(|holders| holders.has_rejected(worker.state.machine))
    }

    /// Updates the survey of the campaign `id` if one of its tasks may wait for a machine.
    pub(super) fn renew_survey(&mut self, id: CampaignId, now: Instant) {
        let campaign = &self.campaigns[&id];
        if (campaign.has_reruns() || !campaign.discarded_machines.is_empty())
            && (campaign.survey.time).is_none_or(|time| now >= time + MAX_SURVEY_AGE)
        {
            self.survey_fleet(id, None, now);
        }
    }

    /// Updates the survey of the campaign `id`. `reporter` is a machine that is about to be tested.
    pub(super) fn survey_fleet(
        &mut self,
        id: CampaignId,
        reporter: Option<MachineId>,
        now: Instant,
    ) {
        let campaign = &self.campaigns[&id];
        let mut eligible_machines = BTreeSet::new();
        let mut excluded_machines = campaign.discarded_machines.clone();
        for worker in self.workers.values() {
            let machine = worker.state.machine;
            match self.may_run_campaign(worker, id) {
                true => eligible_machines.insert(machine),
                false => excluded_machines.insert(machine),
            };
        }
        let is_untested =
            |&machine| Some(machine) != reporter && !campaign.machines.is_tested(machine);
        let survey = FleetSurvey {
            has_untested_machine: eligible_machines.iter().any(is_untested),
            excluded_machines: &excluded_machines - &eligible_machines,
            time: Some(now),
        };
        self.update_campaign(id, |campaign| campaign.survey = survey);
    }

    /// Keeps the campaigns up to `last_campaign` from `machine`.
    pub(super) fn discard_machine(&mut self, machine: MachineId, last_campaign: CampaignId) {
        if self.discarded_machines.get(&machine) >= Some(&last_campaign) {
            return;
        }
        self.discarded_machines.insert(machine, last_campaign);
        for (&id, campaign) in &mut self.campaigns {
            if campaign.definition.last_team_campaign.unwrap_or(id) <= last_campaign {
                campaign.discarded_machines.insert(machine);
                campaign.survey.time = None;
            }
        }
    }

    /// Applies the discard of a host to its boot `machine`, which has `name`.
    pub(super) fn apply_host_discard(&mut self, machine: MachineId, name: Option<&str>) {
        let host = name.and_then(find_host_name);
        if let Some(&last_campaign) = host.and_then(|host| self.discarded_hosts.get(host)) {
            self.discard_machine(machine, last_campaign);
        }
    }
}
