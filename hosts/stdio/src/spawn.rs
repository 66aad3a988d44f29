//! Starts a child, as a new process or as a fork, with its pipes, its core and its data limit.

use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::{AsFd, BorrowedFd};
use std::process::{Child, Command, ExitStatus};
use std::sync::Arc;

use rustix::process::{Pid, Resource, Rlimit, WaitId, WaitIdOptions, getrlimit, setrlimit, waitid};
use syncsim::runner::{
    ChildForkServer, ForkStatus, abandon_execution, read_reaped_peak_bytes, spawn_child_process,
};

use crate::mailbox_mapping::MailboxMapping;

/// The runner's ends of a child's standard streams.
pub struct Pipes {
    pub stdin: PipeWriter,
    pub stdout: PipeReader,
    pub stderr: PipeReader,
    /// Only a fork has them.
    pub mailboxes: Option<MailboxMapping>,
}

pub enum ProcessHandle {
    Spawned(Child),
    /// The server is its parent.
    Forked {
        server: Arc<ChildForkServer>,
        process_id: u32,
        /// Set once it has been reaped.
        status: Option<ForkStatus>,
    },
}

impl ProcessHandle {
    /// Spawns `command` unless `server` gives a fork. `command` must already name `stack_pipe`.
    pub fn start(
        mut command: Command,
        server: Option<Arc<ChildForkServer>>,
        stack_pipe: Option<BorrowedFd<'_>>,
    ) -> io::Result<(Self, Pipes)> {
        let core_index = pin_to_current_core();
        let (child_stdin, stdin) = io::pipe()?;
        let (stdout, child_stdout) = io::pipe()?;
        let (stderr, child_stderr) = io::pipe()?;
        let mut pipes = Pipes {
            stdin,
            stdout,
            stderr,
            mailboxes: None,
        };
        if let Some(server) = server {
            let (mailboxes, mailbox_file) = MailboxMapping::create()?;
            pipes.mailboxes = Some(mailboxes);
            let mut streams = vec![
                child_stdin.as_fd(),
                child_stdout.as_fd(),
                child_stderr.as_fd(),
                mailbox_file.as_fd(),
            ];
            streams.extend(stack_pipe);
            let data_limit_bytes = getrlimit(Resource::Data).maximum.unwrap_or(u64::MAX);
            // A late fork could still read these pipes, so a new process cannot take them over.
            let process_id = server
                .start_fork(&streams, core_index, data_limit_bytes)
                .unwrap_or_else(|error| {
                    abandon_execution(&format!("the engine's fork server did not answer: {error}"))
                });
            let handle = Self::Forked {
                server,
                process_id,
                status: None,
            };
            return Ok((handle, pipes));
        }
        #[cfg(target_os = "linux")]
        adopt_orphans_in_child(&mut command);
        command
            .stdin(child_stdin)
            .stdout(child_stdout)
            .stderr(child_stderr);
        Ok((Self::Spawned(spawn_child_process(&mut command)?), pipes))
    }

    pub fn get_id(&self) -> u32 {
        match self {
            Self::Spawned(child) => child.id(),
            Self::Forked { process_id, .. } => *process_id,
        }
    }

    /// A fork starts no process, because its host offers an engine no such call.
    pub fn is_fork(&self) -> bool {
        matches!(self, Self::Forked { .. })
    }

    /// Returns `None` while the child runs, and otherwise whether it exited with 0. It does not reap a
    /// spawned child, whose descendants can then still be found.
    pub fn poll_success(&mut self) -> Option<bool> {
        let Self::Spawned(child) = self else {
            // A fork ends with its server.
            let result = self.reap_if_ended();
            return result.map_or(Some(false), |status| Some(status?.success()));
        };
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let status = waitid(WaitId::Pid(Pid::from_child(child)), options).ok()??;
        Some(status.exit_status() == Some(0))
    }

    pub fn reap_if_ended(&mut self) -> io::Result<Option<ExitStatus>> {
        match self {
            Self::Spawned(child) => child.try_wait(),
            Self::Forked { server, status, .. } => {
                *status = server.poll_fork()?;
                Ok(status.map(|fork| fork.status))
            }
        }
    }

    /// Reaping a child adds its CPU time and peak memory to the runner's. An error means that it has ended.
    pub fn kill_and_reap(&mut self) {
        match self {
            Self::Spawned(child) => {
                let _ = child.kill();
                let _ = child.wait();
            }
            Self::Forked { server, status, .. } => {
                *status = status.or_else(|| server.end_fork().ok());
            }
        }
    }

    /// Returns the highest peak of resident memory among the reaped processes, the child included.
    pub fn read_reaped_peak_bytes(&self) -> u64 {
        let fork_peak_bytes = match self {
            Self::Spawned(_) => None,
            Self::Forked { status, .. } => status.map(|fork| fork.peak_memory_bytes),
        };
        read_reaped_peak_bytes().max(fork_peak_bytes.unwrap_or(0))
    }
}

impl Drop for ProcessHandle {
    fn drop(&mut self) {
        self.kill_and_reap();
    }
}

/// Makes the child the parent of each descendant whose own parent exits, so that the limits still find it.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn adopt_orphans_in_child(command: &mut Command) {
    use std::os::unix::process::CommandExt;

    let become_subreaper = || {
        let _ = rustix::process::set_child_subreaper(Some(rustix::process::getpid()));
        Ok(())
    };
    // SAFETY: the closure only makes system calls, which is safe between `fork` and `exec`.
    unsafe { command.pre_exec(become_subreaper) };
}

/// `RLIMIT_DATA` also counts untouched pages, such as most of a wasm instance's memory, and a child sees it
/// as an ordinary error. So the runner limits the child's resident memory instead.
pub fn spawn_with_raised_data_limit<T>(spawn: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let limit = getrlimit(Resource::Data);
    let current = limit.maximum;
    setrlimit(Resource::Data, Rlimit { current, ..limit })?;
    let child = spawn();
    setrlimit(Resource::Data, limit)?;
    child
}

/// Returns the index of the core. The runner and its child never run at the same time, and a wake-up
/// on the same core costs a fraction of one across cores. The child inherits the mask. Failure costs
/// only speed.
pub fn pin_to_current_core() -> usize {
    #[cfg(target_os = "linux")]
    {
        let core_index = rustix::thread::sched_getcpu();
        let mut cores = rustix::thread::CpuSet::new();
        cores.set(core_index);
        let _ = rustix::thread::sched_setaffinity(None, &cores);
        core_index
    }
    #[cfg(not(target_os = "linux"))]
    0
}
