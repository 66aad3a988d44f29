//! The worker as a pure state machine: leases in, jobs out; outcomes in, requests out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{CampaignId, LeaseId, WorkerId};
use syncsim_farm::limits::{MAX_HELD_LEASE_COUNT, MAX_PAYLOAD_BYTES};
use syncsim_farm::message::{
    BuildKey, BuildOffer, CampaignSpec, ExchangeRequest, ExchangeResponse, HeldLease, Lease,
    MemoryShortage, Payload, PrecomputedResult, QueueOwner, Task, Timing, WorkerState,
};
use tokio::time::Instant;

use super::WorkerOptions;
use super::activity::ActivityRecorder;
use super::build_table::BuildTable;
use super::drain::Drain;
use super::local_lease::{KillHandling, LeaseProgress, LocalLease};
use super::memory_budget::MemoryBudget;
use super::outbox::Outbox;
use crate::backend::{Job, JobOutput, TaskOutcome};
use crate::build_error::BuildError;

/// How long the leader may hold the request of a worker without leases, and of one with leases.
const IDLE_WAIT: Duration = Duration::from_secs(3);
const BUSY_WAIT: Duration = Duration::from_secs(1);
/// A job that has run for this long has one slow task, beside which another campaign may run.
const LONG_JOB_DURATION: Duration = Duration::from_secs(1);
/// How long after it has started a job in a shared slot the worker expects more of them.
const SHARING_TIMEOUT: Duration = Duration::from_secs(2);
/// Specifications without a lease are forgotten beyond this count.
const MAX_CAMPAIGN_COUNT: usize = 64;
/// So many precomputed results take at most 1 MiB of a request.
const MAX_SENT_RESULT_COUNT: usize = 16;

#[derive(Clone, Default)]
pub(super) struct Slot {
    /// When the current job started.
    pub busy_since: Option<Instant>,
    /// The build that the slot's executor has started.
    build_key: Option<BuildKey>,
}

/// What the shell must do for the state machine.
pub(super) enum Command {
    PrepareBuild(BuildOffer),
    ReleaseBuild(BuildKey),
    RunJob(Job),
    CancelJob { slot_index: usize },
    MeasureMemory,
}

pub(super) struct WorkerLogic {
    pub options: WorkerOptions,
    id: WorkerId,
    sequence: u64,
    /// In the order of their grants.
    pub leases: Vec<LocalLease>,
    /// Twice the job count. The upper half gets an executor only while the lower is busy.
    pub slots: Vec<Slot>,
    /// How many jobs may run beyond the job count, by the host's memory.
    pub max_shared_job_count: usize,
    last_shared_at: Option<Instant>,
    campaigns: BTreeMap<CampaignId, Arc<CampaignSpec>>,
    timings: BTreeMap<CampaignId, Timing>,
    pub builds: BuildTable,
    pub outbox: Outbox,
    pub activity: ActivityRecorder,
    /// Whether something has happened that the leader should learn at once.
    pub has_urgent_update: bool,
    pub commands: Vec<Command>,
    pub memory: MemoryBudget,
    /// Whether a job has a slot, but not the memory, to start.
    pub is_waiting_for_memory: bool,
    /// Those that the leader has not confirmed, and how many of them the latest request has.
    pub memory_shortages: Vec<MemoryShortage>,
    sent_shortage_count: usize,
    /// The same for the results of precomputations.
    pub precomputed_results: Vec<PrecomputedResult>,
    sent_result_count: usize,
    pub drain: Option<Drain>,
    /// When the worker last had work, or a reason to expect some.
    pub active_at: Instant,
}

impl WorkerLogic {
    pub fn new(options: WorkerOptions, mut random: fastrand::Rng, now: Instant) -> Self {
        Self {
            id: WorkerId(random.u64(..)),
            sequence: 0,
            leases: Vec::new(),
            slots: vec![Slot::default(); 2 * options.job_count as usize],
            max_shared_job_count: 0,
            last_shared_at: None,
            campaigns: BTreeMap::new(),
            timings: BTreeMap::new(),
            builds: BuildTable::default(),
            outbox: Outbox::new(options.machine, options.machine_name.clone(), random),
            activity: ActivityRecorder::new(now),
            has_urgent_update: false,
            commands: Vec::new(),
            memory: MemoryBudget::new(options.memory_bytes),
            is_waiting_for_memory: false,
            memory_shortages: Vec::new(),
            sent_shortage_count: 0,
            precomputed_results: Vec::new(),
            sent_result_count: 0,
            drain: None,
            active_at: now,
            options,
        }
    }

