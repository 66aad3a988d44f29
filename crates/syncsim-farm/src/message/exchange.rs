//! The one request that a worker sends: it reports records, renews leases and takes new ones.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_runner::BuildDigest;

use super::{
    BuildManifest, CampaignSpec, Environment, FarmError, Payload, PrecomputedResult, WorkerActivity,
};
use crate::encoding::{
    ProtocolVersion, since_version_2, since_version_3, since_version_4, since_version_5,
};
use crate::id::{CampaignId, GateIndex, LeaseId, MachineId, SeedRange, WorkerId};
use crate::limits::{
    MAX_HELD_LEASE_COUNT, MAX_HELPER_MACHINE_COUNT, MAX_JOB_COUNT, MAX_LEASE_SEED_COUNT,
    MAX_MESSAGE_BYTES, MAX_NAME_BYTES,
};
use crate::record::{RecordBatch, TaskKind};

/// A successful reply confirms that `batches` are saved on a majority.
///
/// Every request carries the worker's whole state, so a new leader needs no earlier message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExchangeRequest {
    pub batches: Vec<RecordBatch>,
    pub worker: WorkerState,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerState {
    pub id: WorkerId,
    /// Increases with each request. A request that was overtaken changes no lease.
    pub sequence: u64,
    pub machine: MachineId,
    pub job_count: u32,
    /// The `host:port` at which the worker serves chunks of builds to other workers.
    pub peer_address: Option<String>,
    /// The leases that will have unsaved work after this request. All others are released.
    pub leases: Vec<HeldLease>,
    pub builds: Vec<HeldBuild>,
    /// The campaigns whose specification the worker has.
    pub known_campaigns: Vec<CampaignId>,
    /// The executions since the previous request. They set the size of leases.
    pub timings: Vec<(CampaignId, Timing)>,
    /// How many more leases the worker can start at once.
    pub idle_job_count: u32,
    /// How many short leases it can queue beyond those.
    pub prefetch_count: u32,
    /// How long the leader may hold the request if it has nothing for the worker.
    pub wait_millis: u32,
    /// The highest version that the worker knows.
    #[serde(default, with = "since_version_2")]
    pub protocol_version: ProtocolVersion,
    /// Why the worker cannot confine a native build, if it cannot.
    #[serde(default, with = "since_version_2")]
    pub confinement_problem: Option<String>,
    /// The latest state of each shrink task of `leases` that has advanced since the previous request.
    #[serde(default, with = "since_version_3")]
    pub shrink_states: Vec<(LeaseId, Payload)>,
    /// How many more leases it can start beside long jobs of other campaigns.
    #[serde(default, with = "since_version_3")]
    pub shared_job_count: u32,
    /// The name whose hash is `machine`.
    #[serde(default, with = "since_version_4")]
    pub machine_name: Option<String>,
    /// The campaigns that the worker cannot run although their build starts, each with the reason.
    /// It forgets them after a while.
    #[serde(default, with = "since_version_4")]
    pub rejected_campaigns: Vec<(CampaignId, String)>,
    /// If the worker is draining, the time until it cancels its running jobs. It takes no lease.
    #[serde(default, with = "since_version_5")]
    pub drain_millis: Option<u32>,
    /// The memory that the worker and its jobs may use in all, if it is known.
    #[serde(default, with = "since_version_5")]
    pub memory_bytes: Option<u64>,
    /// The part of `memory_bytes` that its leases leave for further ones.
    #[serde(default, with = "since_version_5")]
    pub free_memory_bytes: Option<u64>,
    /// The tasks that ran alone and did not fit into the worker's memory. It has released them.
    #[serde(default, with = "since_version_5")]
    pub memory_shortages: Vec<MemoryShortage>,
    /// The long jobs beside which it offers no shared slot, for lack of memory.
    #[serde(default, with = "since_version_5")]
    pub displaceable_job_count: u32,
    /// For the campaigns' timelines. `None` from a worker of an earlier version.
    #[serde(default, with = "since_version_5")]
    pub activity: Option<WorkerActivity>,
    /// The only `triage_version` of the gates that the worker can run, or 0 if it runs none.
    #[serde(default, with = "since_version_5")]
    pub triage_version: u32,
    /// The ended `Precompute` tasks that no reply has confirmed.
    #[serde(default, with = "since_version_5")]
    pub precomputed_results: Vec<PrecomputedResult>,
}

impl WorkerState {
    /// Returns whether the worker exits once this request is answered.
    pub fn has_left(&self) -> bool {
        self.drain_millis.is_some() && self.leases.is_empty()
    }
}

/// A task that needs a worker with more memory. That counts as no attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryShortage {
    pub campaign: CampaignId,
    pub task: TaskKind,
    pub seed: Seed,
}

