//! A worker's host that sleeps instead of executing. It prints one line for each confirmed request.

use std::io::Write;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use syncsim_core::id::Seed;
use syncsim_core::result::{Coverage, ExecutionResult, Outcome};
use syncsim_core::time::parse_duration;
use syncsim_core::trace::Checkpoints;
use syncsim_farm::message::{BuildKey, BuildOffer, Task};
use syncsim_runner::{Attempt, ExecutionReport};
use syncsim_worker::{Backend, BuildError, ExchangeEvent, Job, JobOutput, TaskOutcome};
use tokio::time::sleep;

use crate::campaign::compute_trace_hash;
use crate::cost::Cost;

/// About as many counters as the reference engine reports.
const COVERAGE_COUNTER_COUNT: usize = 40;
/// A job notices within this much of its CPU time that another has started or ended.
const TIME_SLICE: Duration = Duration::from_millis(250);

/// A machine of one core.
#[derive(Clone, Copy, clap::Args)]
pub struct MachineProfile {
    /// The time of an execution whose campaign states none
    #[arg(long, value_parser = parse_duration)]
    pub execution_time: Duration,
    #[arg(long, value_parser = parse_duration)]
    pub build_time: Duration,
    /// Multiplies the time of each task
    #[arg(long)]
    pub slowdown: u32,
    /// Whether one job takes all memory
    #[arg(long, action = clap::ArgAction::Set)]
    pub is_memory_full: bool,
}

impl Default for MachineProfile {
    fn default() -> Self {
        Self {
            execution_time: Duration::from_millis(300),
            build_time: Duration::ZERO,
            slowdown: 1,
            is_memory_full: false,
        }
    }
}

impl MachineProfile {
    pub fn list_arguments(&self) -> [String; 4] {
        [
            format!("--execution-time={}us", self.execution_time.as_micros()),
            format!("--build-time={}us", self.build_time.as_micros()),
            format!("--slowdown={}", self.slowdown),
            format!("--is-memory-full={}", self.is_memory_full),
        ]
    }
}

pub struct SyntheticBackend {
    profile: MachineProfile,
    running_count: AtomicU32,
    sent_at: Mutex<Instant>,
}

struct RunningJob<'a>(&'a AtomicU32);

impl Drop for RunningJob<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

pub fn create_coverage(count: u64) -> Coverage {
    let counters = (0..COVERAGE_COUNTER_COUNT).map(|index| (format!("fault_point:{index}"), count));
    Coverage {
        fault_counts: counters.collect(),
        ..Coverage::default()
    }
}

fn create_report(seed: Seed, cpu_time: Duration, coverage: Coverage) -> TaskOutcome {
    TaskOutcome::Attempt(Attempt::Completed(Box::new(ExecutionReport {
        result: ExecutionResult {
            outcome: Outcome::Pass,
            trace_hash: compute_trace_hash(seed),
            client_count: 200,
            edit_count: 5000,
            event_count: 1_000_000,
            coverage,
        },
        checkpoints: Checkpoints([seed.0 as u16 | 0x8000; Checkpoints::COUNT]),
        cpu_micros: cpu_time.as_micros() as u64,
        peak_memory_bytes: 0,
    })))
}

impl SyntheticBackend {
    pub fn new(profile: MachineProfile) -> Self {
        Self {
            profile,
            running_count: AtomicU32::new(0),
            sent_at: Mutex::new(Instant::now()),
        }
    }

    /// The running jobs share the core equally.
    async fn use_cpu_time(&self, mut remaining: Duration) {
        self.running_count.fetch_add(1, Ordering::Relaxed);
        let _guard = RunningJob(&self.running_count);
        // Deadlines keep the timers' delays from adding up.
        let mut deadline = tokio::time::Instant::now();
        while !remaining.is_zero() {
            let slice = remaining.min(TIME_SLICE);
            deadline += slice * self.running_count.load(Ordering::Relaxed);
            tokio::time::sleep_until(deadline).await;
            remaining -= slice;
        }
    }

    async fn execute_seeds(&self, job: Job) -> Vec<(Seed, TaskOutcome)> {
        let cost = Cost::parse(&job.spec.name).unwrap_or(Cost::Fixed(self.profile.execution_time));
        let mut total_time = Duration::ZERO;
        let mut executions = Vec::new();
        for seed in job.seeds.iter() {
            let time = cost.compute_duration(seed) * self.profile.slowdown;
            if !executions.is_empty() && total_time + time > Job::TARGET_DURATION {
                break;
            }
            total_time += time;
            executions.push((seed, time));
        }
        self.use_cpu_time(total_time).await;
        let count = executions.len() as u64;
        let mut coverage = create_coverage(count);
        let report = |(seed, time)| {
            (
                seed,
                create_report(seed, time, std::mem::take(&mut coverage)),
            )
        };
        executions.into_iter().map(report).collect()
    }

    /// The input of a queue's task is its duration in microseconds, and its output is the input.
    async fn run_queue_task(&self, job: Job) -> Vec<(Seed, TaskOutcome)> {
        let input = job.input.expect("a queue's task has an input");
        let time = Duration::from_micros(input.decode().expect("the input is a number"));
        self.use_cpu_time(time * self.profile.slowdown).await;
        vec![(job.seeds.first, TaskOutcome::Output(input))]
    }
}

impl Backend for SyntheticBackend {
    fn prepare_build(&self, _: BuildOffer) -> BoxFuture<'_, Result<(), BuildError>> {
        sleep(self.profile.build_time).map(Ok).boxed()
    }

    fn release_build(&self, _: &BuildKey) {}

    fn run_job(&self, job: Job) -> BoxFuture<'_, JobOutput> {
        let run = async move {
            let outcomes = if job.task == Task::Batch {
                self.run_queue_task(job).await
            } else {
                self.execute_seeds(job).await
            };
            JobOutput {
                outcomes,
                ..JobOutput::default()
            }
        };
        run.boxed()
    }

    fn count_spare_jobs(&self) -> u32 {
        if self.profile.is_memory_full {
            0
        } else {
            u32::MAX
        }
    }

    fn observe_exchange(&self, event: ExchangeEvent<'_>) {
        let mut sent_at = self.sent_at.lock().unwrap();
        match event {
            ExchangeEvent::Sent(_) => *sent_at = Instant::now(),
            ExchangeEvent::Confirmed(request, _) if !request.batches.is_empty() => {
                let result_count: usize = request
                    .batches
                    .iter()
                    .map(|batch| batch.results.len() + batch.outputs.len())
                    .sum();
                let line = format!("{result_count} {}\n", sent_at.elapsed().as_micros());
                let _ = std::io::stdout().write_all(line.as_bytes());
            }
            _ => {}
        }
    }
}