    /// Returns when `advance_time` next has something to do.
    pub fn get_next_deadline(&self, now: Instant) -> Option<Instant> {
        let deadlines = [self.get_drain_deadline(), self.get_next_sample_time(now)];
        deadlines.into_iter().flatten().min()
    }

    pub fn advance_time(&mut self, now: Instant) {
        self.advance_drain(now);
        self.measure_memory_if_due(now);
    }

    /// Returns whether the worker takes no lease, whichever slots are free.
    fn refuses_leases(&self) -> bool {
        self.drain.is_some() || self.leases.iter().any(|local| local.is_exclusive)
    }

    pub fn count_idle_jobs(&self) -> u32 {
        if self.refuses_leases()
            || self.is_waiting_for_memory
            || self.leases.iter().any(|local| local.lease.is_isolated)
        {
            return 0;
        }
        self.options
            .job_count
            .saturating_sub(self.leases.len() as u32)
    }

    /// Counts the jobs that have run for long, without those of `ignored_campaign`.
    pub fn count_long_jobs(&self, ignored_campaign: Option<CampaignId>, now: Instant) -> usize {
        let is_long = |local: &&LocalLease| {
            matches!(local.progress, LeaseProgress::Running { slot_index }
                if self.slots[slot_index].busy_since.is_some_and(|since| now >= since + LONG_JOB_DURATION))
                && Some(local.lease.campaign) != ignored_campaign
        };
        self.leases.iter().filter(is_long).count()
    }

    pub fn is_sharing_slots(&self, now: Instant) -> bool {
        (self.last_shared_at).is_some_and(|time| now < time + SHARING_TIMEOUT)
    }

    pub fn count_running_jobs(&self) -> usize {
        let slots = self.slots.iter();
        slots.filter(|slot| slot.busy_since.is_some()).count()
    }

    /// Returns how many jobs may run when one of `campaign`, or of a new campaign, starts.
    fn count_usable_slots(&self, campaign: Option<CampaignId>, now: Instant) -> usize {
        let shared_count = (self.count_long_jobs(campaign, now)).min(self.max_shared_job_count);
        self.options.job_count as usize + shared_count
    }

    pub fn create_request(&mut self, now: Instant) -> ExchangeRequest {
        self.evict_unused(now);
        self.has_urgent_update = false;
        self.sequence += 1;
        if let Some(local) = self.find_next_isolated_lease() {
            local.progress = LeaseProgress::Announced;
        }
        // A request with records is answered at once, because the reply is their confirmation.
        let wait = match (self.count_idle_jobs(), self.leases.len()) {
            (1.., 0) if self.outbox.is_empty() => IDLE_WAIT,
            (1.., _) if self.outbox.is_empty() => BUSY_WAIT,
            _ => Duration::ZERO,
        };
        let describe_lease = |local: &LocalLease| HeldLease {
            lease: local.lease.clone(),
            is_started: local.progress != LeaseProgress::Deferred,
        };
        let job_count = self.options.job_count;
        let lease_count = self.leases.len() as u32;
        // A prefetched lease must not wait for a long job.
        let short_job_count = job_count.saturating_sub(self.count_long_jobs(None, now) as u32);
        let shared_count = self.count_usable_slots(None, now) as u32 - job_count;
        let free_bytes = self.options.memory_bytes.map(|capacity_bytes| {
            // The latest sample is from while a job ran.
            if self.leases.is_empty() {
                capacity_bytes
            } else {
                self.count_free_bytes()
            }
        });
        self.sent_shortage_count = self.memory_shortages.len().min(MAX_HELD_LEASE_COUNT);
        self.sent_result_count = self.precomputed_results.len().min(MAX_SENT_RESULT_COUNT);
        let mut worker = WorkerState {
            id: self.id,
            sequence: self.sequence,
            machine: self.options.machine,
            job_count,
            peer_address: self.options.peer_address.clone(),
            leases: self.leases.iter().map(describe_lease).collect(),
            builds: self.builds.list_builds(),
            known_campaigns: self.campaigns.keys().copied().collect(),
            timings: std::mem::take(&mut self.timings).into_iter().collect(),
            idle_job_count: self.count_idle_jobs(),
            prefetch_count: (job_count + short_job_count)
                .saturating_sub(lease_count)
                .min(short_job_count),
            shared_job_count: (job_count + shared_count).saturating_sub(lease_count.max(job_count)),
            wait_millis: wait.as_millis() as u32,
            protocol_version: ProtocolVersion::CURRENT,
            machine_name: self.outbox.get_machine_name(),
            confinement_problem: self.options.confinement_problem.clone(),
            shrink_states: self.take_shrink_states(),
            rejected_campaigns: self.builds.list_rejected_campaigns(now),
            drain_millis: self.drain.map(|drain| {
                let millis = drain
                    .job_deadline
                    .saturating_duration_since(now)
                    .as_millis();
                millis.try_into().unwrap_or(u32::MAX)
            }),
            memory_bytes: self.options.memory_bytes,
            free_memory_bytes: free_bytes,
            memory_shortages: self.memory_shortages[..self.sent_shortage_count].to_vec(),
            displaceable_job_count: (job_count - short_job_count).saturating_sub(shared_count),
            activity: Some(self.activity.create_activity(now)),
            triage_version: self.options.triage_version,
            precomputed_results: self.precomputed_results[..self.sent_result_count].to_vec(),
        };
        if self.refuses_leases() || self.is_waiting_for_memory {
            worker.prefetch_count = 0;
            worker.shared_job_count = 0;
        }
        if self.refuses_leases() {
            worker.displaceable_job_count = 0;
        }
        ExchangeRequest {
            batches: self.outbox.list_next_batches(),
            worker,
        }
    }

