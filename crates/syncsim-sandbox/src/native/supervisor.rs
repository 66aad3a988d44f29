//! Runs a task in a fork of the server.

use std::fs::File;
use std::io::{self, PipeReader, PipeWriter};
use std::mem;
use std::os::fd::{OwnedFd, RawFd};
use std::sync::atomic::Ordering::Relaxed;

use syncsim_runner::ContainmentLevel;
use syncsim_runner::protocol::TaskSettings;
use syncsim_runner::remote::{split_remote_address, tag_remote_address};
use syncsim_runner::termination::{Termination, TerminationCause};

use super::breakpoints::insert_breakpoints;
use super::crash::describe_signal;
use super::running_task::{OutputSink, ResourceUsage, RunningTask, reap_process};
use super::shared::{get_shared_state, set_output_pipe};
use super::{platform, task};
use crate::TaskBytes;

/// Runs tasks in forks of this process, which must be single-threaded.
pub struct Supervisor {
    pub level: ContainmentLevel,
    /// The executor's socket.
    pub socket: RawFd,
    process_id: libc::pid_t,
    /// The server's CPU time that earlier tasks were charged for.
    charged_cpu_micros: u64,
    pub chunk: Vec<u8>,
    /// The addresses whose execution the next forked task reports.
    pub breakpoints: Vec<u64>,
}

/// One end of a fork. The pipe leads from the child to the server.
pub enum Fork {
    Server(libc::pid_t, PipeReader),
    Child(PipeWriter),
}

impl Supervisor {
    pub fn new(socket: RawFd) -> Self {
        Self {
            level: ContainmentLevel::Reduced,
            socket,
            process_id: platform::get_process_id(),
            charged_cpu_micros: 0,
            chunk: vec![0; 64 << 10],
            breakpoints: Vec::new(),
        }
    }

    /// Runs a plan, or describes the engine, in a new process.
    pub fn run_engine_task(
        &mut self,
        run_task: fn(TaskBytes<'_>),
        task: TaskBytes<'_>,
        forward_output: OutputSink<'_>,
    ) -> io::Result<Termination> {
        let body = task::create_body(run_task, task);
        self.run_task(&task.settings, &body, forward_output)
    }

    /// Runs `body` in a new process.
    pub fn run_task(
        &mut self,
        settings: &TaskSettings,
        body: &dyn Fn(),
        forward_output: OutputSink<'_>,
    ) -> io::Result<Termination> {
        let shared = get_shared_state();
        shared.reset();
        // The server stays on the core where the task starts and usually ends.
        let core_pin = platform::CorePin::acquire(self.process_id);
        let (process_id, pipe) = match self.fork_child(settings)? {
            Fork::Server(process_id, pipe) => (process_id, pipe),
            Fork::Child(pipe) => {
                drop(core_pin);
                set_output_pipe(File::from(OwnedFd::from(pipe)));
                // A host that forbids writable code runs the task without them.
                let _ = insert_breakpoints(&self.breakpoints);
                task::enter_task(self.level, settings, body)
            }
        };
        let mut task = RunningTask::new(process_id, pipe, 0);
        let interruption = task.wait_until_ended(
            self.socket,
            self.level,
            settings,
            &mut self.chunk,
            forward_output,
            |task| task.pipe.is_none() && get_shared_state().get_cause().is_some(),
        );
        let (status, usage) = reap_process(process_id, self.level)?;
        let interruption = interruption?;
        task.forward_remaining_output(&mut self.chunk, forward_output)?;
        let cause = interruption
            .or_else(|| shared.get_cause())
            .unwrap_or_else(|| describe_wait_status(status));
        if settings.samples_stacks && !matches!(cause, TerminationCause::HandlerTimeout(_)) {
            // The last sample of a profile may precede the backtrace of a crash.
            shared.remove_sampled_backtraces();
        }
        Ok(self.create_termination(cause, usage))
    }

    /// Describes the task that has just ended, and charges it for the server's CPU time.
    pub fn create_termination(
        &mut self,
        cause: TerminationCause,
        usage: ResourceUsage,
    ) -> Termination {
        let server_micros = platform::read_cpu_micros(self.process_id).unwrap_or(0);
        let charged_micros = mem::replace(&mut self.charged_cpu_micros, server_micros);
        let mut backtrace = get_shared_state().get_backtrace();
        let part_index = get_shared_state()
            .running_part_number
            .load(Relaxed)
            .checked_sub(1);
        if backtrace.is_empty() {
            // An embedded runner that exits ends the task without a message.
            backtrace.extend(part_index.map(|part_index| tag_remote_address(part_index, 0)));
        }
        let is_in_remote_engine =
            (backtrace.first()).is_some_and(|&address| split_remote_address(address).is_some());
        // At the level `sdk`, this process runs none of the engine's code.
        let is_in_harness = self.level == ContainmentLevel::Sdk && !is_in_remote_engine
            || get_shared_state().progress.is_in_model();
        Termination {
            cause: cause.attribute_crash(is_in_harness),
            backtrace,
            progress: get_shared_state().progress.take_snapshot(),
            cpu_micros: usage.cpu_micros + server_micros.saturating_sub(charged_micros),
            peak_memory_bytes: usage.peak_memory_bytes,
        }
    }

    /// The child must never return to the server's loop.
    pub fn fork_child(&self, settings: &TaskSettings) -> io::Result<Fork> {
        let (reader, writer) = io::pipe()?;
        // SAFETY: the fork server is single-threaded.
        let process_id = unsafe { platform::fork_process(self.level) }?;
        if process_id != 0 {
            return Ok(Fork::Server(process_id, reader));
        }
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
                // `raise` would return, because the filter answers its `tgkill` with `ENOSYS`. An
                // exit status would count as a crash of the engine.
                libc::kill(platform::get_process_id(), libc::SIGKILL);
            }
        }
        Ok(Fork::Child(writer))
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
