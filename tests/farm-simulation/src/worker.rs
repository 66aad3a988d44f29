//! The real worker logic on a simulated engine.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::{ExecutionResult, Oracle, Outcome};
use syncsim_farm::client::FarmClient;
use syncsim_farm::document::Document;
use syncsim_farm::id::MachineId;
use syncsim_farm::identity::Identity;
use syncsim_farm::message::{BuildKey, BuildOffer, CodeSharing, Environment, Task};
use syncsim_farm::record::ShrinkResult;
use syncsim_runner::failure::FailureGroupKey;
use syncsim_runner::{
    Attempt, AttemptFailureCause, ContainmentLevel, ExecutionReport, FailedAttempt,
};
use syncsim_worker::{
    Backend, BuildError, Job, JobOutput, TaskOutcome, WorkerOptions, run_worker_logic,
};
use tokio::time::Instant;

use crate::code_sharing::apply_leak;
use crate::cores::Cores;
use crate::engine::{Behavior, compute_trace_hash};
use crate::gate;
use crate::history::History;
use crate::process::{Host, Process};
use crate::random::Random;
use crate::recorded_costs::RecordedCosts;
use crate::task_queue;
use crate::world::World;

pub fn create_environment() -> Environment {
    Environment {
        platform: "simulated".into(),
        containment_level: ContainmentLevel::Full,
    }
}

/// The ranges from which a worker's job count and the durations of its tasks are drawn.
#[derive(Clone)]
pub struct WorkerProfile {
    pub job_counts: RangeInclusive<u64>,
    pub execution_millis: RangeInclusive<u64>,
    pub shrink_millis: RangeInclusive<u64>,
    pub early_shrink_millis: RangeInclusive<u64>,
    /// They replace `execution_millis` for the campaigns that are named after them.
    pub recorded_costs: Option<Arc<RecordedCosts>>,
}

const POOL_PROFILE: WorkerProfile = WorkerProfile {
    job_counts: 1..=3,
    execution_millis: 10..=200,
    shrink_millis: 10..=200,
    early_shrink_millis: 10..=3000,
    recorded_costs: None,
};

const LONG_SEED_DURATION: Duration = Duration::from_secs(5);
/// One in this many seeds is long, if the world has long seeds.
const LONG_SEED_DIVISOR: u64 = 3;
/// Precomputations need idle job slots.
const LONG_SEED_JOB_COUNTS: RangeInclusive<u64> = 32..=64;

pub struct WorkerPool {
    world: World,
    processes: Vec<Process>,
}

impl WorkerPool {
    pub fn start(world: &World) -> Self {
        let start = |_| start_worker(world, world.allocate_host(), POOL_PROFILE);
        Self {
            world: world.clone(),
            processes: (0..world.random.draw_in(1..=4)).map(start).collect(),
        }
    }

    pub fn restart_worker(&mut self) {
        let index = self
            .world
            .random
            .draw_in(0..=self.processes.len() as u64 - 1);
        let process = &mut self.processes[index as usize];
        process.kill();
        *process = start_worker(&self.world, process.get_host(), POOL_PROFILE);
    }

    pub fn kill_workers(&self) {
        self.processes.iter().for_each(Process::kill);
    }

    pub fn pause_worker(&self, duration: Duration) {
        self.world.random.choose(&self.processes).pause(duration);
    }
}

pub fn format_machine_name(host: Host) -> String {
    format!("machine-{host}")
}

pub fn start_worker(world: &World, host: Host, profile: WorkerProfile) -> Process {
    spawn_worker(world, host, profile, false)
}

/// Starts a worker that gives a wrong outcome for half of its tasks.
pub fn start_faulty_worker(world: &World, host: Host) -> Process {
    spawn_worker(world, host, POOL_PROFILE, true)
}