    /// The states that do not fit into this request wait for the next one.
    fn take_shrink_states(&self) -> Vec<(LeaseId, Payload)> {
        let mut request_bytes = 0;
        let take_state = |local: &LocalLease| {
            let has_space = request_bytes < MAX_PAYLOAD_BYTES;
            let state = has_space.then(|| local.job_progress.replace_state(None))??;
            request_bytes += state.count_bytes();
            Some((local.lease.id, state))
        };
        self.leases.iter().filter_map(take_state).collect()
    }

    /// Handles the answer to the latest request, which carried `batch_count` batches.
    pub fn handle_response(
        &mut self,
        batch_count: usize,
        response: ExchangeResponse,
        now: Instant,
    ) {
        self.outbox.remove_batches(batch_count);
        self.activity.confirm_request(now);
        self.memory_shortages
            .drain(..std::mem::take(&mut self.sent_shortage_count));
        self.precomputed_results
            .drain(..std::mem::take(&mut self.sent_result_count));
        self.has_urgent_update |= self.outbox.has_sealed_batch();
        for local in &mut self.leases {
            if local.progress == LeaseProgress::Announced {
                local.progress = LeaseProgress::Runnable;
            }
        }
        if !response.revoked_leases.is_empty() {
            self.active_at = now;
        }
        self.remove_leases(
            |local| response.revoked_leases.contains(&local.lease.id),
            now,
        );
        if self.drain.is_some() {
            // The reply may be to a request from before the drain. The next one releases its leases.
            self.has_urgent_update |= !response.leases.is_empty();
            return self.advance_drain(now);
        }
        let campaigns = response.campaigns.into_iter();
        self.campaigns
            .extend(campaigns.map(|(id, spec)| (id, Arc::new(spec))));
        for offer in response.build_offers {
            if self.builds.accept_offer(&offer, now) {
                self.commands.push(Command::PrepareBuild(offer));
            }
        }
        let mut inputs = BTreeMap::from_iter(response.task_inputs);
        for lease in response.leases {
            let input = inputs.remove(&lease.id);
            self.accept_lease(lease, input, now);
        }
        self.start_jobs(now);
    }

    pub fn handle_prepared_build(
        &mut self,
        key: &BuildKey,
        result: Result<(), BuildError>,
        now: Instant,
    ) {
        if result.is_ok() {
            self.active_at = now;
        }
        self.builds.set_result(key, result, now);
        self.has_urgent_update = true;
    }

