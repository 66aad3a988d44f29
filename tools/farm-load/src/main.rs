//! Benchmarks the store: real store processes, and thousands of workers that run the real worker
//! logic over mutual TLS but only pretend to execute seeds. Every benchmark checks its verdicts.

mod benchmark;
mod campaign;
mod child;
mod cluster;
mod cost;
mod fleet;
mod statistics;
mod store_process;
mod synthetic_backend;
mod synthetic_night;
mod synthetic_worker;
mod task_queue;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, Subcommand};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;

use crate::benchmark::{
    backlog, failover, fairness, fleet_loss, gates, night, pull_requests, reconnect, replacement,
    retention, throughput, year,
};

/// Benchmarks the store with real store processes and synthetic workers.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Durable results a second and commit latency, also during an upload
    Throughput(throughput::Arguments),
    /// All workers drop their connections at once
    Reconnect(reconnect::Arguments),
    /// The time until saving resumes after the loss of the leader or of all nodes
    Failover(failover::Arguments),
    /// The time until saving resumes after a dead node of a stalled farm is replaced
    Replacement(replacement::Arguments),
    /// Restart, lookup, memory and catch-up with many stored verdicts
    Retention(retention::Arguments),
    /// Commands, disk use and restart after a year of nights under a retention policy
    Year(year::Arguments),
    /// Small campaigns of many teams beside large ones and a flood
    Fairness(fairness::Arguments),
    /// Rate, commit latency and elections while many teams start nights or queue campaigns
    Backlog(backlog::Arguments),
    /// The same for many task queues whose builds take long to prepare
    Gates(gates::Arguments),
    /// One night on preemptible or slow machines, beside its limit
    Night(night::Arguments),
    /// The whole fleet is killed and replaced several times
    FleetLoss(fleet_loss::Arguments),
    /// The times of pull requests beside a night of each team, also if the leader dies
    PullRequests(pull_requests::Arguments),
    #[command(hide = true)]
    Store { config: PathBuf },
    #[command(hide = true)]
    Workers(synthetic_worker::Arguments),
}

fn main() -> Result<()> {
    let command = Arguments::parse().command;
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "off".into());
    let subscriber = tracing_subscriber::fmt().with_env_filter(filter);
    subscriber.with_writer(std::io::stderr).init();
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )?;
    // A store node has as many threads here as in `syncsim store`.
    let max_thread_count = if matches!(command, Command::Store { .. }) {
        16
    } else {
        4
    };
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(
            std::thread::available_parallelism()?
                .get()
                .clamp(2, max_thread_count),
        )
        .enable_all()
        .build()?;
    let result = runtime.block_on(run_command(command));
    // A thread may be blocked on standard input.
    runtime.shutdown_background();
    result
}

async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Throughput(arguments) => throughput::run_benchmark(arguments).await,
        Command::Reconnect(arguments) => reconnect::run_benchmark(arguments).await,
        Command::Failover(arguments) => failover::run_benchmark(arguments).await,
        Command::Replacement(arguments) => replacement::run_benchmark(arguments).await,
        Command::Retention(arguments) => retention::run_benchmark(arguments).await,
        Command::Year(arguments) => year::run_benchmark(arguments).await,
        Command::Fairness(arguments) => fairness::run_benchmark(arguments).await,
        Command::Backlog(arguments) => backlog::run_benchmark(arguments).await,
        Command::Gates(arguments) => gates::run_benchmark(arguments).await,
        Command::Night(arguments) => night::run_benchmark(arguments).await,
        Command::FleetLoss(arguments) => fleet_loss::run_benchmark(arguments).await,
        Command::PullRequests(arguments) => pull_requests::run_benchmark(arguments).await,
        Command::Workers(arguments) => synthetic_worker::run_workers(arguments).await,
        Command::Store { config } => store_process::run_store(&config).await,
    }
}
