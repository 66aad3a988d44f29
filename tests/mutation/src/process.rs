//! Runs the tools that generate and copy projects.

use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// Returns the stdout of `command`, which must exit with status 0.
pub fn run_command(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.stderr(Stdio::inherit()).output();
    let output = output.with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?}: {}", output.status);
    Ok(output.stdout)
}