impl ExchangeRequest {
    pub fn validate(&self) -> Result<(), FarmError> {
        let worker = &self.worker;
        let is_invalid = |held: &&HeldLease| {
            let seeds = held.lease.seeds;
            seeds.count > MAX_LEASE_SEED_COUNT || seeds.get_last().is_none()
        };
        let list_length = worker
            .leases
            .len()
            .max(worker.builds.len())
            .max(worker.rejected_campaigns.len())
            .max(worker.memory_shortages.len())
            .max(worker.precomputed_results.len())
            .max(worker.known_campaigns.len());
        let message = if !(1..=MAX_JOB_COUNT).contains(&worker.job_count) {
            format!(
                "job_count is {}, but must be 1 to {MAX_JOB_COUNT}",
                worker.job_count
            )
        } else if list_length > MAX_HELD_LEASE_COUNT {
            format!("a list has {list_length} entries; the limit is {MAX_HELD_LEASE_COUNT}")
        } else if let Some(held) = worker.leases.iter().find(is_invalid) {
            format!(
                "lease {} has the invalid range {:?}",
                held.lease.id, held.lease.seeds
            )
        } else if worker
            .peer_address
            .as_ref()
            .is_some_and(|text| text.len() > MAX_NAME_BYTES)
        {
            format!("peer_address is longer than {MAX_NAME_BYTES} bytes")
        } else if (worker.confinement_problem.as_ref())
            .is_some_and(|problem| problem.len() > MAX_NAME_BYTES)
        {
            format!("confinement_problem is longer than {MAX_NAME_BYTES} bytes")
        } else if (self.batches.iter().flat_map(|batch| &batch.machine_name))
            .chain(&worker.machine_name)
            .any(|name| name.len() > MAX_NAME_BYTES)
        {
            format!("machine_name is longer than {MAX_NAME_BYTES} bytes")
        } else if self.batches.iter().any(has_too_many_helpers) {
            format!("a record has more than {MAX_HELPER_MACHINE_COUNT} helper_machines")
        } else {
            return Ok(());
        };
        Err(FarmError::InvalidRequest(message))
    }
}

fn has_too_many_helpers(batch: &RecordBatch) -> bool {
    let shrinks = batch.shrinks.iter().map(|record| &record.helper_machines);
    shrinks
        .chain(
            batch
                .file_checks
                .iter()
                .map(|record| &record.helper_machines),
        )
        .chain(
            batch
                .judgements
                .iter()
                .map(|record| &record.helper_machines),
        )
        .any(|machines| machines.len() > MAX_HELPER_MACHINE_COUNT)
}

/// The wall time of some executions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    pub execution_count: u64,
    pub wall_micros: u64,
}

impl Timing {
    pub fn add(&mut self, other: Self) {
        self.execution_count = self.execution_count.saturating_add(other.execution_count);
        self.wall_micros = self.wall_micros.saturating_add(other.wall_micros);
    }

    /// Returns the mean time of an execution, or `None` without executions.
    pub fn get_mean(self) -> Option<Duration> {
        self.wall_micros
            .checked_div(self.execution_count)
            .map(Duration::from_micros)
    }

