//! A lease as its worker holds it.

use std::sync::Arc;

use syncsim_farm::id::SeedRange;
use syncsim_farm::message::{BuildKey, CampaignSpec, GateTaskInput, Lease, Payload};
use syncsim_task::HelperMachines;

use crate::backend::{JobProgress, is_search};

pub(super) struct LocalLease {
    /// Its seeds are those without a record.
    pub lease: Lease,
    pub input: Option<Payload>,
    pub gate_input: Option<Arc<GateTaskInput>>,
    pub job_progress: JobProgress,
    pub helpers: HelperMachines,
    pub spec: Arc<CampaignSpec>,
    /// The distinct builds of its jobs. The campaign's own is the first.
    pub builds: Vec<BuildKey>,
    pub progress: LeaseProgress,
    /// Whether another job ran at any time during its latest one.
    pub has_run_beside_others: bool,
    /// Whether an execution of its first seed was killed beside other jobs.
    pub was_killed: bool,
    /// Whether its first seed runs while no other job does.
    pub is_exclusive: bool,
    /// Whether each of its jobs has one seed.
    pub runs_single_seeds: bool,
    /// It is true for a search, until a job of it has exceeded the worker's memory alone.
    pub allows_parallel_plans: bool,
    /// The least memory to reserve, after a job of it was stopped for lack of memory.
    pub min_memory_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LeaseProgress {
    /// An isolated lease that waits for all others to end.
    Deferred,
    /// An isolated lease whose start the latest request has announced.
    Announced,
    Runnable,
    Running {
        slot_index: usize,
    },
}

/// What becomes of a task whose execution was killed.
pub(super) enum KillHandling {
    CountAttempt,
    /// The task stays in its lease.
    RunAgain,
    ReportShortage,
}

impl LocalLease {
    /// Returns `None` for the task of a gate without a valid `input`.
    pub fn new(lease: Lease, mut input: Option<Payload>, spec: Arc<CampaignSpec>) -> Option<Self> {
        let gate_input: Option<GateTaskInput> = match lease.task.get_kind().get_gate() {
            Some(_) => Some(input.take()?.decode().ok()?),
            None => None,
        };
        let mut builds = vec![BuildKey::from(&*spec)];
        for key in gate_input.iter().flat_map(|gate| gate.spec.list_builds()) {
            if !builds.contains(key) {
                builds.push(key.clone());
            }
        }
        let progress = if lease.is_isolated {
            LeaseProgress::Deferred
        } else {
            LeaseProgress::Runnable
        };
        let allows_parallel_plans = is_search(lease.task);
        Some(Self {
            lease,
            input,
            gate_input: gate_input.map(Arc::new),
            job_progress: JobProgress::default(),
            builds,
            helpers: HelperMachines::default(),
            spec,
            progress,
            has_run_beside_others: false,
            was_killed: false,
            is_exclusive: false,
            runs_single_seeds: false,
            allows_parallel_plans,
            min_memory_bytes: 0,
        })
    }

    pub fn is_running(&self) -> bool {
        matches!(self.progress, LeaseProgress::Running { .. })
    }

    pub fn is_precomputation(&self) -> bool {
        self.lease.task.get_kind().is_precomputation()
    }

    /// Returns true if the next job may need less memory than the previous one.
    pub fn forbid_parallel_plans(&mut self) -> bool {
        std::mem::take(&mut self.allows_parallel_plans)
    }

    /// Returns the seeds of its current or next job.
    pub fn select_job_seeds(&self) -> SeedRange {
        if self.is_exclusive || self.runs_single_seeds {
            SeedRange::from_seed(self.lease.seeds.first)
        } else {
            self.lease.seeds
        }
    }

    pub fn remove_first_seed(&mut self) {
        let seeds = &mut self.lease.seeds;
        seeds.first.0 = seeds.first.0.wrapping_add(1);
        seeds.count -= 1;
        self.was_killed = false;
        self.is_exclusive = false;
    }
}