fn spawn_worker(world: &World, host: Host, profile: WorkerProfile, is_faulty: bool) -> Process {
    let process = Process::new(host);
    let has_long_seeds = world.has_long_seeds.load(Ordering::Relaxed);
    let job_counts = if has_long_seeds {
        LONG_SEED_JOB_COUNTS
    } else {
        profile.job_counts.clone()
    };
    let job_count = world.random.draw_in(job_counts) as u32;
    let backend = SimulatedBackend {
        cores: Cores::new(job_count),
        history: world.history.clone(),
        client: world.create_client(process.clone(), Identity::Worker),
        random: world.random.clone(),
        profile: profile.clone(),
        // With other faults, it would count as failing and get no precomputation.
        is_faulty: is_faulty && !has_long_seeds,
        has_wrong_precomputations: is_faulty,
        has_long_seeds,
    };
    let options = WorkerOptions {
        confinement_problem: None,
        machine: MachineId(host),
        machine_name: Some(format_machine_name(host)),
        job_count,
        peer_address: None,
        random_seed: world.random.draw_u64(),
        triage_version: gate::TRIAGE_VERSION,
        ..WorkerOptions::default()
    };
    let history = world.history.clone();
    let handle = process.clone();
    tokio::spawn(async move {
        let worker = run_worker_logic(options, backend.client.clone(), &backend);
        if let Some(Err(error)) = handle.run_task(worker).await {
            history.report_violation(format!("a worker stopped: {error}"));
        }
    });
    process
}

struct SimulatedBackend {
    client: FarmClient,
    cores: Cores,
    history: History,
    random: Random,
    profile: WorkerProfile,
    is_faulty: bool,
    has_wrong_precomputations: bool,
    has_long_seeds: bool,
}

impl SimulatedBackend {
    fn draw_wrong_outcome(&self, job: &Job) -> TaskOutcome {
        let message = "wrong".to_owned();
        match job.task {
            _ if self.random.draw_bool(25) => create_wrong_attempt(),
            Task::Execute { .. } => {
                let other_seed = Seed(self.random.draw_u64());
                TaskOutcome::Attempt(self.execute_seed(&job.spec.scenario, other_seed))
            }
            _ => TaskOutcome::Shrink(ShrinkResult::Nondeterminism { message }),
        }
    }

    /// Like an executor, it falls back to separate contexts unless the seed passes or fails.
    fn execute_on_path(&self, job: &Job, seed: Seed) -> TaskOutcome {
        let scenario = &job.spec.scenario;
        match self.execute_seed(scenario, seed) {
            Attempt::Completed(mut report)
                if job.get_code_sharing(seed) != CodeSharing::Never
                    && !matches!(report.result.outcome, Outcome::HarnessError(_)) =>
            {
                let result = &mut report.result;
                apply_leak(scenario, seed, &mut result.outcome, &mut result.trace_hash);
                TaskOutcome::SharedExecution(report)
            }
            attempt => TaskOutcome::Attempt(attempt),
        }
    }

    fn execute_seed(&self, scenario: &Document, seed: Seed) -> Attempt {
        let behavior = Behavior::for_seed(scenario, seed);
        let Some(outcome) = behavior.get_outcome() else {
            return Attempt::Failed(FailedAttempt {
                hang: None,
                cause: AttemptFailureCause::CpuTimeout,
                message: "message".into(),
                cpu_micros: 1,
            });
        };
        let mut trace_hash = compute_trace_hash(scenario, seed);
        trace_hash.0 +=
            u128::from(behavior == Behavior::Nondeterministic && self.random.draw_bool(25));
        create_attempt(outcome, trace_hash, Duration::from_micros(1))
    }
}

fn create_wrong_attempt() -> TaskOutcome {
    TaskOutcome::Attempt(Attempt::Failed(FailedAttempt {
        hang: None,
        cause: AttemptFailureCause::MemoryLimit,
        message: "wrong".to_owned(),
        cpu_micros: 1,
    }))
}