    /// Returns how many executions fit into `duration`: at least 1, and at most four times as many
    /// as were measured, because a few fast executions say little about the rest.
    pub fn count_executions_in(self, duration: Duration) -> u64 {
        let mean_micros = self.get_mean().map_or(1, |mean| mean.as_micros().max(1));
        let count = (duration.as_micros() / mean_micros) as u64;
        count.min(self.execution_count.saturating_mul(4)).max(1)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldLease {
    /// The lease as granted, with `seeds` reduced to those without a reported record.
    pub lease: Lease,
    /// For an isolated lease, this announces that the task starts once the reply has arrived.
    pub is_started: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldBuild {
    pub key: BuildKey,
    pub state: BuildState,
}

/// A build, started in one environment.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BuildKey {
    pub digest: BuildDigest,
    pub environment: Environment,
}

impl From<&CampaignSpec> for BuildKey {
    fn from(spec: &CampaignSpec) -> Self {
        Self {
            digest: spec.build,
            environment: spec.environment.clone(),
        }
    }
}

impl From<&BuildOffer> for BuildKey {
    fn from(offer: &BuildOffer) -> Self {
        Self {
            digest: offer.manifest.digest,
            environment: offer.environment.clone(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BuildState {
    /// The build is being downloaded or started.
    Preparing,
    Ready,
    /// The build does not start here in this environment, for this reason. The worker forgets it after a while.
    Rejected(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub id: LeaseId,
    pub campaign: CampaignId,
    /// Exactly one seed for a shrink task or an isolated lease.
    pub seeds: SeedRange,
    pub task: Task,
    /// The failed attempts that were saved when the lease was granted.
    pub attempt_count: u8,
    /// The timeouts are the campaign's, doubled this many times.
    pub timeout_count: u8,
    /// The worker runs this lease while it runs nothing else, so that its loss counts as an attempt.
    pub is_isolated: bool,
    /// The highest predicted peak memory of its tasks, or 0 without a prediction.
    #[serde(default, with = "since_version_5")]
    pub memory_bytes: u64,
    /// Whether an earlier execution has lost its work to a short campaign, so that this one does not.
    #[serde(default, with = "since_version_5")]
    pub was_displaced: bool,
    /// Whether its executions may share code, as far as the campaign's `code_sharing` selects that.
    #[serde(default, with = "since_version_5")]
    pub allows_shared_code: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Task {
    /// Executes each seed once. Only a first execution reports coverage.
    Execute { is_first: bool },
    /// An early task is that of one of the first failures of its kind. That depends on the order of
    /// results, so it changes only when the task runs, and not the search.
    Shrink {
        #[serde(rename = "is_thorough")]
        is_early: bool,
    },
    /// Shrinks a seed whose verdict is `handler_timeout`.
    ShrinkHang,
    /// Runs one task of a queue. The lease's seed is the task's index.
    Batch,
    /// Checks the known failures of a gate. The lease's seed is the campaign's first.
    CheckFiles { gate: GateIndex },
    /// Judges the shrunk failure of the lease's seed.
    Judge { gate: GateIndex, is_thorough: bool },
    /// Executes the whole plan of a seed that has no verdict yet, for its later judgement. `build_index`
    /// counts the gate's distinct builds other than the campaign's own, from 0 and the baseline first.
    Precompute { gate: GateIndex, build_index: u8 },
}

impl Task {
    pub fn get_kind(self) -> TaskKind {
        match self {
            Self::Execute { .. } | Self::Batch => TaskKind::Execute,
            Self::Shrink { .. } | Self::ShrinkHang => TaskKind::Shrink,
            Self::CheckFiles { gate } => TaskKind::CheckFiles(gate),
            Self::Judge { gate, is_thorough } => TaskKind::for_judgement(gate, is_thorough),
            Self::Precompute { gate, build_index } => TaskKind::Precompute(gate, build_index),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExchangeResponse {
    pub leases: Vec<Lease>,
    /// Held leases whose work is no longer needed.
    pub revoked_leases: Vec<LeaseId>,
    /// The specifications of the campaigns in `leases` that the worker does not have.
    pub campaigns: Vec<(CampaignId, CampaignSpec)>,
    /// Builds to download and start. Leases follow once the worker reports a build as ready.
    pub build_offers: Vec<BuildOffer>,
    /// The input of each of `leases` whose task is `Batch` or that of a gate, and the state of each interrupted shrink task.
    #[serde(default, with = "since_version_3")]
    pub task_inputs: Vec<(LeaseId, Payload)>,
    /// Whether another worker waits for work. Only then does a search open a speculative queue.
    #[serde(default, with = "since_version_5")]
    pub has_idle_worker: bool,
}

impl ExchangeResponse {
    /// Returns the size of the documents and task inputs, which have no small limit.
    pub fn count_payload_bytes(&self) -> usize {
        let documents =
            (self.campaigns.iter()).flat_map(|(_, spec)| [&spec.engine, &spec.scenario]);
        let input_sizes = self
            .task_inputs
            .iter()
            .map(|(_, input)| input.count_bytes());
        (documents
            .map(|document| document.as_str().len())
            .chain(input_sizes))
        .sum()
    }

    /// Adds the input of `lease` and returns true, unless the reply would exceed its limit. The first
    /// input always fits, because the scheduler bounds the specifications.
    pub fn add_task_input(&mut self, lease: LeaseId, input: &Payload) -> bool {
        /// It exceeds the size of everything else in a reply.
        const RESERVED_BYTES: usize = 1 << 20;
        let fits =
            self.count_payload_bytes() + input.count_bytes() + RESERVED_BYTES <= MAX_MESSAGE_BYTES;
        if fits {
            self.task_inputs.push((lease, input.clone()));
        }
        fits
    }

    pub fn is_empty(&self) -> bool {
        self.leases.is_empty() && self.revoked_leases.is_empty() && self.build_offers.is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildOffer {
    pub manifest: BuildManifest,
    pub environment: Environment,
    /// Workers to download from, in order of preference. The store nodes come after them.
    pub peer_addresses: Vec<String>,
}
