//! Forks one task, forwards its output, enforces its timeouts and reaps it.

use std::fs::File;
use std::io::{self, ErrorKind, PipeReader, Read};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::Ordering::Relaxed;
use std::{mem, ptr};

use syncsim_core::runner::ContainmentLevel;
use syncsim_core::runner::protocol::TaskSettings;
use syncsim_core::runner::termination::{Termination, TerminationCause};

use super::crash::describe_signal;
use super::shared::{get_shared_state, set_output_pipe};
use super::{check_status, platform, task};

const POLL_INTERVAL_MILLIS: u64 = 50;
/// A task may use no CPU for this fraction of its CPU timeout.
const BLOCKED_TIMEOUT_DIVISOR: u64 = 10;
const MIN_BLOCKED_TIMEOUT_MILLIS: u64 = 2_000;

/// Runs tasks in forks of this process, which must be single-threaded.
pub struct Supervisor {
    pub level: ContainmentLevel,
    /// The executor's socket. Anything readable on it, including its end, cancels the task.
    socket: RawFd,
    process_id: libc::pid_t,
    /// The server's CPU time that earlier tasks were charged for.
    charged_cpu_micros: u64,
    chunk: Vec<u8>,
}

/// A forked task that has not been reaped.
struct RunningTask {
    process_id: libc::pid_t,
    /// The server stays on the core where the task starts and usually ends.
    _core_pin: Option<platform::CorePin>,
    /// `None` after the end of the stream.
    pipe: Option<PipeReader>,
    received_bytes: usize,
    cpu_micros: u64,
    /// Counted in poll intervals, so that a pause of the whole machine does not add to it.
    blocked_millis: u64,
    /// The event count at the latest check, and the CPU time when it was first seen.
    latest_event: (u64, u64),
}

type OutputSink<'a> = &'a mut dyn FnMut(&[u8]) -> io::Result<()>;

impl Supervisor {
    pub fn new(socket: RawFd) -> Self {
        Self {
            level: ContainmentLevel::Reduced,
            socket,
            process_id: platform::get_process_id(),
            charged_cpu_micros: 0,
            chunk: vec![0; 64 << 10],
        }
    }

    pub fn run_task(
        &mut self,
        settings: &TaskSettings,
        body: &dyn Fn(),
        forward_output: OutputSink<'_>,
    ) -> io::Result<Termination> {
        let shared = get_shared_state();
        shared.reset();
        let mut task = self.fork_task(settings, body)?;
        let interruption = self.watch_task(&mut task, settings, forward_output);
        let (status, usage) = self.reap_task(task.process_id)?;
        let interruption = interruption?;
        while poll_descriptors([task.get_pipe_descriptor()], 0)? == [true] {
            self.forward_chunk(&mut task, forward_output)?;
        }
        forward_output(&shared.read_remaining_output(task.received_bytes))?;
        let server_micros = platform::read_cpu_micros(self.process_id).unwrap_or(0);
        let charged_micros = mem::replace(&mut self.charged_cpu_micros, server_micros);
        Ok(Termination {
            cause: interruption
                .or_else(|| shared.get_cause())
                .unwrap_or_else(|| describe_wait_status(status))
                .attribute_crash(&shared.progress),
            backtrace: shared.get_backtrace(),
            progress: shared.progress.take_snapshot(),
            cpu_micros: usage.cpu_micros + server_micros.saturating_sub(charged_micros),
            peak_memory_bytes: usage.peak_memory_bytes,
        })
    }

    fn fork_task(&self, settings: &TaskSettings, body: &dyn Fn()) -> io::Result<RunningTask> {
        let (reader, writer) = io::pipe()?;
        let core_pin = platform::CorePin::acquire(self.process_id);
        // SAFETY: the fork server is single-threaded.
        let process_id = unsafe { platform::fork_process(self.level) }?;
        if process_id == 0 {
            drop((reader, core_pin));
            set_output_pipe(File::from(OwnedFd::from(writer)));
            // SAFETY: the child never returns to the socket's owner. A new process group lets the
            // server end whatever an unfiltered task spawns.
            unsafe {
                libc::close(self.socket);
                if self.level != ContainmentLevel::Full {
                    libc::setpgid(0, 0);
                }
                if platform::exit_with_parent(self.process_id).is_err()
                    || task::redirect_engine_output(settings.shows_output).is_err()
                {
                    libc::raise(libc::SIGKILL);
                }
            }
            task::enter_task(self.level, settings, body);
        }
        Ok(RunningTask {
            process_id,
            _core_pin: core_pin,
            pipe: Some(reader),
            received_bytes: 0,
            cpu_micros: 0,
            blocked_millis: 0,
            latest_event: (0, 0),
        })
    }

    /// Waits until the task ends by itself, or returns the reason to kill it.
    fn watch_task(
        &mut self,
        task: &mut RunningTask,
        settings: &TaskSettings,
        forward_output: OutputSink<'_>,
    ) -> io::Result<Option<TerminationCause>> {
        loop {
            // After the end of the stream the process is usually about to exit.
            let interval_millis = if task.pipe.is_some() {
                POLL_INTERVAL_MILLIS
            } else {
                1
            };

            let [is_canceled, has_output] =
                poll_descriptors([self.socket, task.get_pipe_descriptor()], interval_millis)?;
            if is_canceled {
                return Ok(Some(TerminationCause::Killed("canceled".into())));
            }
            if has_output {
                self.forward_chunk(task, forward_output)?;
                if task.pipe.is_none() && get_shared_state().get_cause().is_some() {
                    return Ok(None);
                }
            } else if has_exited(task.process_id)? {
                return Ok(None);
            } else {
                task.blocked_millis += interval_millis;
            }
            if let Some(timeout) = task.check_timeouts(settings) {
                return Ok(Some(timeout));
            }
        }
    }

