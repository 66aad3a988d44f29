//! A process of many workers, each with its own connections. It prints one line for each confirmed
//! request, and drops all connections at each line of standard input.

use std::io::Write;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use syncsim_core::id::Seed;
use syncsim_core::result::{Coverage, ExecutionResult, Outcome};
use syncsim_core::trace::Checkpoints;
use syncsim_farm::client::FarmClient;
use syncsim_farm::config::{ConfigFile, WorkerConfig};
use syncsim_farm::http::{HttpTransport, TlsContext};
use syncsim_farm::id::MachineId;
use syncsim_farm::message::{BuildKey, BuildOffer};
use syncsim_runner::{Attempt, ExecutionReport};
use syncsim_worker::{
    Backend, BuildError, ExchangeEvent, Job, JobOutput, TaskOutcome, WorkerOptions, keep_connected,
    run_worker_logic,
};
use tokio::task::JoinSet;

use crate::campaign::compute_trace_hash;
use crate::child::read_parent_commands;

/// About as many counters as the reference engine reports.
const COVERAGE_COUNTER_COUNT: usize = 40;

#[derive(clap::Args)]
pub struct Arguments {
    config: PathBuf,
    worker_count: usize,
    execution_micros: u64,
}

struct SyntheticBackend {
    execution_time: Duration,
    sent_at: Mutex<Instant>,
}

fn create_report(seed: Seed, coverage: Coverage) -> TaskOutcome {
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
        cpu_micros: 1000,
        peak_memory_bytes: 0,
    })))
}

impl Backend for SyntheticBackend {
    fn prepare_build(&self, _: BuildOffer) -> BoxFuture<'_, Result<(), BuildError>> {
        std::future::ready(Ok(())).boxed()
    }

    fn release_build(&self, _: &BuildKey) {}

    fn run_job(&self, job: Job) -> BoxFuture<'_, JobOutput> {
        let fitting_count = Job::TARGET_DURATION.div_duration_f64(self.execution_time) as u64;
        let count = fitting_count.clamp(1, job.seeds.count);
        let run = async move {
            tokio::time::sleep(self.execution_time * count as u32).await;
            let counters =
                (0..COVERAGE_COUNTER_COUNT).map(|index| (format!("fault_point:{index}"), count));
            let mut coverage = Coverage {
                fault_counts: counters.collect(),
                ..Coverage::default()
            };
            let seeds = job.seeds.iter().take(count as usize);
            JobOutput {
                outcomes: seeds
                    .map(|seed| (seed, create_report(seed, std::mem::take(&mut coverage))))
                    .collect(),
                ..JobOutput::default()
            }
        };
        run.boxed()
    }

    fn observe_exchange(&self, event: ExchangeEvent<'_>) {
        let mut sent_at = self.sent_at.lock().unwrap();
        match event {
            ExchangeEvent::Sent(_) => *sent_at = Instant::now(),
            ExchangeEvent::Confirmed(request, _) if !request.batches.is_empty() => {
                let result_count: usize = request
                    .batches
                    .iter()
                    .map(|batch| batch.results.len())
                    .sum();
                let line = format!("{result_count} {}\n", sent_at.elapsed().as_micros());
                let _ = std::io::stdout().write_all(line.as_bytes());
            }
            _ => {}
        }
    }
}

pub async fn run_workers(arguments: Arguments) -> Result<()> {
    let farm = WorkerConfig::load(&arguments.config)?.farm;
    let mut transports = Vec::new();
    let mut workers = JoinSet::new();
    for _ in 0..arguments.worker_count {
        // A shared context would resume TLS sessions, which separate machines cannot.
        let transport = HttpTransport::new(&farm, &TlsContext::load(&farm)?);
        transports.push(Arc::clone(&transport));
        let client = FarmClient::new(
            transport.clone(),
            farm.cluster_id,
            farm.store_addresses.len() as u64,
        );
        let options = WorkerOptions {
            confinement_problem: None,
            machine: MachineId(fastrand::u64(..)),
            machine_name: None,
            job_count: 1,
            peer_address: None,
            random_seed: fastrand::u64(..),
            ..WorkerOptions::default()
        };
        let backend = SyntheticBackend {
            execution_time: Duration::from_micros(arguments.execution_micros),
            sent_at: Mutex::new(Instant::now()),
        };
        tokio::spawn(async move { keep_connected(transport.get_connections()).await });
        workers.spawn(async move { run_worker_logic(options, client, &backend).await });
    }
    let drop_connections = || {
        let connections = transports
            .iter()
            .flat_map(|transport| transport.get_connections());
        connections.for_each(|connection| connection.reset());
    };
    tokio::select! {
        () = read_parent_commands(drop_connections) => Ok(()),
        Some(result) = workers.join_next() => Ok(result??),
    }
}
