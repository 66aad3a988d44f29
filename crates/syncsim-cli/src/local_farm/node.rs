//! The command line and the log of one local node.

use std::ffi::OsString;
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use syncsim_farm::config::FarmDirectory;
use syncsim_farm::id::StoreId;

use super::count_cores;
use crate::arguments::WorkerCountArguments;
use crate::engine::get_current_executable;
use crate::error::{CliError, CliResult};
use crate::terminal::disambiguate_path;

/// With two workers, one continues while the other is paused or restarting.
const DEFAULT_WORKER_COUNT: u32 = 2;
const LOG_TAIL_LINE_COUNT: usize = 5;

pub struct LocalNode {
    /// `store-ID` or `worker-NUMBER`.
    pub name: String,
    directory: PathBuf,
    arguments: Vec<OsString>,
}

impl LocalNode {
    pub fn for_store(directory: &Path, store: StoreId) -> Self {
        let directory = &disambiguate_path(directory);
        let config = FarmDirectory::new(directory).get_store_config_path(store);
        let arguments = vec!["store".into(), "--config".into(), config.into()];
        Self {
            name: format!("store-{store}"),
            directory: directory.to_owned(),
            arguments,
        }
    }

    pub fn add_option(&mut self, name: &str, value: String) {
        self.arguments.extend([name.into(), value.into()]);
    }

    /// The node gets its own process group, so that Ctrl-C in the terminal does not reach it.
    pub fn create_command(&self) -> CliResult<Command> {
        let log_path = self.get_file_path("log");
        let log = File::options().append(true).create(true).open(&log_path);
        let mut command = Command::new(get_current_executable()?);
        command
            .args(&self.arguments)
            .arg("--process-id-file")
            .arg(self.get_file_path("pid"))
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(log.map_err(CliError::from_io("open", &log_path))?);
        Ok(command)
    }

    pub fn create_spawn_error(&self, error: &std::io::Error) -> CliError {
        CliError::Incomplete(format!("cannot start {}: {error}", self.name))
    }

    /// Returns an error that ends with the last lines of the node's log.
    pub fn create_exit_error(&self, status: std::process::ExitStatus) -> CliError {
        let log_path = self.get_file_path("log");
        let log = std::fs::read(&log_path).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
        CliError::Incomplete(format!(
            "{} ended with {status}; {} ends with:\n{tail}",
            self.name,
            log_path.display()
        ))
    }

    fn get_file_path(&self, extension: &str) -> PathBuf {
        self.directory.join(format!("{}.{extension}", self.name))
    }
}

/// Returns the workers of this machine. They share the jobs evenly, and each has at least one.
pub fn list_worker_nodes(directory: &Path, counts: &WorkerCountArguments) -> Vec<LocalNode> {
    let directory = &disambiguate_path(directory);
    let job_count = counts
        .jobs
        .unwrap_or_else(|| count_cores().max(counts.worker_count.unwrap_or(1)));
    let worker_count = counts
        .worker_count
        .unwrap_or(DEFAULT_WORKER_COUNT)
        .min(job_count);
    let config = FarmDirectory::new(directory).get_worker_config_path();
    (0..worker_count)
        .map(|index| {
            let job_count = (job_count - index).div_ceil(worker_count).to_string();
            LocalNode {
                name: format!("worker-{}", index + 1),
                directory: directory.to_owned(),
                arguments: vec![
                    "worker".into(),
                    "--config".into(),
                    config.clone().into(),
                    "--jobs".into(),
                    job_count.into(),
                    // Its store nodes usually stop with it.
                    "--drain-timeout=0s".into(),
                ],
            }
        })
        .collect()
}
