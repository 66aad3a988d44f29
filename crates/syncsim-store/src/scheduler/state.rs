//! The scheduler as a pure state machine: the caller supplies the time and delivers the replies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use syncsim_farm::config::SchedulerConfig;
use syncsim_farm::id::{CampaignId, WorkerId};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{BuildKey, CampaignSpec, ExchangeResponse};
use syncsim_farm::record::{RecordBatch, TaskKind};
use syncsim_runner::ContainmentLevel;
use tokio::time::Instant;

use super::build_holders::BuildHolders;
use super::campaign::Campaign;
use super::campaign_fleet::CampaignFleet;
use super::campaign_table::CampaignTable;
use super::cost_model::CostWeights;
use super::event::{CampaignDefinition, SavedLease, SchedulerEvent};
use super::fleet::{Fleet, Requirements};
use super::lease::ActiveLease;
use super::loss_evidence::FleetLosses;
use super::plan_sizes::PlanSizes;

/// Beyond this many engines, one is forgotten for each new one.
const MAX_ENGINE_COUNT: usize = 4096;

pub(super) struct Scheduler {
    pub config: SchedulerConfig,
    pub campaigns: CampaignTable,
    pub fleet: Fleet,
    pub losses: FleetLosses,
    /// For each baseline and fixed build, the number of gates that need it.
    pub gate_build_counts: BTreeMap<BuildKey, u64>,
    /// The costs that the latest ended campaign of each team and engine name has shown.
    engine_weights: BTreeMap<(TeamName, String), CostWeights>,
    /// For the teams that have a campaign.
    pub team_usages: BTreeMap<TeamName, TeamUsage>,
    /// The saved leases whose workers this leader has yet to hear from, and since when.
    pub inherited_leases: BTreeMap<WorkerId, Vec<(SavedLease, Instant)>>,
    /// The number of commits that each worker waits for.
    pub pending_commit_counts: BTreeMap<WorkerId, u32>,
    /// Answers to held requests, for the caller to deliver.
    pub replies: Vec<(WorkerId, ExchangeResponse)>,
    pub is_leasing_paused: bool,
    /// `None` until the leader has looked it up.
    pub certified_team_count: Option<usize>,
    /// The teams that have had a campaign during this term.
    pub submitting_teams: BTreeSet<TeamName>,
    pub grant_count: u64,
    /// Lease IDs and the IDs of lost attempts count up from here.
    pub first_lease_id: u64,
    pub expired_lease_count: u64,
    pub hedged_lease_count: u64,
    pub last_tick_at: Instant,
    pub has_ticked: bool,
}

pub(super) struct TeamUsage {
    pub campaigns: BTreeSet<CampaignId>,
    /// The campaign with which the team's usage began. It orders teams that are otherwise equal.
    pub first_campaign: CampaignId,
    /// The expected duration of the team's recent leases. It decays with each tick.
    pub recent_usage: Duration,
    /// The job slot time that the team has borrowed beyond the sustained rate.
    pub burst_time: Duration,
    /// The scheduler's `grant_count` after the team's latest lease.
    pub last_grant_number: u64,
}

impl Scheduler {
    pub fn new(config: SchedulerConfig, random_seed: u64, now: Instant) -> Self {
        Self {
            config,
            campaigns: CampaignTable::default(),
            fleet: Fleet::default(),
            losses: FleetLosses::default(),
            gate_build_counts: BTreeMap::new(),
            engine_weights: BTreeMap::new(),
            team_usages: BTreeMap::new(),
            inherited_leases: BTreeMap::new(),
            pending_commit_counts: BTreeMap::new(),
            replies: Vec::new(),
            is_leasing_paused: false,
            certified_team_count: None,
            submitting_teams: BTreeSet::new(),
            grant_count: 0,
            // The multiplication separates the ID ranges of seeds that are consecutive numbers.
            first_lease_id: random_seed.wrapping_mul(0x9e37_79b9_7f4a_7c15),
            expired_lease_count: 0,
            hedged_lease_count: 0,
            last_tick_at: now,
            has_ticked: false,
        }
    }

