//! The `syncsim` command. docs/reference/cli.md describes its commands, exit statuses and output formats.

mod arguments;
mod campaign;
mod command;
mod compare;
mod confinement;
mod engine;
mod error;
mod gate;
mod input;
mod inspection;
mod local_farm;
mod output;
mod replay;
mod runtime;
mod task;
mod terminal;

use std::process::ExitCode;

use clap::Parser;

fn main() -> ExitCode {
    syncsim_executor::reset_inherited_signals();
    let status =
        command::run_command(arguments::Arguments::parse().command).unwrap_or_else(|error| {
            terminal::print_error(&error);
            error.get_exit_status()
        });
    syncsim_executor::delete_own_extractions();
    ExitCode::from(status.get_code())
}
