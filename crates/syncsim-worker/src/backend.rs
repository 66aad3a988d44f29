//! The boundary between the worker's logic and its host. Simulations and load generators replace it.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_core::result::Outcome;
use syncsim_farm::client::BoxFuture;
use syncsim_farm::id::{CampaignId, LogId, MachineId, SeedRange};
use syncsim_farm::message::{
    BuildKey, BuildOffer, CampaignSpec, CodeSharing, ExchangeRequest, GateTaskInput, Payload,
    QueueOwner, Task,
};
use syncsim_farm::record::{FileCheckRecord, JudgementRecord, ShrinkResult};
use syncsim_runner::{Attempt, AttemptFailureCause, ExecutionLimits, ExecutionReport};
use syncsim_task::HelperMachines;
use syncsim_timeline::Purpose;

use crate::build_error::BuildError;

/// Dropping a returned future cancels its work.
pub trait Backend: Send + Sync {
    /// Downloads the build and proves that it starts in the offer's environment. The error says why
    /// it does not.
    fn prepare_build(&self, offer: BuildOffer) -> BoxFuture<'_, Result<(), BuildError>>;

    /// Returns the size of a ready build with all its blobs, if the backend knows more than its offer.
    fn count_build_bytes(&self, _key: &BuildKey) -> Option<u64> {
        None
    }

    /// Frees what [`Self::prepare_build`] holds.
    fn release_build(&self, key: &BuildKey);

    fn run_job(&self, job: Job) -> BoxFuture<'_, JobOutput>;

    /// Returns how many more jobs may run beside long ones, if the worker's memory has room for them.
    fn count_spare_jobs(&self) -> u32 {
        u32::MAX
    }

    /// Is called while jobs run, if the worker's options state its memory.
    fn measure_memory(&self) -> BoxFuture<'_, Option<MemorySample>> {
        Box::pin(std::future::ready(None))
    }

    /// Is told after each exchange whether the leader knows a worker that waits for work.
    fn observe_fleet(&self, _has_idle_worker: bool) {}

    /// Is told what the worker sends and what the farm confirms.
    fn observe_exchange(&self, _event: ExchangeEvent<'_>) {}
}

/// The worker's memory at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemorySample {
    /// What the worker and its jobs use.
    pub used_bytes: u64,
    /// What the host can still give them, without the reserve that it needs itself.
    pub available_bytes: u64,
}

/// Some seeds of one lease, to run in order. A slot has one job at a time.
#[derive(Clone, Debug)]
pub struct Job {
    /// Less than twice the worker's job count. The upper half runs beside long jobs.
    pub slot_index: usize,
    pub campaign: CampaignId,
    pub spec: Arc<CampaignSpec>,
    /// The distinct builds that the job needs, which are all ready. The campaign's own is the first.
    pub builds: Vec<BuildKey>,
    pub task: Task,
    pub seeds: SeedRange,
    pub limits: ExecutionLimits,
    /// That of the lease.
    pub allows_shared_code: bool,
    /// Whether a search may execute several plans at once. Each of them takes memory.
    pub allows_parallel_plans: bool,
    /// The input of the task `Batch`, or the state of an interrupted shrink task.
    pub input: Option<Payload>,
    /// The input of a gate's task.
    pub gate_input: Option<Arc<GateTaskInput>>,
    pub progress: JobProgress,
    pub machine: MachineId,
    /// It lets the job's search open speculative queues.
    pub owner: QueueOwner,
    /// A search adds the machines whose results it uses. They are reported with its outcome.
    pub helpers: HelperMachines,
}

/// Returns whether `task` executes many plans, some of which may run in parallel.
pub(crate) fn is_search(task: Task) -> bool {
    matches!(
        task,
        Task::Shrink { .. } | Task::CheckFiles { .. } | Task::Judge { .. }
    )
}

/// Returns the build on which `task` executes, if it is a precomputation. `builds` are those of its job.
pub(crate) fn find_precomputed_build(task: Task, builds: &[BuildKey]) -> Option<&BuildKey> {
    match task {
        Task::Precompute { build_index, .. } => builds.get(1 + usize::from(build_index)),
        _ => None,
    }
}

