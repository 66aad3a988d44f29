//! The scheduler as a pure state machine: the caller supplies the time and delivers the replies.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use syncsim_farm::config::SchedulerConfig;
use syncsim_farm::id::{CampaignId, LeaseId, MachineId, WorkerId};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{
    BlockedTeam, BuildKey, ExchangeResponse, FleetStatus, SchedulingStatus, WorkerState,
};
use syncsim_farm::record::{RecordBatch, TaskKind};
use tokio::time::Instant;

use super::build_holders::BuildHolders;
use super::campaign::Campaign;
use super::event::{CampaignDefinition, SavedLease, SchedulerEvent};
use super::lease::ActiveLease;
use super::refusal::describe_problem;

/// How many campaigns of one team can have leases. The others wait their turn, so that a flood of
/// campaigns does not make each assignment slower.
pub(super) const MAX_RUNNING_CAMPAIGN_COUNT: usize = 128;
/// How many waiting workers may be tried without an assignment before the rest is left to the next tick. It bounds
/// the cost of work that no waiting worker can take.
const MAX_MISS_COUNT: usize = 64;
/// Each miss ranks all campaigns, so fewer workers are tried if the misses would rank more than this in all.
const MAX_RANKED_CAMPAIGN_COUNT: usize = MAX_MISS_COUNT * MAX_RUNNING_CAMPAIGN_COUNT;

pub(super) struct Scheduler {
    pub config: SchedulerConfig,
    pub campaigns: BTreeMap<CampaignId, Campaign>,
    pub teams: BTreeMap<TeamName, Team>,
    pub workers: BTreeMap<WorkerId, Worker>,
    pub builds: BTreeMap<BuildKey, BuildHolders>,
    /// For the builds that have a campaign.
    pub rejections: BTreeMap<BuildKey, BuildRejections>,
    /// For each machine whose results were discarded, the newest campaign that it may not run.
    pub discarded_machines: BTreeMap<MachineId, CampaignId>,
    /// The same for all boots of a host.
    pub discarded_hosts: BTreeMap<String, CampaignId>,
    /// The saved leases whose workers this leader has yet to hear from, and since when.
    pub inherited_leases: Vec<(SavedLease, Instant)>,
    /// The number of commits that each worker waits for.
    pub pending_commit_counts: BTreeMap<WorkerId, u32>,
    /// Workers whose request is held, longest first, with the request's sequence number.
    pub waiting_workers: VecDeque<(WorkerId, u64)>,
    /// Answers to held requests, for the caller to deliver.
    pub replies: Vec<(WorkerId, ExchangeResponse)>,
    pub is_leasing_paused: bool,
    /// `None` until the leader has looked it up.
    pub certified_team_count: Option<usize>,
    /// The teams that have had a campaign during this term.
    pub submitting_teams: BTreeSet<TeamName>,
    pub job_count: u64,
    pub grant_count: u64,
    /// Lease IDs and the IDs of lost attempts count up from here.
    pub first_lease_id: u64,
    pub expired_lease_count: u64,
    pub hedged_lease_count: u64,
    pub last_tick_at: Instant,
    pub has_ticked: bool,
}

/// The workers that have rejected one build and not started it since, also if they have forgotten that.
#[derive(Default)]
pub(super) struct BuildRejections {
    /// Each worker's latest rejection.
    pub times: BTreeMap<WorkerId, Instant>,
    pub reason: String,
}

#[derive(Default)]
pub(super) struct Team {
    pub campaigns: BTreeSet<CampaignId>,
    /// The expected duration of the team's recent leases. It decays with each tick.
    pub recent_usage: Duration,
    /// The scheduler's `grant_count` after the team's latest lease.
    pub last_grant_number: u64,
}

pub(super) struct Worker {
    /// The latest request, without its leases, and with the builds offered since.
    pub state: WorkerState,
    pub leases: BTreeMap<LeaseId, ActiveLease>,
    pub last_contact_at: Instant,
    pub last_offer_at: Option<Instant>,
    /// When its latest lease of a task queue ended.
    pub last_queue_lease_at: Option<Instant>,
    /// When the held request must be answered, if there is one.
    pub waiting_until: Option<Instant>,
}

