//! A remote engine's process: its pipes, and what happens when it ends or hangs.

use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use syncsim::runner::{abandon_execution, is_stack_requested, spawn_child_process};
use syncsim_runner::composition::get_part_runner_path;
use syncsim_runner::hang::SAMPLE_END;
use syncsim_runner::protocol::{MessageBuffer, decode_value};
use syncsim_runner::remote::{REMOTE_ARGUMENT, RemoteMessage, tag_remote_address};
use syncsim_runner::termination::TerminationCause;
use syncsim_sandbox::terminate_task_with_backtrace;

const POLL_INTERVAL: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 100_000_000,
};

pub struct RemoteProcess {
    part_index: usize,
    child: Child,
    stdin: ChildStdin,
    stdout: ChildStdout,
    messages: MessageBuffer,
    read_buffer: Box<[u8]>,
    /// Whether the remote engine was aborted, so that it reports its stack.
    is_hung: bool,
}

impl RemoteProcess {
    pub fn spawn(part_index: usize) -> io::Result<Self> {
        syncsim_stdio::pin_to_current_core();
        let mut command = Command::new(std::path::absolute(get_part_runner_path(part_index))?);
        command.arg(REMOTE_ARGUMENT);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = spawn_child_process(&mut command)?;
        let (Some(stdin), Some(stdout)) = (child.stdin.take(), child.stdout.take()) else {
            return Err(ErrorKind::BrokenPipe.into());
        };
        Ok(Self {
            part_index,
            child,
            stdin,
            stdout,
            messages: MessageBuffer::default(),
            read_buffer: vec![0; 1 << 16].into(),
            is_hung: false,
        })
    }

    /// Sends framed bytes to the remote engine, which waits for them.
    pub fn write_bytes(&mut self, bytes: &[u8]) {
        // An error means that the remote engine has ended. Its output tells why.
        let _ = self.stdin.write_all(bytes);
    }

    /// Returns the next encoded message, or `None` if the remote engine has ended without one.
    pub fn receive_message(&mut self) -> Option<Vec<u8>> {
        loop {
            if let Some(message) = self.messages.pop_message() {
                return Some(message.to_vec());
            }
            match self.read_chunk() {
                Ok(0) => return None,
                Ok(length) => self.messages.push_chunk(&self.read_buffer[..length]),
                Err(error) => {
                    abandon_execution(&format!("cannot read from a remote engine: {error}"))
                }
            }
        }
    }

    /// Decodes `bytes`. If they report the end of the remote engine, that ends the execution.
    pub fn decode_message<'a>(&self, bytes: &'a [u8]) -> RemoteMessage<'a> {
        match decode_value(bytes) {
            Ok(RemoteMessage::Terminated(cause, backtrace)) => {
                self.end_execution(cause, &backtrace)
            }
            Ok(message) => message,
            Err(error) => {
                abandon_execution(&format!("a remote engine sent no valid message: {error}"))
            }
        }
    }

    /// Returns the exit status of a remote engine whose output has ended.
    pub fn wait_for_exit(&mut self) -> i32 {
        let status = self.child.wait();
        let signal = status.as_ref().ok().and_then(ExitStatusExt::signal);
        (status.ok().and_then(|status| status.code())).unwrap_or_else(|| {
            let signal = signal.unwrap_or(0);
            abandon_execution(&format!("a remote engine was killed by signal {signal}"))
        })
    }

    /// Ends the execution as if the remote engine were linked into this runner.
    pub fn end_execution(&self, cause: TerminationCause, backtrace: &[u64]) -> ! {
        // The tag alone marks the cause as the remote engine's.
        let addresses = backtrace.iter().chain([&0]);
        let addresses = addresses.map(|&address| tag_remote_address(self.part_index, address));
        let mut addresses = Vec::from_iter(addresses);
        if self.is_hung {
            addresses.push(SAMPLE_END);
            terminate_task_with_backtrace(TerminationCause::ChildStack(Vec::new()), &addresses)
        }
        terminate_task_with_backtrace(cause, &addresses)
    }

    fn read_chunk(&mut self) -> io::Result<usize> {
        loop {
            if is_stack_requested() && !std::mem::replace(&mut self.is_hung, true) {
                kill_process(Pid::from_child(&self.child), Signal::ABORT)?;
            }
            let mut descriptors = [PollFd::new(&self.stdout, PollFlags::IN)];
            match poll(&mut descriptors, Some(&POLL_INTERVAL)) {
                // The server sends a signal with its request for the stack.
                Ok(0) | Err(Errno::INTR) => {}
                Ok(_) => return self.stdout.read(&mut self.read_buffer),
                Err(error) => return Err(error.into()),
            }
        }
    }
}

impl Drop for RemoteProcess {
    /// Reaping the remote engine adds its CPU time and peak memory to the runner's.
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