/// The latest state of a running shrink task that the leader has not been sent.
#[derive(Clone, Debug, Default)]
pub struct JobProgress(Arc<Mutex<Option<Payload>>>);

impl JobProgress {
    /// Returns the previous state.
    pub fn replace_state(&self, state: Option<Payload>) -> Option<Payload> {
        std::mem::replace(&mut self.0.lock().expect("no holder panics"), state)
    }
}

impl Job {
    /// A backend should return after this long even if seeds remain, so that finished results are
    /// reported while slow seeds run.
    pub const TARGET_DURATION: Duration = Duration::from_millis(200);

    /// Returns the mode of this job's execution of `seed`. The second execution of an audited seed is
    /// its audit, which therefore costs no further one.
    pub fn get_code_sharing(&self, seed: Seed) -> CodeSharing {
        let is_audit =
            self.task == Task::Execute { is_first: false } && CodeSharing::is_audited(seed);
        if self.allows_shared_code && !is_audit {
            self.spec.code_sharing
        } else {
            CodeSharing::Never
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct JobOutput {
    /// One outcome for each of the job's first seeds. Without an error, there is at least one.
    pub outcomes: Vec<(Seed, TaskOutcome)>,
    /// The build no longer starts on this host. That says nothing about the next seed.
    pub host_error: Option<String>,
    /// The build that `host_error` is about, if it is not the campaign's own.
    pub failed_build: Option<BuildKey>,
    /// The farm has not served the data that the job's input names. The worker returns the lease,
    /// which counts as no attempt.
    pub lacks_input: bool,
    /// The build starts, but this host lacks something that the job's campaign needs, such as its memory limit.
    pub campaign_error: Option<String>,
    /// Whether the host's kernel has killed a process for lack of memory while the job ran.
    pub has_kernel_kill: bool,
    pub usage: JobUsage,
}

/// What a job has cost its host. A backend that cannot tell leaves it zero.
#[derive(Clone, Debug, Default)]
pub struct JobUsage {
    /// The CPU time of every thread and process that has worked for the job.
    pub cpu_micros: u64,
    /// For how long the machine's average core has waited for a disk meanwhile.
    pub disk_micros: u64,
    /// The parts of `cpu_micros` with a purpose of their own.
    pub cpu_parts: Vec<(Purpose, u64)>,
}

impl JobOutput {
    /// The duration of an interrupted job says nothing about its seeds. A host that kills each
    /// execution at once would otherwise make the leases of all others too large.
    pub(crate) fn was_interrupted(&self) -> bool {
        self.host_error.is_some()
            || self.campaign_error.is_some()
            || self.outcomes.iter().any(|(_, outcome)| outcome.is_killed())
    }
}

#[derive(Clone, Debug)]
pub enum TaskOutcome {
    /// An execution, or a failed attempt of any kind of task.
    Attempt(Attempt),
    /// An execution whose nodes shared code.
    SharedExecution(Box<ExecutionReport>),
    Shrink(ShrinkResult),
    /// The output of a queue's task.
    Output(Payload),
    /// The worker fills the `helper_machines` of this record and the next.
    FileCheck(FileCheckRecord),
    Judgement(JudgementRecord),
    /// The `result` of a `PrecomputedResult`.
    Precomputation(Option<Payload>),
}

impl TaskOutcome {
    pub(crate) fn get_report(&self) -> Option<&ExecutionReport> {
        match self {
            Self::Attempt(Attempt::Completed(report)) | Self::SharedExecution(report) => {
                Some(report)
            }
            _ => None,
        }
    }

    pub(crate) fn is_pass(&self) -> bool {
        self.get_report()
            .is_some_and(|report| report.result.outcome == Outcome::Pass)
    }

    pub(crate) fn is_killed(&self) -> bool {
        matches!(self, Self::Attempt(Attempt::Failed(attempt))
            if attempt.cause == AttemptFailureCause::Killed)
    }
}

#[derive(Clone, Copy, Debug)]
pub enum ExchangeEvent<'a> {
    /// The request is about to be sent.
    Sent(&'a ExchangeRequest),
    /// The request's batches are saved, at or before this log ID.
    Confirmed(&'a ExchangeRequest, LogId),
    /// The request failed. Its batches are sent again.
    Failed(&'a ExchangeRequest),
}