    pub fn handle_job_output(&mut self, slot_index: usize, output: JobOutput, now: Instant) {
        let running = LeaseProgress::Running { slot_index };
        let Some(index) = self
            .leases
            .iter()
            .position(|local| local.progress == running)
        else {
            return;
        };
        self.activity.end_task(slot_index, &output, now);
        let local = &mut self.leases[index];
        self.memory.record_job_end(local.has_run_beside_others, now);
        let started_at = self.slots[slot_index].busy_since.take().unwrap_or(now);
        local.progress = LeaseProgress::Runnable;
        if matches!(local.lease.task, Task::Execute { .. }) && !output.was_interrupted() {
            self.timings
                .entry(local.lease.campaign)
                .or_default()
                .add(Timing {
                    execution_count: output.outcomes.len() as u64,
                    wall_micros: (now - started_at).as_micros() as u64,
                });
        }
        let Lease { id, campaign, .. } = local.lease;
        for key in &local.builds {
            self.builds.use_build(key, now);
        }
        let build_key = output
            .failed_build
            .unwrap_or_else(|| local.builds[0].clone());
        self.record_outcomes(index, output.outcomes, output.has_kernel_kill, now);
        self.remove_finished_leases(now);
        if output.lacks_input {
            self.remove_leases(|local| local.lease.id == id, now);
        }
        if let Some(reason) = output.campaign_error {
            self.builds.reject_campaign(campaign, reason, now);
            self.remove_leases(|local| local.lease.campaign == campaign, now);
        }
        if let Some(reason) = output.host_error {
            self.builds
                .set_result(&build_key, Err(BuildError::Restart { reason }), now);
            self.remove_leases(|local| local.builds.contains(&build_key), now);
        }
        self.start_jobs(now);
    }

    /// Moves the first seeds of the lease at `index` into the outbox, up to one that must run again.
    fn record_outcomes(
        &mut self,
        index: usize,
        outcomes: Vec<(Seed, TaskOutcome)>,
        has_kernel_kill: bool,
        now: Instant,
    ) {
        for (seed, outcome) in outcomes {
            assert_eq!(
                self.leases[index].lease.seeds.get_index(seed),
                Some(0),
                "a job runs its seeds in order"
            );
            self.active_at = now;
            // Whatever ends the worker, such as a shutdown, may have signaled its executions too.
            // An engine that handles the signal by exiting looks like any engine that fails.
            if self.drain.is_some() && !outcome.is_pass() {
                return;
            }
            if self.leases[index].is_precomputation() {
                return self.end_precomputation(index, outcome);
            }
            if outcome.is_killed() {
                match self.handle_kill(index, has_kernel_kill, now) {
                    KillHandling::CountAttempt => {}
                    KillHandling::RunAgain => return,
                    KillHandling::ReportShortage => {
                        self.report_shortage(index);
                        continue;
                    }
                }
            }
            let local = &mut self.leases[index];
            if let Some(report) = outcome.get_report() {
                self.memory
                    .record_peak(local.lease.campaign, report.peak_memory_bytes);
            }
            self.outbox
                .add_outcome(&local.lease, seed, outcome, &local.helpers);
            local.remove_first_seed();
        }
    }

    /// A lease that cannot be run is dropped, which the next request tells the leader.
    fn accept_lease(&mut self, lease: Lease, input: Option<Payload>, now: Instant) {
        let Some(spec) = self.campaigns.get(&lease.campaign).cloned() else {
            return;
        };
        let local = LocalLease::new(lease, input, spec).filter(|local| {
            local.lease.seeds.count > 0
                && !self.has_lease(local.lease.id)
                && local
                    .builds
                    .iter()
                    .all(|key| self.builds.use_build(key, now))
        });
        let Some(local) = local else {
            self.has_urgent_update = true;
            return;
        };
        self.leases.push(local);
        self.has_urgent_update |= self.find_next_isolated_lease().is_some();
    }

    fn has_lease(&self, id: LeaseId) -> bool {
        self.leases.iter().any(|local| local.lease.id == id)
    }

    /// Returns the isolated lease that may be announced because nothing else is left to run.
    fn find_next_isolated_lease(&mut self) -> Option<&mut LocalLease> {
        let is_drained = self
            .leases
            .iter()
            .all(|local| local.progress == LeaseProgress::Deferred);
        self.leases.first_mut().filter(|_| is_drained)
    }

    pub fn remove_finished_leases(&mut self, now: Instant) {
        self.remove_leases(|local| local.lease.seeds.count == 0, now);
    }

    pub fn remove_leases(&mut self, predicate: impl Fn(&LocalLease) -> bool, now: Instant) {
        for index in (0..self.leases.len()).rev() {
            if predicate(&self.leases[index]) {
                self.cancel_job(index, now);
                self.leases.remove(index);
                self.has_urgent_update = true;
            }
        }
    }

