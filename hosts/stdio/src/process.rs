//! The child process: its pipes, and what happens when it exits, blocks or grows too large.

use std::io::{ErrorKind, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::sync::Arc;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, FdFlags, fcntl_setfd};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitOptions, kill_process, setrlimit, waitpid,
};
use syncsim::runner::{ChildForkServer, Task, is_stack_requested};

use crate::exit_signal::is_external_kill;
use crate::late_programs::LatePrograms;
use crate::mailbox::MAX_MESSAGE_BYTES;
use crate::mailbox_mapping::MailboxMapping;
use crate::memory::{MemoryLimitError, MemoryMonitor};
use crate::protocol::binary;
use crate::responders::Responders;
use crate::spawn::ProcessHandle;
use crate::usage::{Usage, find_engine_process, read_usage};

/// A line may have this length under any memory limit.
const MIN_LINE_LIMIT_BYTES: u64 = 256 << 20;
/// A line and its parsed form take up to this multiple of its length in memory.
const LINE_MEMORY_FACTOR: u64 = 4;
/// A longer line that does not begin as a JSON object is not read to its end.
const MAX_TEXT_BYTES: usize = 1 << 20;
/// How long the child may sleep without using CPU time before it has answered `configure`.
pub const BLOCKED_TIMEOUT_SECONDS: u32 = 10;
const POLLS_PER_SECOND: u32 = 10;
/// How long a hung child may take to report its stack.
const STACK_POLL_COUNT: u32 = 3 * POLLS_PER_SECOND;
const MAX_DUMP_BYTES: usize = 1 << 20;
const STACK_DESCRIPTOR_VARIABLE: &str = "SYNCSIM_STACK_DESCRIPTOR";
const STDERR_TAIL_BYTES: usize = 4096;
const LINES_PER_MEMORY_CHECK: u32 = 1024;
/// This protects the machine. The peaks are also checked whenever the child logs, or takes longer than one poll.
const READS_PER_PEAK_CHECK: u32 = 32;