fn create_attempt(outcome: Outcome, trace_hash: TraceHash, cpu_time: Duration) -> Attempt {
    Attempt::Completed(Box::new(ExecutionReport {
        result: ExecutionResult {
            outcome,
            trace_hash,
            client_count: 2,
            edit_count: 10,
            event_count: 100,
            coverage: Default::default(),
        },
        checkpoints: Default::default(),
        cpu_micros: cpu_time.as_micros() as u64,
        peak_memory_bytes: 1,
    }))
}

fn shrink_seed(seed: Seed) -> ShrinkResult {
    ShrinkResult::Shrunk {
        group: FailureGroupKey {
            oracle: Oracle::Model,
            kind: "kind".into(),
            step_kinds: [format!("step{}", seed.0 % 3)].into(),
        },
        step_count: (seed.0 % 7) as u32,
        shrunk_failure: Document::from_value(&seed),
    }
}

impl Backend for SimulatedBackend {
    fn prepare_build(&self, offer: BuildOffer) -> BoxFuture<'_, Result<(), BuildError>> {
        let download = async move {
            let result = self
                .client
                .download_chunk(offer.manifest.get_id(), 0, &mut 1)
                .await;
            result.map(drop).map_err(|error| BuildError::Download {
                build: offer.manifest.digest,
                error,
            })
        };
        download.boxed()
    }

    fn release_build(&self, _: &BuildKey) {}

    fn run_job(&self, job: Job) -> BoxFuture<'_, JobOutput> {
        let run = async move {
            let start = Instant::now();
            if self.cores.is_fully_used() {
                self.history.count_event("shared_slot");
            }
            let mut output = JobOutput::default();
            for seed in job.seeds.iter() {
                let millis = match job.task {
                    Task::Execute { .. } => &self.profile.execution_millis,
                    Task::Shrink { is_early: true } => &self.profile.early_shrink_millis,
                    _ => &self.profile.shrink_millis,
                };
                let recorded = (self.profile.recorded_costs.as_ref())
                    .filter(|costs| costs.name == job.spec.name)
                    .map(|costs| costs.get_duration(seed));
                let is_long = self.has_long_seeds
                    && seed.0.is_multiple_of(LONG_SEED_DIVISOR)
                    && matches!(job.task, Task::Execute { .. } | Task::Precompute { .. });
                let duration = recorded
                    .or(is_long.then_some(LONG_SEED_DURATION))
                    .unwrap_or_else(|| self.random.draw_millis(millis.clone()));
                self.cores.use_cpu_time(duration).await;
                let outcome = match job.task {
                    _ if self.profile.recorded_costs.is_some() => {
                        let trace_hash = compute_trace_hash(&job.spec.scenario, seed);
                        TaskOutcome::Attempt(create_attempt(Outcome::Pass, trace_hash, duration))
                    }
                    _ if self.is_faulty
                        && job.gate_input.is_none()
                        && self.random.draw_bool(50) =>
                    {
                        self.draw_wrong_outcome(&job)
                    }
                    Task::Execute { .. } => self.execute_on_path(&job, seed),
                    _ if self.is_faulty
                        && job.gate_input.is_some()
                        && self.random.draw_bool(15) =>
                    {
                        create_wrong_attempt()
                    }
                    Task::CheckFiles { .. } | Task::Judge { .. } | Task::Precompute { .. } => {
                        let is_wrong = (self.is_faulty && self.random.draw_bool(50))
                            || (self.has_wrong_precomputations
                                && job.task.get_kind().is_precomputation());
                        let wrong_number = is_wrong.then(|| self.random.draw_u64());
                        let Ok(outcome) =
                            gate::run_task(&self.client, &self.history, &job, wrong_number).await
                        else {
                            output.lacks_input = true;
                            break;
                        };
                        outcome
                    }
                    Task::Batch => task_queue::run_task(&job, &self.random),
                    Task::Shrink { .. } | Task::ShrinkHang => {
                        TaskOutcome::Shrink(shrink_seed(seed))
                    }
                };
                output.outcomes.push((seed, outcome));
                if start.elapsed() >= Job::TARGET_DURATION {
                    break;
                }
            }
            output
        };
        run.boxed()
    }
}