impl Worker {
    pub fn has_isolated_lease(&self, kind: TaskKind) -> bool {
        let mut leases = self.leases.values().map(|active| &active.lease);
        leases.any(|lease| lease.is_isolated && lease.task.get_kind() == kind)
    }

    /// Returns why the worker cannot run the campaign `id`, although it can run its build.
    pub fn find_campaign_rejection(&self, id: CampaignId) -> Option<&str> {
        let mut rejections = self.state.rejected_campaigns.iter();
        rejections.find_map(|(other, reason)| (*other == id).then_some(reason.as_str()))
    }

    /// Returns whether the worker knows the scenario keys and verdicts that `campaign` may have.
    pub fn has_version_of(&self, campaign: &Campaign) -> bool {
        self.state.protocol_version >= campaign.definition.spec.protocol_version
    }
}

impl Scheduler {
    pub fn new(config: SchedulerConfig, random_seed: u64, now: Instant) -> Self {
        Self {
            config,
            campaigns: BTreeMap::new(),
            teams: BTreeMap::new(),
            workers: BTreeMap::new(),
            builds: BTreeMap::new(),
            rejections: BTreeMap::new(),
            discarded_machines: BTreeMap::new(),
            discarded_hosts: BTreeMap::new(),
            inherited_leases: Vec::new(),
            pending_commit_counts: BTreeMap::new(),
            waiting_workers: VecDeque::new(),
            replies: Vec::new(),
            is_leasing_paused: false,
            certified_team_count: None,
            submitting_teams: BTreeSet::new(),
            job_count: 0,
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
            SchedulerEvent::ShrinkEnded { campaign, seed } => {
                self.update_campaign(campaign, |campaign| campaign.end_shrink(seed));
            }
            SchedulerEvent::LeaseInherited(saved) => self.inherit_lease(saved, now),
            SchedulerEvent::MachineDiscarded {
                machine,
                last_campaign,
            } => self.discard_machine(machine, last_campaign),
            SchedulerEvent::HostDiscarded {
                host,
                last_campaign,
            } => drop(self.discarded_hosts.insert(host, last_campaign)),
        }
    }

    /// Notes on which machine tasks succeed and fail, so that a healthy one gets the reruns.
    /// Removes each failed attempt that would be its seed's last although a healthy machine has not
    /// tried that seed. The release of its lease then queues the task again.
    pub fn observe_batch(&mut self, batch: &mut RecordBatch, now: Instant) {
        // A worker before version 4 names its machine only in batches.
        self.apply_host_discard(batch.machine, batch.machine_name.as_deref());
        if !batch.attempts.is_empty() && self.campaigns.contains_key(&batch.campaign) {
            self.survey_fleet(batch.campaign, Some(batch.machine), now);
        }
        let Some(campaign) = self.campaigns.get_mut(&batch.campaign) else {
            return;
        };
        let holders = self.builds.get(&campaign.build_key);
        let has_build = |machine| holders.is_some_and(|holders| holders.has_machine(machine));
        if campaign.discarded_machines.contains(&batch.machine) {
            // The state machine ignores the other records.
            batch.outputs.clear();
            return;
        }
        if !batch.results.is_empty() || !batch.outputs.is_empty() {
            campaign.machines.record_result(batch.machine);
            campaign.observe_results(batch);
        }
        (batch.attempts)
            .retain(|attempt| campaign.observe_attempt(attempt, batch.machine, has_build, now));
    }

    /// Returns the answer, or `None` if the request is held. Its answer then appears in `replies`.
    pub fn handle_exchange(
        &mut self,
        state: WorkerState,
        now: Instant,
    ) -> Option<ExchangeResponse> {
        let id = state.id;
        let sequence = state.sequence;
        if self
            .workers
            .get(&id)
            .is_some_and(|worker| worker.state.sequence >= sequence)
        {
            return Some(ExchangeResponse::default());
        }
        self.apply_host_discard(state.machine, state.machine_name.as_deref());
        let wait = Duration::from_millis(state.wait_millis.into()).min(self.config.lease_timeout);
        let revoked_leases = self.reconcile_worker(state, now);
        self.release_inherited_leases(id, now);
        let mut response = self.assign_work(id, now);
        response.revoked_leases.extend(revoked_leases);
        if !response.is_empty() || wait.is_zero() {
            return Some(response);
        }
        self.workers.get_mut(&id)?.waiting_until = Some(now + wait);
        self.waiting_workers.push_back((id, sequence));
        None
    }