    fn forward_chunk(
        &mut self,
        task: &mut RunningTask,
        forward_output: OutputSink<'_>,
    ) -> io::Result<()> {
        let byte_count = task
            .pipe
            .as_mut()
            .map_or(Ok(0), |pipe| pipe.read(&mut self.chunk))?;
        task.received_bytes += byte_count;
        if byte_count == 0 {
            task.pipe = None;
        }
        forward_output(&self.chunk[..byte_count])
    }

    /// Kills the task and all that it spawned. Returns its wait status and what they used.
    fn reap_task(&self, process_id: libc::pid_t) -> io::Result<(libc::c_int, ResourceUsage)> {
        // SAFETY: the process has not been reaped, so its ID and its group's are still its own.
        unsafe {
            libc::kill(process_id, libc::SIGKILL);
            if self.level != ContainmentLevel::Full {
                libc::kill(-process_id, libc::SIGKILL);
            }
        }
        let (status, mut usage) = wait_for_process(process_id)?;
        if self.level == ContainmentLevel::Sdk {
            // The server is a subreaper, so it inherits the processes that the task left.
            while let Ok((_, orphan_usage)) = wait_for_process(-process_id) {
                usage.cpu_micros += orphan_usage.cpu_micros;
                usage.peak_memory_bytes += orphan_usage.peak_memory_bytes;
            }
        }
        Ok((status, usage))
    }
}

impl RunningTask {
    fn get_pipe_descriptor(&self) -> RawFd {
        self.pipe.as_ref().map_or(-1, AsRawFd::as_raw_fd)
    }

    /// Returns the timeout that has expired, if any.
    fn check_timeouts(&mut self, settings: &TaskSettings) -> Option<TerminationCause> {
        let limits = settings.limits;
        let child_id = get_shared_state().child_process_id.load(Relaxed);
        let cpu_micros = [self.process_id, child_id]
            .into_iter()
            .filter(|&id| id != 0)
            .filter_map(platform::read_cpu_micros)
            .sum();
        if mem::replace(&mut self.cpu_micros, cpu_micros) != cpu_micros {
            self.blocked_millis = 0;
        }
        let event_count = get_shared_state().progress.get_event_count();
        if event_count != self.latest_event.0 {
            self.latest_event = (event_count, cpu_micros);
        }
        let handler_millis = cpu_micros.saturating_sub(self.latest_event.1) / 1_000;
        if settings
            .handler_timeout_millis
            .is_some_and(|timeout| handler_millis > timeout)
        {
            return Some(TerminationCause::Hang);
        }
        let blocked_timeout_millis =
            (limits.cpu_timeout_millis / BLOCKED_TIMEOUT_DIVISOR).max(MIN_BLOCKED_TIMEOUT_MILLIS);
        if self.blocked_millis > blocked_timeout_millis {
            return Some(TerminationCause::Timeout(format!(
                "the execution was blocked for {blocked_timeout_millis} ms without using the CPU"
            )));
        }
        TerminationCause::check_cpu_timeout(cpu_micros, limits)
    }
}

/// Returns which descriptors are readable or closed. Negative ones are ignored.
fn poll_descriptors<const N: usize>(
    descriptors: [RawFd; N],
    timeout_millis: u64,
) -> io::Result<[bool; N]> {
    let mut entries = descriptors.map(|fd| libc::pollfd {
        fd,
        events: libc::POLLIN,
        revents: 0,
    });
    // SAFETY: the pointer and the count describe `entries`.
    retry_interrupted(|| unsafe { libc::poll(entries.as_mut_ptr(), N as _, timeout_millis as _) })?;
    Ok(entries.map(|entry| entry.revents != 0))
}

/// Returns true if the process has ended. It does not reap it.
fn has_exited(process_id: libc::pid_t) -> io::Result<bool> {
    // SAFETY: all zeros is a valid `siginfo_t`, and `waitid` leaves it so if nothing has ended.
    unsafe {
        let mut details: libc::siginfo_t = mem::zeroed();
        let options = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
        retry_interrupted(|| libc::waitid(libc::P_PID, process_id as _, &mut details, options))?;
        Ok(details.si_pid() != 0)
    }
}

struct ResourceUsage {
    cpu_micros: u64,
    peak_memory_bytes: u64,
}

fn wait_for_process(process_id: libc::pid_t) -> io::Result<(libc::c_int, ResourceUsage)> {
    let mut status = 0;
    // SAFETY: all zeros is a valid `rusage`, and both pointers are valid for writes.
    let usage = unsafe {
        let mut usage: libc::rusage = mem::zeroed();
        retry_interrupted(|| libc::wait4(process_id, &mut status, 0, ptr::from_mut(&mut usage)))?;
        usage
    };
    let to_micros = |time: libc::timeval| time.tv_sec as u64 * 1_000_000 + time.tv_usec as u64;
    let usage = ResourceUsage {
        cpu_micros: to_micros(usage.ru_utime) + to_micros(usage.ru_stime),
        peak_memory_bytes: usage.ru_maxrss as u64 * platform::MAX_RSS_UNIT_BYTES,
    };
    Ok((status, usage))
}

fn retry_interrupted(mut call: impl FnMut() -> libc::c_int) -> io::Result<libc::c_int> {
    loop {
        match check_status(call()) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => return result,
        }
    }
}

/// Returns the cause for a task that recorded none.
fn describe_wait_status(status: libc::c_int) -> TerminationCause {
    if libc::WIFSIGNALED(status) {
        describe_signal(libc::WTERMSIG(status))
    } else {
        TerminationCause::Crash(format!("exit with status {}", libc::WEXITSTATUS(status)))
    }
}
