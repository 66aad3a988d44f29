//! Keeps an engine's processes away from the files, sockets and processes of their host.
//!
//! Confinement is a security boundary, unlike containment, which detects nondeterminism. It takes
//! effect between `fork` and `exec`, so it trusts no byte of the build, and it needs no privilege.
//! A confined process and its descendants
//!
//! - read only their build and the runtime paths, and never a protected path;
//! - write no file;
//! - inherit only their standard streams and the variables in [`INHERITED_VARIABLES`];
//! - open no socket, except a connected pair;
//! - signal, trace and reconfigure no other process.

mod host_support;
#[cfg(target_os = "linux")]
#[path = "linux/mod.rs"]
mod platform;
#[cfg(not(target_os = "linux"))]
#[path = "unsupported.rs"]
mod platform;
mod policy;
mod runtime_paths;

use std::io;
use std::process::Command;

pub use self::host_support::{HostSupport, UnsupportedHost};
pub use self::policy::{Policy, protect_path, tolerate_listing};
pub use self::runtime_paths::RUNTIME_PATHS_VARIABLE;

/// The environment variables that a confined process inherits. They locate its runtime.
pub const INHERITED_VARIABLES: [&str; 3] = ["HOME", "LD_LIBRARY_PATH", "PATH"];

/// Undoes what `exec` keeps of a parent's signal settings: a blocked signal is never handled, and no child has an exit
/// status while `SIGCHLD` is ignored. Other ignored signals stay so, as `nohup` expects. Call it before any thread starts.
pub fn reset_inherited_signals() {
    platform::reset_inherited_signals();
}

/// Makes `command` start confined by `policy`, with the mechanisms that `support` lists.
///
/// The process also gets a new process group, so the caller must not set one. If a listed mechanism
/// fails, the process does not start.
pub fn confine_command(
    command: &mut Command,
    policy: &Policy,
    support: HostSupport,
) -> io::Result<()> {
    let inherited_values =
        (INHERITED_VARIABLES.iter()).filter_map(|name| Some((name, std::env::var_os(name)?)));
    command.env_clear().envs(inherited_values);
    platform::confine_process(command, policy, support)
}