    pub fn apply_event(&mut self, event: SchedulerEvent, now: Instant) {
        match event {
            SchedulerEvent::CampaignAdded {
                campaign,
                definition,
            } => {
                self.add_campaign(campaign, *definition, now);
            }
            SchedulerEvent::CampaignRemoved { campaign } => self.remove_campaign(campaign),
            SchedulerEvent::RangeExtended(extension) => {
                self.update_campaign(extension.campaign, |campaign| {
                    campaign.extend_range(extension)
                });
            }
            SchedulerEvent::SeedsDecided { campaign, seeds } => {
                self.update_campaign(campaign, |campaign| campaign.decide_seeds(seeds));
            }
            SchedulerEvent::SeedProgressed {
                campaign,
                seed,
                progress,
            } => {
                self.update_campaign(campaign, |campaign| {
                    campaign.set_progress(seed, progress, now)
                });
            }
            SchedulerEvent::ShrinkPending {
                campaign,
                seed,
                task,
            } => {
                self.update_campaign(campaign, |campaign| {
                    campaign.set_shrink_pending(seed, task, now)
                });
            }
            SchedulerEvent::CodeSharingEnded { campaign } => {
                self.update_campaign(campaign, Campaign::end_code_sharing);
            }
            SchedulerEvent::ShrinkEnded { campaign, seed } => {
                self.update_campaign(campaign, |campaign| {
                    campaign.end_triage_task(TaskKind::Shrink, seed)
                });
            }
            SchedulerEvent::GateAdded {
                campaign,
                gate,
                definition,
            } => self.add_gate(campaign, gate, *definition),
            SchedulerEvent::GateRemoved { campaign, gate } => self.remove_gate(campaign, gate),
            SchedulerEvent::GateTaskPending {
                campaign,
                kind,
                seed,
                attempts,
            } => self.update_campaign(campaign, |campaign| {
                campaign.set_gate_task_pending(kind, seed, attempts, now);
            }),
            SchedulerEvent::GateTaskEnded {
                campaign,
                kind,
                seed,
            } => self.update_campaign(campaign, |campaign| campaign.end_triage_task(kind, seed)),
            SchedulerEvent::LeaseInherited(saved) => self.inherit_lease(saved, now),
            SchedulerEvent::MachineDiscarded {
                machine,
                last_campaign,
            } => self.fleet.discard_machine(machine, last_campaign),
            SchedulerEvent::HostDiscarded {
                host,
                last_campaign,
            } => self.fleet.discard_host(host, last_campaign),
        }
    }

    /// Notes on which machine tasks succeed and fail, so that a healthy one gets the reruns.
    /// Removes each failed attempt that would be its seed's last although a healthy machine has not
    /// tried that seed. The release of its lease then queues the task again.
    pub fn observe_batch(&mut self, batch: &mut RecordBatch, now: Instant) {
        // A worker before version 4 names its machine only in batches.
        self.fleet
            .apply_host_discard(batch.machine, batch.machine_name.as_deref());
        let Some(campaign) = self.campaigns.get(&batch.campaign) else {
            return;
        };
        let requirements = self.get_requirements(batch.campaign, campaign);
        if self.fleet.is_discarded(batch.machine, requirements) {
            // The state machine ignores the other records.
            batch.outputs.clear();
            return;
        }
        let build = campaign.build_key.clone();
        let campaign = self.campaigns.get_mut(&batch.campaign);
        let campaign = campaign.expect("it was just found");
        for record in &batch.shrinks {
            campaign.triage.observe_shrink(record);
        }
        // A gate on a complete campaign has only its own records to tell a healthy machine by.
        if !batch.file_checks.is_empty() || !batch.judgements.is_empty() {
            campaign.machines.record_result(batch.machine);
        }
        if !batch.results.is_empty() || !batch.outputs.is_empty() {
            campaign.machines.record_result(batch.machine);
            campaign.observe_results(batch);
            campaign.remove_duplicate_coverage(batch);
        }
        batch.attempts.retain(|attempt| {
            let gate = campaign.triage.find_gate(attempt.task).cloned();
            let fleet = CampaignFleet::new(&self.fleet, requirements, &build, None).with_gate(gate);
            campaign.observe_attempt(attempt, batch.machine, &fleet, now)
        });
    }

    pub fn set_plan_sizes(&mut self, id: CampaignId, sizes: Arc<PlanSizes>) {
        if let Some(campaign) = self.campaigns.get_mut(&id) {
            let engine = (campaign.definition.team.clone(), sizes.engine_name.clone());
            campaign.set_plan_sizes(sizes, self.engine_weights.get(&engine).copied());
        }
    }

    pub fn get_requirements(&self, id: CampaignId, campaign: &Campaign) -> Requirements {
        let definition = &campaign.definition;
        Requirements {
            campaign: id,
            discard_campaign: definition.last_team_campaign.unwrap_or(id),
            protocol_version: definition.spec.protocol_version,
            needs_confinement: self.needs_confinement(&definition.spec),
            confines_native_builds: self.confines_native_builds(),
        }
    }

    pub fn needs_confinement(&self, spec: &CampaignSpec) -> bool {
        // A worker starts no build whose kind differs from the campaign's containment level.
        let is_native = spec.environment.containment_level != ContainmentLevel::Wasm;
        is_native && self.confines_native_builds()
    }

