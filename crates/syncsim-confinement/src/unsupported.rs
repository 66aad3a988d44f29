//! A platform without confinement.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

use crate::{HostSupport, Policy};

pub(crate) fn probe_host() -> HostSupport {
    HostSupport::default()
}

pub(crate) fn reset_inherited_signals() {}

pub(crate) fn confine_process(command: &mut Command, _: &Policy, _: HostSupport) -> io::Result<()> {
    command.process_group(0);
    Ok(())
}
