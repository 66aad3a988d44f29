//! One module for each command.

mod build;
mod campaign;
mod campaign_accept;
mod check;
mod compare;
mod farm;
mod farm_authority;
mod farm_discard;
mod farm_processes;
mod farm_status;
mod history;
mod init;
mod inspect;
mod node;
mod profile;
mod replay;
mod run;
mod shrink;
mod trace;

use clap::CommandFactory;

use crate::arguments::{Arguments, Command};
use crate::error::{CliResult, ExitStatus};
use crate::runtime::{CLIENT_THREAD_COUNT, create_runtime};
use crate::terminal::print_line;

pub fn run_command(command: Command) -> CliResult<ExitStatus> {
    match command {
        Command::Run(arguments) => block_on(CLIENT_THREAD_COUNT, run::run_campaign(&arguments)),
        Command::Replay(arguments) => replay::run_replay(&arguments),
        Command::Shrink(arguments) => shrink::run_shrink(&arguments),
        Command::Trace(arguments) => trace::run_trace(&arguments),
        Command::Inspect(arguments) => inspect::run_inspect(&arguments),
        Command::Compare(arguments) => compare::run_compare(&arguments),
        Command::Init(arguments) => init::run_init(&arguments),
        Command::Build(arguments) => build::run_build(&arguments),
        Command::Check(arguments) => check::run_check(&arguments),
        Command::Profile(arguments) => profile::run_profile(&arguments),
        Command::Campaign(command) => {
            block_on(CLIENT_THREAD_COUNT, campaign::run_campaign_command(command))
        }
        Command::History(arguments) => {
            block_on(CLIENT_THREAD_COUNT, history::run_history(&arguments))
        }
        Command::Farm(command) => block_on(CLIENT_THREAD_COUNT, farm::run_farm_command(command)),
        Command::Store(arguments) => node::run_store_node(&arguments),
        Command::Worker(arguments) => node::run_worker_node(arguments),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "syncsim", &mut script);
            print_line(String::from_utf8_lossy(&script))?;
            Ok(ExitStatus::Success)
        }
    }
}

/// Runs `future` on this thread, which may block, and spawned tasks on `thread_count` others.
fn block_on<T>(thread_count: usize, future: impl Future<Output = CliResult<T>>) -> CliResult<T> {
    let runtime = create_runtime(thread_count)?;
    let result = runtime.block_on(future);
    // Dropping the runtime would wait for blocking tasks, such as a worker's executions.
    runtime.shutdown_background();
    result
}
