//! Starts a child as a new process, or as a fork of a warm one.

use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::{AsFd, BorrowedFd};
use std::process::{Child, Command, ExitStatus};
use std::sync::Arc;

use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use syncsim::runner::{ChildServer, ChildSource, spawn_child_process};

pub enum ProcessHandle {
    Spawned(Child),
    /// The runner ends it after the task.
    Forked(Arc<ChildServer>, u32),
}

/// The runner's ends of a child's standard streams.
pub struct Pipes {
    pub stdin: PipeWriter,
    pub stdout: PipeReader,
    pub stderr: PipeReader,
}

impl ProcessHandle {
    /// `command` must already name `stack_pipe` in its environment.
    pub fn start(
        mut command: Command,
        source: &ChildSource,
        stack_pipe: Option<BorrowedFd<'_>>,
    ) -> io::Result<(Self, Pipes)> {
        let core_index = pin_to_current_core();
        let (child_stdin, stdin) = io::pipe()?;
        let (stdout, child_stdout) = io::pipe()?;
        let (stderr, child_stderr) = io::pipe()?;
        let pipes = Pipes {
            stdin,
            stdout,
            stderr,
        };
        let streams = [
            child_stdin.as_fd(),
            child_stdout.as_fd(),
            child_stderr.as_fd(),
        ];
        let streams = Vec::from_iter(streams.into_iter().chain(stack_pipe));
        if let ChildSource::Fork(server) = source
            && let Ok(process_id) = server.start_fork(&streams, core_index as u32)
        {
            return Ok((Self::Forked(server.clone(), process_id), pipes));
        }
        let set_socket_flags = |flags| match source {
            ChildSource::WarmUp(socket) => fcntl_setfd(socket, flags),
            _ => Ok(()),
        };
        command
            .stdin(child_stdin)
            .stdout(child_stdout)
            .stderr(child_stderr);
        set_socket_flags(FdFlags::empty())?;
        let child = spawn_child_process(&mut command)?;
        set_socket_flags(FdFlags::CLOEXEC)?;
        Ok((Self::Spawned(child), pipes))
    }

    pub fn get_id(&self) -> u32 {
        match self {
            Self::Spawned(child) => child.id(),
            Self::Forked(_, process_id) => *process_id,
        }
    }

    /// Call it after the end of stdout, which a fork reaches only by exiting.
    pub fn poll_exit_status(&mut self) -> io::Result<Option<ExitStatus>> {
        match self {
            Self::Spawned(child) => child.try_wait(),
            Self::Forked(server, _) => server.end_fork().map(Some),
        }
    }

    /// Reaping a child adds its CPU time and peak memory to the runner's.
    pub fn end_process(&mut self) {
        if let Self::Spawned(child) = self {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

/// `RLIMIT_DATA` also counts untouched pages, such as most of a wasm instance's memory. Use this for a child
/// that starts no process, because the runner limits only the resident memory of the child itself.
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
