//! `syncsim store` and `syncsim worker`: one farm node in the foreground.

use std::convert::Infallible;
use std::net::TcpListener;
use std::os::fd::AsFd;
use std::path::Path;
use std::time::Duration;

use anstream::ColorChoice;
use rustix::process::Signal;
use syncsim_executor::tolerate_listing;
use syncsim_farm::config::{ConfigFile, StoreConfig, WorkerConfig};
use syncsim_worker::{DrainTrigger, run_worker};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use super::block_on;
use crate::arguments::{NodeArguments, StoreArguments, WorkerArguments};
use crate::campaign::SignalListener;
use crate::error::{CliError, CliResult, ExitStatus};
use crate::local_farm::{ProcessIdFile, count_cores, exit_with_parent, raise_open_file_limit};

/// A worker's executions run on threads of their own.
const WORKER_THREAD_COUNT: usize = 2;

pub fn run_store_node(arguments: &StoreArguments) -> CliResult<ExitStatus> {
    let _process_id_file = prepare_process(&arguments.node)?;
    let config = StoreConfig::load(&arguments.node.config)?;
    let listener = arguments
        .listen_on_stdin
        .then(|| std::io::stdin().as_fd().try_clone_to_owned())
        .transpose();
    let listener = listener.map_err(CliError::from_io("duplicate", Path::new("standard input")))?;
    block_on((count_cores() as usize).clamp(2, 16), async {
        let mut signals = SignalListener::install()?;
        let shutdown = async move { _ = signals.wait_for_signal().await };
        syncsim_store::run_store(config, listener.map(TcpListener::from), shutdown).await?;
        Ok(ExitStatus::Success)
    })
}

pub fn run_worker_node(arguments: WorkerArguments) -> CliResult<ExitStatus> {
    let _process_id_file = prepare_process(&arguments.node)?;
    let config = WorkerConfig::load(&arguments.node.config)?;
    if arguments.node.parent_process_id.is_some()
        && let Some(farm_directory) = arguments.node.config.ancestors().nth(2)
    {
        tolerate_listing(farm_directory);
    }
    let config = WorkerConfig {
        job_count: arguments.jobs.or(config.job_count),
        memory_bytes: arguments
            .memory
            .map(|mebibytes| mebibytes << 20)
            .or(config.memory_bytes),
        cache_directory: arguments.cache_directory.unwrap_or(config.cache_directory),
        listen_address: arguments.listen_address.or(config.listen_address),
        advertised_host: arguments.advertised_host.or(config.advertised_host),
        machine_name: arguments.machine_name.or(config.machine_name),
        history_file: arguments.history_file.or(config.history_file),
        ..config
    };
    block_on(WORKER_THREAD_COUNT, async {
        let mut signals = SignalListener::install()?;
        // With a handler, a write beyond `ulimit -f` fails instead of ending the worker.
        let _file_size_signal = signal(SignalKind::from_raw(Signal::XFSZ.as_raw()));
        let drain_trigger = DrainTrigger::default();
        let worker = run_worker(config, drain_trigger.clone(), arguments.exit_when_idle);
        tokio::select! {
            // A signal must be seen before the end of an execution that it has killed.
            biased;
            never = forward_signals(&mut signals, &drain_trigger, arguments.drain_timeout) => match never {},
            result = worker => result.map_err(|error| CliError::InvalidInput(error.to_string()))?,
        }
        Ok(ExitStatus::Success)
    })
}

/// Only the first SIGTERM waits for executions. Whoever sends SIGINT or a second signal is waiting.
async fn forward_signals(
    signals: &mut SignalListener,
    drain_trigger: &DrainTrigger,
    mut timeout: Duration,
) -> Infallible {
    loop {
        if signals.wait_for_signal().await != "SIGTERM" {
            timeout = Duration::ZERO;
        }
        drain_trigger.request_drain(std::mem::take(&mut timeout));
    }
}

fn prepare_process(arguments: &NodeArguments) -> CliResult<Option<ProcessIdFile>> {
    if let Some(parent_process_id) = arguments.parent_process_id {
        exit_with_parent(parent_process_id);
    }
    raise_open_file_limit();
    install_logger(arguments.log_level);
    arguments
        .process_id_file
        .as_deref()
        .map(ProcessIdFile::create)
        .transpose()
}

/// Libraries log only warnings unless `level` is `debug` or `trace`, and openraft nothing: it
/// warns of every request to a dead peer, and the store reports the changes itself.
fn install_logger(level: LevelFilter) {
    let (library_level, raft_level) = if level >= LevelFilter::DEBUG {
        (level, level)
    } else {
        (level.min(LevelFilter::WARN), LevelFilter::OFF)
    };
    let targets = Targets::new()
        .with_target("syncsim", level)
        .with_target("openraft", raft_level)
        .with_default(library_level);
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(std::io::stderr)
        .with_ansi(anstream::AutoStream::choice(&std::io::stderr()) != ColorChoice::Never)
        .log_internal_errors(false);
    tracing_subscriber::registry()
        .with(layer)
        .with(targets)
        .init();
}
