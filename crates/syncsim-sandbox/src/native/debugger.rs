//! Runs one task without a fork, so that gdb or lldb can follow it.

use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use syncsim_runner::protocol::{TaskRequest, decode_value};
use syncsim_runner::{ContainmentLevel, INSPECTOR_VARIABLE};

use super::role::{IS_DEBUGGING, USES_INSPECTOR};
use super::{crash, platform, server, shared, task};
use crate::{RunnerDefinition, TaskBytes};

/// The runner's first argument for this mode. The second is a file with an encoded `TaskRequest`.
pub const DEBUG_ARGUMENT: &str = "debug";

pub fn run_task_file(definition: RunnerDefinition, path: &Path) -> io::Result<()> {
    let bytes = std::fs::read(path)
        .map_err(|error| io::Error::other(format!("cannot read {}: {error}", path.display())))?;
    let request: TaskRequest<'_> = decode_value(&bytes).map_err(io::Error::other)?;
    let plan = request.input.get_plan_bytes().map_err(io::Error::other)?;
    // The level `full` would stop the debugger at every emulated system call.
    let level = match definition.has_child_process {
        true => ContainmentLevel::Sdk,
        false => ContainmentLevel::Reduced,
    };
    if std::env::var_os(INSPECTOR_VARIABLE).is_some() {
        USES_INSPECTOR.store(true, Relaxed);
        // Otherwise the inspector would keep listening after `syncsim` has been killed.
        platform::exit_with_parent(std::os::unix::process::parent_id() as libc::pid_t)?;
    }
    std::env::set_current_dir(std::path::absolute(path)?.with_file_name("."))?;
    server::fix_environment(level)?;
    platform::configure_server()?;
    shared::map_shared_state(libc::MAP_SHARED)?;
    crash::install_crash_handlers()?;
    (definition.prepare_server)()?;
    IS_DEBUGGING.store(true, Relaxed);
    let task = TaskBytes {
        configuration: request.configuration,
        plan: plan.as_deref(),
        settings: request.settings,
    };
    task::enter_task(level, &request.settings, &|| (definition.run_task)(task))
}