    /// Forgets a held request whose sender has gone.
    pub fn cancel_wait(&mut self, id: WorkerId, sequence: u64, now: Instant) {
        if let Some(worker) = self.workers.get_mut(&id)
            && worker.state.sequence == sequence
            && worker.waiting_until.take().is_some()
        {
            worker.last_contact_at = now;
        }
    }

    /// Gives work to waiting workers for as long as there is any.
    pub fn serve_waiting_workers(&mut self, now: Instant) {
        let mut miss_count = 0;
        let max_miss_count =
            (MAX_RANKED_CAMPAIGN_COUNT / self.campaigns.len().max(1)).clamp(1, MAX_MISS_COUNT);
        for _ in 0..self.waiting_workers.len() {
            if miss_count >= max_miss_count || !self.has_unleased_task() {
                return;
            }
            let Some((id, sequence)) = self.waiting_workers.pop_front() else {
                return;
            };
            if !is_waiting(&self.workers, id, sequence) {
                continue;
            }
            let response = self.assign_work(id, now);
            if response.is_empty() {
                miss_count += 1;
                self.waiting_workers.push_back((id, sequence));
            } else {
                self.cancel_wait(id, sequence, now);
                self.replies.push((id, response));
            }
        }
    }

    pub fn get_fleet_status(&self) -> FleetStatus {
        let workers = self.workers.values();
        let machines: BTreeSet<_> = workers.clone().map(|worker| worker.state.machine).collect();
        FleetStatus {
            worker_count: self.workers.len() as u64,
            machine_count: machines.len() as u64,
            job_count: self.job_count,
            lease_count: workers.map(|worker| worker.leases.len() as u64).sum(),
            expired_lease_count: self.expired_lease_count,
            hedged_lease_count: self.hedged_lease_count,
        }
    }

    pub fn get_scheduling_status(&self, id: CampaignId) -> Option<SchedulingStatus> {
        let campaign = self.campaigns.get(&id)?;
        let is_too_old = |worker: &&Worker| !worker.has_version_of(campaign);
        let is_discarded =
            |worker: &&Worker| campaign.discarded_machines.contains(&worker.state.machine);
        let find_rejection = |worker| Worker::find_campaign_rejection(worker, id);
        // Such a worker may hold the build for another campaign.
        let is_eligible = |id: &WorkerId| {
            (self.workers.get(id)).is_none_or(|worker| {
                !is_too_old(&worker) && !is_discarded(&worker) && find_rejection(worker).is_none()
            })
        };
        let holders = self.builds.get(&campaign.build_key);
        let mut status =
            (holders.map(|holders| holders.get_status(is_eligible))).unwrap_or_default();
        status.lease_count = campaign.lease_count;
        if let Some(rejections) = self.rejections.get(&campaign.build_key) {
            let is_connected = |id: &&WorkerId| self.workers.contains_key(id) && is_eligible(id);
            for &worker in rejections.times.keys().filter(is_connected) {
                let state = holders.and_then(|holders| holders.get_state(worker));
                status.rejecting_worker_count += u64::from(state.is_none());
                (status.rejection_reason).get_or_insert_with(|| rejections.reason.clone());
            }
        }
        for reason in self.workers.values().filter_map(find_rejection) {
            status.rejecting_worker_count += 1;
            (status.rejection_reason).get_or_insert_with(|| reason.to_owned());
        }
        if let old_worker_count @ 1.. = self.workers.values().filter(is_too_old).count() {
            status.rejecting_worker_count += old_worker_count as u64;
            let reason = "their version of syncsim is older than the submitter's; upgrade them";
            status.rejection_reason.get_or_insert(reason.to_owned());
        }
        if let worker_count @ 1.. = self.workers.values().filter(is_discarded).count() {
            status.rejecting_worker_count += worker_count as u64;
            let reason = "the operator has discarded their machine's results";
            status.rejection_reason.get_or_insert(reason.to_owned());
        }
        let spec = &campaign.definition.spec;
        let workers = self.workers.values().filter(|worker| !is_too_old(worker));
        for problem in workers.filter_map(|worker| self.find_confinement_problem(worker, spec)) {
            status.rejecting_worker_count += 1;
            (status.rejection_reason).get_or_insert_with(|| describe_problem(problem));
        }
        Some(status)
    }

