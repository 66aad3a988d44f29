//! A process of many workers, each with its own connections. It reads commands from standard input:
//!
//! | Line | Effect |
//! | --- | --- |
//! | `reconnect` | All workers drop their connections. |
//! | `preempt MICROS` | A random worker gets this much notice, or none if it is 0. A new machine follows it. |
//! | `replace` | All workers are killed, and new machines follow them. |

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use syncsim_farm::client::FarmClient;
use syncsim_farm::config::{ConfigFile, FarmAccess, WorkerConfig};
use syncsim_farm::http::{HttpTransport, TlsContext};
use syncsim_farm::id::MachineId;
use syncsim_worker::{WorkerOptions, keep_connected, run_worker_logic};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::child::read_parent_commands;
use crate::synthetic_backend::{MachineProfile, SyntheticBackend};

#[derive(clap::Args)]
pub struct Arguments {
    config: PathBuf,
    worker_count: usize,
    #[command(flatten)]
    profile: MachineProfile,
}

#[derive(Clone, Copy)]
enum Command {
    Reconnect,
    Kill,
    Drain(Duration),
}

/// Runs one worker after another, each on a new machine.
async fn run_machines(
    farm: FarmAccess,
    profile: MachineProfile,
    mut commands: mpsc::UnboundedReceiver<Command>,
) -> Result<()> {
    loop {
        // A shared context would resume TLS sessions, which separate machines cannot.
        let transport = HttpTransport::new(&farm, &TlsContext::load(&farm)?);
        let store_count = farm.store_addresses.len() as u64;
        let client = FarmClient::new(transport.clone(), farm.cluster_id, store_count);
        let options = WorkerOptions {
            machine: MachineId(fastrand::u64(..)),
            job_count: 1,
            random_seed: fastrand::u64(..),
            ..WorkerOptions::default()
        };
        let drain_trigger = options.drain_trigger.clone();
        let backend = SyntheticBackend::new(profile);
        let handle_commands = async {
            while let Some(command) = commands.recv().await {
                match command {
                    Command::Reconnect => {
                        for connection in transport.get_connections() {
                            connection.reset();
                        }
                    }
                    Command::Kill => return Ok(()),
                    Command::Drain(timeout) => drain_trigger.request_drain(timeout),
                }
            }
            bail!("the process is ending")
        };
        tokio::select! {
            result = run_worker_logic(options, client, &backend) => result?,
            result = handle_commands => result?,
            _ = keep_connected(transport.get_connections()) => {}
        }
    }
}

pub async fn run_workers(arguments: Arguments) -> Result<()> {
    let farm = WorkerConfig::load(&arguments.config)?.farm;
    let mut senders = Vec::new();
    let mut workers = JoinSet::new();
    for _ in 0..arguments.worker_count {
        let (sender, receiver) = mpsc::unbounded_channel();
        senders.push(sender);
        workers.spawn(run_machines(farm.clone(), arguments.profile, receiver));
    }
    let handle_line = |line: &str| {
        let (command, receivers) = match line.split_once(' ') {
            Some(("preempt", micros)) => {
                let command = match micros.parse().expect("the parent sends a number") {
                    0 => Command::Kill,
                    micros => Command::Drain(Duration::from_micros(micros)),
                };
                let index = fastrand::usize(..senders.len());
                (command, &senders[index..=index])
            }
            None if line == "replace" => (Command::Kill, &senders[..]),
            None if line == "reconnect" => (Command::Reconnect, &senders[..]),
            _ => unreachable!("the parent sent the unknown command {line:?}"),
        };
        for sender in receivers {
            // If the worker has failed, `join_next` reports why.
            _ = sender.send(command);
        }
    };
    tokio::select! {
        () = read_parent_commands(handle_line) => Ok(()),
        Some(result) = workers.join_next() => result?,
    }
}
