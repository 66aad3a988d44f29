//! Starts a child with its pipes, its core and its data limit.

use std::io::{self, PipeReader, PipeWriter};
use std::process::{Child, Command};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use syncsim::runner::spawn_child_process;

/// The runner's ends of a child's standard streams.
pub struct Pipes {
    pub stdin: PipeWriter,
    pub stdout: PipeReader,
    pub stderr: PipeReader,
}

pub fn spawn_with_pipes(mut command: Command) -> io::Result<(Child, Pipes)> {
    pin_to_current_core();
    #[cfg(target_os = "linux")]
    adopt_orphans_in_child(&mut command);
    let (child_stdin, stdin) = io::pipe()?;
    let (stdout, child_stdout) = io::pipe()?;
    let (stderr, child_stderr) = io::pipe()?;
    let pipes = Pipes {
        stdin,
        stdout,
        stderr,
    };
    command
        .stdin(child_stdin)
        .stdout(child_stdout)
        .stderr(child_stderr);
    Ok((spawn_child_process(&mut command)?, pipes))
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
