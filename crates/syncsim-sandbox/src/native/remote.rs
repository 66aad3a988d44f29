//! Runs the engine for another runner, which simulates. See `syncsim_runner::remote`.
//!
//! A remote engine serves one execution, so it needs no fork. It is contained as a task is.

use std::hash::RandomState;
use std::hint::black_box;
use std::io::{self, BufReader};
use std::os::fd::AsFd;

use syncsim_core::random::RandomKey;
use syncsim_runner::ContainmentLevel;
use syncsim_runner::protocol::{TaskSettings, decode_value, encode_value};
use syncsim_runner::remote::RemoteSetup;

use super::remote_channel::{Pipes, RemoteChannel, open_remote_channel};
use super::{crash, platform, server, shared, task};
use crate::{RunnerDefinition, TaskBytes};

const INPUT_BUFFER_BYTES: usize = 64 << 10;

/// The `main` of a remote engine that is a child process.
pub fn run_remote_engine(definition: RunnerDefinition) -> io::Result<()> {
    let output = io::stdout().as_fd().try_clone_to_owned()?.into();
    let input = BufReader::with_capacity(INPUT_BUFFER_BYTES, server::take_socket()?).into();
    // What the engine prints must not reach the pipe.
    task::redirect_engine_output(true)?;
    server::fix_environment(ContainmentLevel::Reduced)?;
    platform::configure_server()?;
    shared::map_shared_state(libc::MAP_SHARED)?;
    crash::install_crash_handlers()?;
    let channel = open_remote_channel(Box::leak(Box::new(Pipes { input, output })), false);
    let level = match platform::install_system_call_filter() {
        Ok(()) => ContainmentLevel::Full,
        Err(_) => ContainmentLevel::Reduced,
    };
    run_remote_task(definition, channel, level)
}

/// Waits for the setup, and then runs the engine at `level`.
pub fn run_remote_task(
    definition: RunnerDefinition,
    channel: &RemoteChannel,
    level: ContainmentLevel,
) -> io::Result<()> {
    let mut bytes = Vec::new();
    channel.receive_message(&mut bytes)?;
    let setup: RemoteSetup = decode_value(&bytes).map_err(io::Error::other)?;
    let mut settings = TaskSettings {
        hash_seed: setup.hash_seed,
        streams_trace: setup.records_logs,
        ..TaskSettings::default()
    };
    settings.limits.memory_limit_bytes = setup.memory_limit_bytes;
    let task = TaskBytes {
        configuration: &encode_value(&setup.configuration),
        plan: None,
        settings,
    };
    task::enter_task(level, &settings, &|| {
        shared::get_progress().set_random_key(RandomKey(setup.random_key));
        black_box(RandomState::new());
        (definition.run_task)(task)
    })
}