    /// Cancels the job of the lease at `index`, if it has one.
    pub fn cancel_job(&mut self, index: usize, now: Instant) {
        let local = &mut self.leases[index];
        if let LeaseProgress::Running { slot_index } = local.progress {
            local.progress = LeaseProgress::Runnable;
            self.slots[slot_index].busy_since = None;
            self.memory.record_job_end(true, now);
            self.activity
                .cancel_task(slot_index, self.drain.is_some(), now);
            self.commands.push(Command::CancelJob { slot_index });
        }
    }

    pub fn start_jobs(&mut self, now: Instant) {
        let was_waiting_for_memory = std::mem::take(&mut self.is_waiting_for_memory);
        if self.drain.is_some() {
            self.advance_drain(now);
        } else if !self.outbox.is_full() {
            self.fill_slots(now);
            self.cancel_blocking_precomputations(now);
        }
        self.has_urgent_update |= was_waiting_for_memory && !self.is_waiting_for_memory;
    }

    pub fn fill_slots(&mut self, now: Instant) {
        let job_count = self.options.job_count as usize;
        let mut running_count = self.count_running_jobs();
        // While a task waits to run alone, no other job starts.
        let indexes = match self.leases.iter().position(|local| local.is_exclusive) {
            Some(index) if running_count == 0 => index..index + 1,
            Some(_) => return,
            None => 0..self.leases.len(),
        };
        for index in indexes {
            let local = &self.leases[index];
            let is_shared = running_count >= job_count;
            if local.progress != LeaseProgress::Runnable
                || (is_shared
                    && running_count >= self.count_usable_slots(Some(local.lease.campaign), now))
            {
                continue;
            }
            // A job always starts on an idle worker, because its prediction may be too high.
            if running_count > 0 && self.predict_job_bytes(local) > self.count_free_bytes() {
                self.is_waiting_for_memory = true;
                continue;
            }
            for other in self.leases.iter_mut().filter(|other| other.is_running()) {
                other.has_run_beside_others = true;
            }
            let local = &mut self.leases[index];
            local.has_run_beside_others = running_count > 0;
            let idle_slots = self
                .slots
                .iter_mut()
                .enumerate()
                .filter(|(_, slot)| slot.busy_since.is_none());
            // Prefer the slot whose executor has this build, then one without an executor.
            let Some((slot_index, slot)) = idle_slots.min_by_key(|(slot_index, slot)| {
                (
                    slot.build_key.as_ref() != local.builds.first(),
                    *slot_index >= job_count,
                    slot.build_key.is_some(),
                )
            }) else {
                return;
            };
            running_count += 1;
            if is_shared {
                self.last_shared_at = Some(now);
            }
            *slot = Slot {
                busy_since: Some(now),
                build_key: local.builds.first().cloned(),
            };
            local.progress = LeaseProgress::Running { slot_index };
            self.activity.start_task(slot_index, &local.lease, now);
            let timeout_factor = 2u64.saturating_pow(local.lease.timeout_count.into());
            let limits = local
                .spec
                .get_initial_limits()
                .multiply_timeouts(timeout_factor);
            let spec = local.spec.clone();
            self.commands.push(Command::RunJob(Job {
                slot_index,
                campaign: local.lease.campaign,
                spec,
                builds: local.builds.clone(),
                task: local.lease.task,
                seeds: local.select_job_seeds(),
                limits,
                allows_shared_code: local.lease.allows_shared_code,
                allows_parallel_plans: local.allows_parallel_plans,
                input: local.input.clone(),
                gate_input: local.gate_input.clone(),
                progress: local.job_progress.clone(),
                machine: self.options.machine,
                owner: QueueOwner {
                    worker: self.id,
                    lease: local.lease.id,
                },
                helpers: local.helpers.clone(),
            }));
        }
    }

    /// Runs only when a request is created, so the leader never grants on the basis of a build or
    /// specification that is gone.
    fn evict_unused(&mut self, now: Instant) {
        let has_lease = |key: &BuildKey| self.leases.iter().any(|local| local.builds.contains(key));
        let evicted = self.builds.evict_builds(has_lease, now);
        self.commands
            .extend(evicted.into_iter().map(Command::ReleaseBuild));
        if self.campaigns.len() > MAX_CAMPAIGN_COUNT {
            self.campaigns
                .retain(|id, _| self.leases.iter().any(|local| local.lease.campaign == *id));
            self.memory
                .retain_campaigns(|id| self.campaigns.contains_key(&id));
        }
    }
}