    fn confines_native_builds(&self) -> bool {
        // A farm that predates the registry shows its teams only by their campaigns. Until the
        // number of certified teams is known, it counts as several.
        let has_several_teams = self.certified_team_count.is_none_or(|count| count > 1)
            || self.submitting_teams.len() > 1;
        has_several_teams && !self.config.teams_trust_each_other
    }

    /// Counts the job slots of the workers that have the campaign's build or will have it soon.
    pub fn count_build_jobs(&self, campaign: &Campaign) -> u64 {
        let holders = self.fleet.builds.get(&campaign.build_key);
        holders.map_or(0, BuildHolders::count_jobs)
    }

    /// Returns whether a campaign or a gate has the build `key`.
    pub fn is_build_needed(&self, key: &BuildKey) -> bool {
        self.campaigns.get_backlog().groups.contains_key(key)
            || self.gate_build_counts.contains_key(key)
    }

    pub fn forget_unused_rejections(&mut self, key: &BuildKey) {
        if !self.is_build_needed(key) {
            self.fleet.rejections.remove(key);
        }
    }

    /// It is as of the latest update of the backlog.
    pub fn count_leases(&self, team: &TeamName) -> u64 {
        self.campaigns.get_backlog().teams[team].lease_count
    }

    pub fn record_contact(&mut self, id: WorkerId, now: Instant) {
        if let Some(worker) = self.fleet.workers.get_mut(&id) {
            worker.last_contact_at = now;
        }
    }

    /// Queues the tasks of `active` that have no record. That counts against no seed.
    pub fn release_lease(&mut self, active: ActiveLease, now: Instant) {
        if let Some(campaign) = self.campaigns.get_mut(&active.lease.campaign) {
            active.release(campaign, now);
        }
    }

    /// Forgets the worker `id`, and returns its leases. The caller must release or expire each.
    pub fn remove_worker(&mut self, id: WorkerId) -> Vec<ActiveLease> {
        let Some(worker) = self.fleet.take_worker(id) else {
            return Vec::new();
        };
        self.fleet.remove_holder(id, &worker.state.builds);
        worker.leases.into_values().collect()
    }

    pub fn update_campaign(&mut self, id: CampaignId, update: impl FnOnce(&mut Campaign)) {
        if let Some(campaign) = self.campaigns.get_mut(&id) {
            update(campaign);
        }
    }

    fn add_campaign(&mut self, id: CampaignId, definition: CampaignDefinition, now: Instant) {
        if self.campaigns.get(&id).is_some() {
            return;
        }
        // Leases from before a removal of this ID have no claim. Their workers announce them again.
        for worker in self.fleet.workers.values_mut() {
            worker.leases.retain(|_, held| held.lease.campaign != id);
        }
        self.submitting_teams.insert(definition.team.clone());
        let usage = self.team_usages.entry(definition.team.clone());
        let usage = usage.or_insert_with(|| TeamUsage {
            campaigns: BTreeSet::new(),
            first_campaign: id,
            recent_usage: Duration::ZERO,
            burst_time: Duration::ZERO,
            last_grant_number: 0,
        });
        usage.campaigns.insert(id);
        let mut campaign = Campaign::new(definition, now);
        campaign.is_inherited = !self.has_ticked;
        self.campaigns.insert(id, campaign);
    }

    /// The campaign's leases are revoked when their workers next report them.
    fn remove_campaign(&mut self, id: CampaignId) {
        let Some(campaign) = self.campaigns.remove(id) else {
            return;
        };
        let key = &campaign.build_key;
        let holders = self.fleet.builds.get(key);
        let status = holders
            .map(|holders| holders.get_status(|_| true))
            .unwrap_or_default();
        tracing::info!(
            campaign = %id,
            status.ready_worker_count,
            status.build_distribution_seconds,
            "campaign ended"
        );
        self.forget_unused_rejections(key);
        for gate in campaign.triage.gates.values() {
            self.release_gate_builds(gate);
        }
        let name = &campaign.definition.team;
        if let Some((engine_name, weights)) = campaign
            .costs
            .as_ref()
            .and_then(|costs| costs.find_learned_weights())
        {
            if self.engine_weights.len() >= MAX_ENGINE_COUNT {
                self.engine_weights.pop_first();
            }
            self.engine_weights
                .insert((name.clone(), engine_name.to_owned()), weights);
        }
        if let Some(usage) = self.team_usages.get_mut(name) {
            usage.campaigns.remove(&id);
            if usage.campaigns.is_empty() {
                self.team_usages.remove(name);
            }
        }
    }
}
