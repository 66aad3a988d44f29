//! Process ID files, and the lifetime and limits of a node's process.

use std::fs::{File, TryLockError};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, Signal, getppid, getrlimit, kill_process, setrlimit};
use serde::Serialize;
use syncsim_farm::limits::MAX_JOB_COUNT;

use crate::error::{CliError, CliResult, ExitStatus};
use crate::output::try_lock_exclusively;

const PARENT_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A file with this process's ID. The kernel releases its lock when the process ends, so a stale
/// file is never taken for a running node, even if the ID has been reused.
pub struct ProcessIdFile {
    _locked_file: File,
}

impl ProcessIdFile {
    pub fn create(path: &Path) -> CliResult<Self> {
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .open(path);
        let mut file = file.map_err(CliError::from_io("create", path))?;
        if !try_lock_exclusively(&file).map_err(CliError::from_io("lock", path))? {
            let message = format!(
                "the node is already running; {} has its process ID",
                path.display()
            );
            return Err(CliError::InvalidInput(message));
        }
        let text = format!("{}\n", std::process::id());
        file.set_len(0)
            .and_then(|()| file.write_all(text.as_bytes()))
            .map_err(CliError::from_io("write", path))?;
        Ok(Self { _locked_file: file })
    }
}

#[derive(Serialize)]
pub struct NodeProcess {
    pub name: String,
    pub process_id: i32,
    #[serde(skip)]
    process_id_file: PathBuf,
}

impl NodeProcess {
    pub fn is_running(&self) -> bool {
        read_running_process_id(&self.process_id_file) == Some(self.process_id)
    }

    /// Does nothing if the process has ended.
    pub fn send_signal(&self, signal: Signal) {
        if let Some(process_id) = Pid::from_raw(self.process_id).filter(|_| self.is_running()) {
            _ = kill_process(process_id, signal);
        }
    }
}

/// Returns the running nodes that have a process ID file in `directory`, ordered by name.
pub fn list_node_processes(directory: &Path) -> Vec<NodeProcess> {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    let mut processes: Vec<NodeProcess> = entries
        .filter_map(|entry| {
            let name = entry.file_name().to_str()?.strip_suffix(".pid")?.to_owned();
            let process_id = read_running_process_id(&entry.path())?;
            let is_node = name.starts_with("store-") || name.starts_with("worker-");
            is_node.then(|| NodeProcess {
                name,
                process_id,
                process_id_file: entry.path(),
            })
        })
        .collect();
    processes.sort_by(|first, second| first.name.cmp(&second.name));
    processes
}

fn read_running_process_id(path: &Path) -> Option<i32> {
    let mut file = File::open(path).ok()?;
    let Err(TryLockError::WouldBlock) = file.try_lock_shared() else {
        return None;
    };
    let mut text = String::new();
    file.read_to_string(&mut text).ok()?;
    text.strip_suffix('\n')?
        .parse()
        .ok()
        .filter(|&process_id| process_id > 0)
}

/// Ends this process when its parent ends, however that happens.
pub fn exit_with_parent(parent_process_id: i32) {
    // The kernel's signal is immediate and also ends a stopped process. The thread covers other
    // systems, and a parent that ended before this call.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::set_parent_process_death_signal(Some(Signal::KILL));
    std::thread::spawn(move || {
        while Pid::as_raw(getppid()) == parent_process_id {
            std::thread::sleep(PARENT_POLL_INTERVAL);
        }
        std::process::exit(ExitStatus::Incomplete.get_code().into());
    });
}

/// A store node has a connection for each worker, and the usual soft limit is 1,024 files.
pub fn raise_open_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    // If this fails, the node runs with the lower limit and logs the connections that it cannot accept.
    _ = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: limit.maximum,
            ..limit
        },
    );
}

pub fn count_cores() -> u32 {
    std::thread::available_parallelism()
        .map_or(1, |count| count.get().min(MAX_JOB_COUNT as usize) as u32)
}
