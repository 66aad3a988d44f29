//! The baseline and the fixed build of a gate, which a worker needs beside the campaign's own.
//!
//! The backlog groups a campaign by its own build alone. A worker gets the others when its search for
//! a lease visits the campaign, so they cost no search of their own.

use syncsim_farm::id::{CampaignId, GateIndex};
use syncsim_farm::message::{BuildKey, BuildState, ExchangeResponse};
use tokio::time::Instant;

use super::build_offers::MAX_PREPARING_BUILD_COUNT;
use super::campaign::Campaign;
use super::event::GateDefinition;
use super::fleet::find_gate_restriction;
use super::gate::Gate;
use super::state::Scheduler;
use super::worker::Worker;

impl Scheduler {
    pub(super) fn add_gate(&mut self, id: CampaignId, index: GateIndex, gate: GateDefinition) {
        let Some(campaign) = self.campaigns.get_mut(&id) else {
            return;
        };
        let gates = &mut campaign.triage.gates;
        if gates.contains_key(&index) {
            return;
        }
        let gate = Gate::new(gate);
        for key in &gate.build_keys {
            *self.gate_build_counts.entry(key.clone()).or_default() += 1;
        }
        gates.insert(index, gate.into());
    }

    pub(super) fn remove_gate(&mut self, id: CampaignId, index: GateIndex) {
        let campaign = self.campaigns.get_mut(&id);
        if let Some(gate) = campaign.and_then(|campaign| campaign.triage.remove_gate(index)) {
            self.release_gate_builds(&gate);
        }
    }

    pub(super) fn release_gate_builds(&mut self, gate: &Gate) {
        for key in &gate.build_keys {
            if let Some(count @ 2..) = self.gate_build_counts.get_mut(key) {
                *count -= 1;
            } else {
                self.gate_build_counts.remove(key);
                self.forget_unused_rejections(key);
            }
        }
    }

    /// Offers `worker` the builds that it lacks for the gates of the campaign `id`.
    pub(super) fn offer_gate_builds(
        &mut self,
        worker: &mut Worker,
        id: CampaignId,
        response: &mut ExchangeResponse,
        now: Instant,
    ) {
        let campaign = &self.campaigns[&id];
        let mut offers = Vec::new();
        for (&index, gate) in &campaign.triage.gates {
            if worker.has_started_builds_of(gate)
                || find_gate_restriction(worker, gate, self.get_requirements(id, campaign))
                    .is_some()
            {
                continue;
            }
            let builds = std::iter::zip(&gate.build_keys, &gate.definition.builds);
            let is_needed = |key: &BuildKey| self.needs_gate_holder(campaign, index, key);
            // A worker with a part of the builds runs no task, so it gets the rest too.
            if builds
                .clone()
                .any(|(key, _)| is_needed(key) || worker.has_build(key))
            {
                offers.extend(builds.map(|(key, (manifest, _))| (key.clone(), manifest.clone())));
            }
        }
        for (key, manifest) in offers {
            let preparing_count = worker.list_builds(BuildState::Preparing).count();
            if preparing_count < MAX_PREPARING_BUILD_COUNT && !worker.has_build(&key) {
                self.add_build_offer(worker, key, manifest, response, now);
            }
        }
    }

    /// Holders are added from the first failure on, up to one job slot for each expected judgement.
    /// So a campaign without a failure costs only the download for its file check.
    fn needs_gate_holder(&self, campaign: &Campaign, gate: GateIndex, key: &BuildKey) -> bool {
        let holders = self.fleet.builds.get(key);
        let job_count = holders.map_or(0, |holders| holders.count_jobs());
        let preparing_count = holders.map_or(0, |holders| holders.count_preparing_jobs());
        let queued_count = campaign.triage.count_queued_gate_tasks(gate);
        // Holders may be busy with other work. That shows in queued tasks that nothing precedes.
        // Among executions, a single one waits for its holder, or the file check would call for many.
        let is_waiting = campaign.count_unleased_executions() == 0
            || (queued_count > 1 && campaign.is_triage_due(self.count_build_jobs(campaign)));
        job_count < queued_count + campaign.count_future_judgements(gate)
            || (is_waiting && preparing_count < queued_count)
    }
}
