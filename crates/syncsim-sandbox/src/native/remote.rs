//! Runs the engine for another runner, which simulates. See `syncsim_runner::remote`.
//!
//! A remote engine serves one execution, so it needs no fork. It is contained as a task is.

use std::hash::RandomState;
use std::hint::black_box;
use std::io;
use std::os::fd::AsFd;

use syncsim_core::random::RandomKey;
use syncsim_runner::ContainmentLevel;
use syncsim_runner::protocol::{TaskSettings, decode_value, encode_value};
use syncsim_runner::remote::RemoteSetup;

use super::remote_pipes::{RemotePipes, set_remote_pipes};
use super::{crash, platform, server, shared, task};
use crate::{RunnerDefinition, TaskBytes};

pub fn run_remote_engine(definition: RunnerDefinition) -> io::Result<()> {
    let output = io::stdout().as_fd().try_clone_to_owned()?.into();
    let mut input = server::take_socket()?;
    // What the engine prints must not reach the pipe.
    task::redirect_engine_output(true)?;
    let mut bytes = Vec::new();
    server::read_message(&mut input, &mut bytes)?;
    let setup: RemoteSetup = decode_value(&bytes).map_err(io::Error::other)?;
    server::fix_environment(ContainmentLevel::Reduced)?;
    platform::configure_server()?;
    shared::map_shared_state()?;
    crash::install_crash_handlers()?;
    set_remote_pipes(RemotePipes { input, output });
    let level = match platform::install_system_call_filter() {
        Ok(()) => ContainmentLevel::Full,
        Err(_) => ContainmentLevel::Reduced,
    };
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