    pub fn list_blocked_teams(&self) -> Vec<BlockedTeam> {
        let find_reason = |&id: &CampaignId| {
            if id.is_queue() || self.campaigns[&id].lease_count > 0 {
                return None;
            }
            let status = self.get_scheduling_status(id)?;
            let is_blocked = status.rejecting_worker_count >= self.workers.len() as u64
                || status.ready_worker_count + status.preparing_worker_count == 0;
            status.rejection_reason.filter(|_| is_blocked)
        };
        let describe_team = |(name, team): (&TeamName, &Team)| {
            let campaigns = team.campaigns.iter().take(MAX_RUNNING_CAMPAIGN_COUNT);
            let mut reasons = campaigns.filter_map(find_reason);
            Some(BlockedTeam {
                reason: Some(reasons.next()?),
                campaign_count: 1 + reasons.count() as u64,
                team: name.clone(),
            })
        };
        self.teams.iter().filter_map(describe_team).collect()
    }

    /// Counts the job slots of the workers that have the campaign's build or will have it soon.
    pub fn count_build_jobs(&self, campaign: &Campaign) -> u64 {
        let holders = self.builds.get(&campaign.build_key);
        holders.map_or(0, BuildHolders::count_jobs)
    }

    pub fn has_campaign_of(&self, key: &BuildKey) -> bool {
        (self.campaigns.values()).any(|campaign| campaign.build_key == *key)
    }

    fn has_unleased_task(&self) -> bool {
        !self.is_leasing_paused
            && self
                .campaigns
                .values()
                .any(|campaign| campaign.count_unleased_tasks() > 0)
    }

    fn add_campaign(&mut self, id: CampaignId, definition: CampaignDefinition, now: Instant) {
        if !self.campaigns.contains_key(&id) {
            // Leases from before a removal of this ID have no claim. Their workers announce them again.
            for worker in self.workers.values_mut() {
                worker.leases.retain(|_, held| held.lease.campaign != id);
            }
        }
        self.submitting_teams.insert(definition.team.clone());
        self.teams
            .entry(definition.team.clone())
            .or_default()
            .campaigns
            .insert(id);
        let campaign = (self.campaigns.entry(id)).or_insert_with(|| Campaign::new(definition, now));
        campaign.is_inherited = !self.has_ticked;
        let id = campaign.definition.last_team_campaign.unwrap_or(id);
        let discards = self.discarded_machines.iter();
        campaign.discarded_machines = discards
            .filter_map(|(&machine, &last_campaign)| (id <= last_campaign).then_some(machine))
            .collect();
    }

    /// The campaign's leases are revoked when their workers next report them.
    fn remove_campaign(&mut self, id: CampaignId) {
        let status = self.get_scheduling_status(id).unwrap_or_default();
        let Some(campaign) = self.campaigns.remove(&id) else {
            return;
        };
        tracing::info!(
            campaign = %id,
            status.ready_worker_count,
            status.build_distribution_seconds,
            "campaign ended"
        );
        let key = &campaign.build_key;
        if self.rejections.contains_key(key) && !self.has_campaign_of(key) {
            self.rejections.remove(key);
        }
        let name = &campaign.definition.team;
        if let Some(team) = self.teams.get_mut(name) {
            team.campaigns.remove(&id);
            if team.campaigns.is_empty() {
                self.teams.remove(name);
            }
        }
    }

    pub(super) fn update_campaign(&mut self, id: CampaignId, update: impl FnOnce(&mut Campaign)) {
        if let Some(campaign) = self.campaigns.get_mut(&id) {
            update(campaign);
        }
    }
}

/// Returns whether the request with `sequence` is still held.
pub(super) fn is_waiting(
    workers: &BTreeMap<WorkerId, Worker>,
    id: WorkerId,
    sequence: u64,
) -> bool {
    let worker = workers.get(&id);
    worker.is_some_and(|worker| worker.state.sequence == sequence && worker.waiting_until.is_some())
}