#[derive(Debug, thiserror::Error)]
pub enum ProcessError {
    #[error("exited with status {0}")]
    Exited(i32),
    #[error("died of signal {0}")]
    Signaled(i32),
    #[error("wrote a line of more than {MAX_TEXT_BYTES} bytes to stdout that is no JSON object")]
    EndlessText,
    #[error(
        "wrote a response of more than {limit_bytes} bytes, the most that the memory limit admits; \
         send the effects in parts, with `is_partial`"
    )]
    LineTooLong { limit_bytes: u64 },
    #[error(
        "was blocked for {BLOCKED_TIMEOUT_SECONDS} s without answering; it must not sleep or wait \
         for real I/O, and must flush stdout after each line"
    )]
    Blocked,
    #[error("exceeded the handler timeout")]
    Hung,
    #[error(transparent)]
    MemoryLimit(#[from] MemoryLimitError),
    #[error("cannot be reached: {0}")]
    Io(#[from] std::io::Error),
}

pub struct ChildProcess {
    child: ProcessHandle,
    stdin: PipeWriter,
    stdout: PipeReader,
    /// `None` after its end of file.
    stderr: Option<PipeReader>,
    stderr_tail: Vec<u8>,
    mailboxes: Option<MailboxMapping>,
    /// The bytes of stdout from the start of the last line that was returned.
    output: Vec<u8>,
    returned_length: usize,
    read_buffer: Box<[u8; MAX_MESSAGE_BYTES]>,
    line_count: u32,
    read_count: u32,
    pub memory: MemoryMonitor,
    /// Whether the child had descendants when it answered `configure`.
    has_descendants: bool,
    responders: Responders,
    is_reaped: bool,
    is_configured: bool,
    /// From the result of `configure`.
    pub uses_binary_messages: bool,
    /// A line on it asks the child for its stack.
    stack_requests: Option<PipeWriter>,
}

impl ChildProcess {
    /// Starts a fork of `server`, or else `command`.
    pub fn spawn(
        mut command: Command,
        server: Option<Arc<ChildForkServer>>,
        task: &Task,
    ) -> std::io::Result<Self> {
        // A hung child is aborted, once for each candidate while it is shrunk.
        let no_core_file = Rlimit {
            current: Some(0),
            maximum: Some(0),
        };
        setrlimit(Resource::Core, no_core_file)?;
        let stack_pipe = task.should_locate_hang().then(std::io::pipe).transpose()?;
        if let Some((reader, _)) = &stack_pipe {
            fcntl_setfd(reader, FdFlags::empty())?;
            command.env(STACK_DESCRIPTOR_VARIABLE, reader.as_raw_fd().to_string());
        }
        let stack_reader = stack_pipe.as_ref().map(|(reader, _)| reader.as_fd());
        let (child, pipes) = ProcessHandle::start(command, server, stack_reader)?;
        // A child that does not read must not block the runner where it cannot time out.
        rustix::io::ioctl_fionbio(&pipes.stdin, true)?;
        Ok(Self {
            memory: MemoryMonitor::new(
                child.get_id(),
                !child.is_fork(),
                task.get_memory_limit_bytes(),
            ),
            stderr: Some(pipes.stderr),
            child,
            stdin: pipes.stdin,
            stdout: pipes.stdout,
            stderr_tail: Vec::new(),
            mailboxes: pipes.mailboxes,
            output: Vec::new(),
            returned_length: 0,
            read_buffer: Box::new([0; MAX_MESSAGE_BYTES]),
            line_count: 0,
            read_count: 0,
            has_descendants: false,
            responders: Responders::default(),
            is_reaped: false,
            is_configured: false,
            uses_binary_messages: false,
            stack_requests: stack_pipe.map(|(_, writer)| writer),
        })
    }

    /// From now on only the handler timeout limits how long the child may sleep.
    pub fn end_configuration(&mut self, answers_stack_requests: bool) {
        self.is_configured = true;
        // A later check finds the same peak.
        let _ = self.memory.scan_processes();
        self.has_descendants = self.memory.process_ids.len() > 1;
        self.memory.late_programs = LatePrograms::new(&self.memory.process_ids);
        self.responders = Responders::new(&self.memory.process_ids);
        self.stack_requests.take_if(|_| !answers_stack_requests);
    }

    /// Asks a hung child for its stack, and returns its answer if it gives one.
    pub fn request_stack_line(&mut self) -> Option<&[u8]> {
        self.stack_requests.as_ref()?.write_all(b"\n").ok()?;
        self.output.clear();
        let mut timeout_count = 0;
        while !self.output.ends_with(b"\n") && timeout_count < STACK_POLL_COUNT {
            match wait_for_descriptors(&mut [PollFd::new(&self.stdout, PollFlags::IN)]).ok()? {
                0 => timeout_count += 1,
                _ => self.read_stdout().ok()?,
            }
        }
        Some(&self.output)
    }

    /// Aborts a hung child, and returns what its runtime then writes to stderr.
    pub fn abort_for_dump(&mut self) -> String {
        // The engine's command may be a script that starts the engine.
        let process_id = find_engine_process(&self.memory.process_ids).and_then(Pid::from_raw);
        let (Some(process_id), Some(stderr)) = (process_id, &mut self.stderr) else {
            return String::new();
        };
        // An error means that the process has ended, which the loop notices.
        let _ = kill_process(process_id, Signal::ABORT);
        let mut dump = Vec::new();
        let mut timeout_count = 0;
        while timeout_count < STACK_POLL_COUNT && dump.len() < MAX_DUMP_BYTES {
            match wait_for_descriptors(&mut [PollFd::new(stderr, PollFlags::IN)]) {
                Ok(0) => timeout_count += 1,
                _ => match stderr.read(&mut *self.read_buffer) {
                    Ok(byte_count @ 1..) => dump.extend(&self.read_buffer[..byte_count]),
                    _ => break,
                },
            }
        }
        String::from_utf8_lossy(&dump).into_owned()
    }

    /// Writes `input` and returns the next binary message of stdout, or its next line without the newline.
    pub fn exchange_line(&mut self, input: &[u8]) -> Result<&[u8], ProcessError> {
        let response_length = self.wait_for_response(input)?;
        self.responders.retain_readers(input.len());
        Ok(&self.output[..response_length])
    }

    /// Returns whether the engine was killed from outside, once the child has exited with `status`.
    pub fn is_killed(&self, status: i32) -> bool {
        (self.responders.are_killed(self.has_descendants)).unwrap_or_else(|| {
            is_external_kill(status, &self.get_stderr_tail(), self.has_descendants)
        })
    }

    /// Writes `input` and returns the length of the response at the start of `output`.
    fn wait_for_response(&mut self, mut input: &[u8]) -> Result<usize, ProcessError> {
        self.output.drain(..self.returned_length);
        self.line_count += 1;
        if self.line_count.is_multiple_of(LINES_PER_MEMORY_CHECK) {
            self.memory.check_between_requests()?;
        }
        self.use_mailboxes(&mut input)?;
        let mut idle_detector = IdleDetector::default();
        let mut scanned_length = 0;
        let mut has_exited = false;
        loop {
            if is_stack_requested() {
                return Err(ProcessError::Hung);
            }
            self.memory.scan_if_due()?;
            self.write_input(&mut input)?;
            if self.uses_binary_messages && self.output.first() == Some(&binary::MARKER) {
                let length = binary::read_message_length(&self.output);
                self.check_response_length(length.unwrap_or(0))?;
                if let Some(length) = length.filter(|&length| length <= self.output.len()) {
                    self.returned_length = length;
                    return Ok(length);
                }
            } else {
                let unscanned = &self.output[scanned_length..];
                let newline_index = unscanned.iter().position(|&byte| byte == b'\n');
                scanned_length += newline_index.unwrap_or(unscanned.len());
                self.check_line_length(scanned_length)?;
                if newline_index.is_some() {
                    self.returned_length = scanned_length + 1;
                    return Ok(scanned_length);
                }
            }
            match self.wait_for_pipes(!input.is_empty())? {
                Readiness::Stdout => {
                    self.read_stdout()?;
                    self.read_count = self.read_count.wrapping_add(1);
                    // For a fork, each check would only find earlier what the next scan finds.
                    if self.read_count.is_multiple_of(READS_PER_PEAK_CHECK) && !self.child.is_fork()
                    {
                        self.memory.check_peaks()?;
                    }
                }
                Readiness::Stderr => {
                    self.read_stderr();
                    self.memory.check_peaks()?;
                }
                Readiness::Stdin => {}
                // A background process may keep stdout open. The last poll has shown that the engine left nothing in it.
                Readiness::Timeout if has_exited => return Err(self.wait_for_exit()?),
                Readiness::Timeout => {
                    has_exited = self.has_engine_exited();
                    self.check_usage(&mut idle_detector)?;
                }
            }
        }
    }

    /// Sends `input` or its start, and appends the response to `output` if the child gives it at once.
    fn use_mailboxes(&mut self, input: &mut &[u8]) -> Result<(), ProcessError> {
        // Without `input`, the next part of a response is due, which is in the pipe.
        let Some(mailboxes) = self.mailboxes.as_mut().filter(|_| !input.is_empty()) else {
            return Ok(());
        };
        if mailboxes.endpoint.send_message(input) {
            *input = &[];
        }
        self.write_input(input)?;
        if let Some(mailboxes) = &mut self.mailboxes
            && let Some(length) = mailboxes.endpoint.receive_message(&mut self.read_buffer)
        {
            self.output.extend(&self.read_buffer[..length]);
        }
        Ok(())
    }

    /// Kills the child and its descendants, and checks the memory that they have used.
    pub fn end_processes(&mut self) -> Result<(), MemoryLimitError> {
        if self.is_reaped {
            return Ok(());
        }
        self.memory.check_between_requests()?;
        self.memory.ignore_reaped_peaks();
        let descendant_ids = self.memory.process_ids[1..].iter();
        let descendant_ids = Vec::from_iter(descendant_ids.filter_map(|&id| Pid::from_raw(id)));
        // The runner then inherits each descendant, and with it the peaks of those that it has reaped.
        #[cfg(target_os = "linux")]
        let _ = rustix::process::set_child_subreaper(Some(rustix::process::getpid()));
        self.child.kill_and_reap();
        self.is_reaped = true;
        for id in descendant_ids {
            if kill_process(id, Signal::KILL).is_ok() {
                let _ = waitpid(Some(id), WaitOptions::empty());
            }
        }
        self.memory
            .check_reaped_peak(self.child.read_reaped_peak_bytes())
    }

    /// Returns the last lines that the child wrote to stderr.
    pub fn get_stderr_tail(&self) -> String {
        String::from_utf8_lossy(&self.stderr_tail).trim().to_owned()
    }

    /// `length` is that of the line at the start of `output`, or of its part that has arrived.
    fn check_line_length(&self, length: usize) -> Result<(), ProcessError> {
        if length <= MAX_TEXT_BYTES {
            return Ok(());
        }
        if self.output[..MAX_TEXT_BYTES].trim_ascii_start().first() != Some(&b'{') {
            return Err(ProcessError::EndlessText);
        }
        self.check_response_length(length)
    }

    fn check_response_length(&self, length: usize) -> Result<(), ProcessError> {
        let limit_bytes = MIN_LINE_LIMIT_BYTES.max(self.memory.limit_bytes / LINE_MEMORY_FACTOR);
        if length as u64 > limit_bytes {
            return Err(ProcessError::LineTooLong { limit_bytes });
        }
        Ok(())
    }

    fn write_input(&mut self, input: &mut &[u8]) -> Result<(), ProcessError> {
        if input.is_empty() {
            return Ok(());
        }
        match self.stdin.write(input) {
            Ok(byte_count) => *input = &input[byte_count..],
            // Whether the child exits before or after this write is a race. Its stdout tells why.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => *input = &[],
            Err(error)
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    fn wait_for_pipes(&self, has_input: bool) -> Result<Readiness, ProcessError> {
        let stdout = PollFd::new(&self.stdout, PollFlags::IN);
        let mut descriptors = [stdout.clone(), stdout.clone(), stdout];
        if let Some(stderr) = &self.stderr {
            descriptors[1] = PollFd::new(stderr, PollFlags::IN);
        }
        if has_input {
            descriptors[2] = PollFd::new(&self.stdin, PollFlags::OUT);
        }
        wait_for_descriptors(&mut descriptors[..2 + usize::from(has_input)])?;
        Ok(match descriptors.map(|entry| !entry.revents().is_empty()) {
            [true, _, _] => Readiness::Stdout,
            [_, true, _] => Readiness::Stderr,
            [_, _, true] => Readiness::Stdin,
            _ => Readiness::Timeout,
        })
    }

    fn read_stdout(&mut self) -> Result<(), ProcessError> {
        match self.stdout.read(&mut *self.read_buffer)? {
            0 => Err(self.wait_for_exit().unwrap_or_else(|error| error)),
            byte_count => {
                self.output.extend(&self.read_buffer[..byte_count]);
                Ok(())
            }
        }
    }

    fn read_stderr(&mut self) {
        match (self.stderr.as_mut()).map(|stderr| stderr.read(&mut *self.read_buffer)) {
            Some(Ok(byte_count @ 1..)) => {
                self.stderr_tail.extend(&self.read_buffer[..byte_count]);
                let excess = self.stderr_tail.len().saturating_sub(STDERR_TAIL_BYTES);
                self.stderr_tail.drain(..excess);
            }
            _ => self.stderr = None,
        }
    }

    /// A launcher that exits with 0 may have left the engine running.
    fn has_engine_exited(&mut self) -> bool {
        let success = self.child.poll_success();
        success.is_some_and(|is_success| !is_success || self.responders.have_exited())
    }

    /// Returns how the child ended, after it has closed stdout or exited.
    fn wait_for_exit(&mut self) -> Result<ProcessError, ProcessError> {
        self.memory.ignore_reaped_peaks();
        let mut idle_detector = IdleDetector::default();
        while self.stderr.is_some() {
            let mut descriptors: Vec<_> = (self.stderr.iter())
                .map(|stderr| PollFd::new(stderr, PollFlags::IN))
                .collect();
            match wait_for_descriptors(&mut descriptors)? {
                0 if self.child.reap_if_ended()?.is_some() => break,
                0 => self.check_usage(&mut idle_detector)?,
                _ => self.read_stderr(),
            }
        }
        loop {
            if let Some(status) = self.child.reap_if_ended()? {
                self.is_reaped = true;
                self.memory
                    .check_reaped_peak(self.child.read_reaped_peak_bytes())?;
                return Ok(match (status.code(), status.signal()) {
                    (Some(code), _) => ProcessError::Exited(code),
                    (None, signal) => ProcessError::Signaled(signal.unwrap_or(0)),
                });
            }
            wait_for_descriptors(&mut [])?;
            self.check_usage(&mut idle_detector)?;
        }
    }

    fn check_usage(&mut self, idle_detector: &mut IdleDetector) -> Result<(), ProcessError> {
        if is_stack_requested() {
            return Err(ProcessError::Hung);
        }
        self.memory.scan_if_due()?;
        let usages = self
            .memory
            .process_ids
            .iter()
            .filter_map(|&id| read_usage(id));
        let Some(usage) = usages.reduce(Usage::add_process) else {
            return Ok(());
        };
        if self.is_configured || !usage.is_sleeping || usage.cpu_ticks != idle_detector.cpu_ticks {
            idle_detector.cpu_ticks = usage.cpu_ticks;
            idle_detector.poll_count = 0;
        }
        idle_detector.poll_count += 1;
        if idle_detector.poll_count > BLOCKED_TIMEOUT_SECONDS * POLLS_PER_SECOND {
            return Err(ProcessError::Blocked);
        }
        Ok(())
    }
}

enum Readiness {
    Stdout,
    Stderr,
    Stdin,
    Timeout,
}

/// Counts polls rather than time, so that a paused or overloaded machine is not a blocked child.
#[derive(Default)]
struct IdleDetector {
    cpu_ticks: u64,
    poll_count: u32,
}

/// Waits for one poll period at most, and returns the number of ready descriptors.
fn wait_for_descriptors(descriptors: &mut [PollFd<'_>]) -> std::io::Result<usize> {
    let timeout = Timespec {
        tv_sec: 0,
        tv_nsec: (1_000_000_000 / POLLS_PER_SECOND).into(),
    };
    match poll(descriptors, Some(&timeout)) {
        // The server sends a signal with its request for the stack.
        Err(Errno::INTR) => Ok(0),
        result => Ok(result?),
    }
}
