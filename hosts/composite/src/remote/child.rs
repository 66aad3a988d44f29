//! A remote engine that is a child process: its pipes, and what happens when it ends or hangs.

use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use syncsim::runner::{abandon_execution, is_stack_requested, spawn_child_process};
use syncsim_runner::composition::get_part_runner_path;
use syncsim_runner::protocol::split_message;
use syncsim_runner::remote::REMOTE_ARGUMENT;

const POLL_INTERVAL: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 100_000_000,
};

pub struct ChildRunner {
    child: Child,
    stdin: ChildStdin,
    stdout: ChildStdout,
    output: Vec<u8>,
    /// The length of the prefix of `output` that the latest exchange has returned.
    returned_bytes: usize,
    read_buffer: Box<[u8]>,
    /// Whether the remote engine was aborted, so that it reports its stack.
    pub is_hung: bool,
}

impl ChildRunner {
    pub fn spawn(part_index: usize) -> io::Result<Self> {
        syncsim_stdio::pin_to_current_core();
        let mut command = Command::new(std::path::absolute(get_part_runner_path(part_index))?);
        // The path differs between commands, and the engine can read `argv[0]`.
        command.arg0("syncsim-runner").arg(REMOTE_ARGUMENT);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = spawn_child_process(&mut command)?;
        let (Some(stdin), Some(stdout)) = (child.stdin.take(), child.stdout.take()) else {
            return Err(ErrorKind::BrokenPipe.into());
        };
        Ok(Self {
            child,
            stdin,
            stdout,
            output: Vec::new(),
            returned_bytes: 0,
            read_buffer: vec![0; 1 << 16].into(),
            is_hung: false,
        })
    }

    /// Sends `input`, and returns one or more framed messages. The error is the exit status of a remote
    /// engine that has ended without one.
    pub fn exchange_bytes(&mut self, input: &[u8]) -> Result<&[u8], i32> {
        // An error means that the remote engine has ended. Its output tells why.
        let _ = self.stdin.write_all(input);
        self.output
            .drain(..std::mem::take(&mut self.returned_bytes));
        while self.returned_bytes == 0 {
            match self.read_chunk() {
                Ok(0) => return Err(self.wait_for_exit()),
                Ok(length) => self.output.extend(&self.read_buffer[..length]),
                Err(error) => {
                    abandon_execution(&format!("cannot read from a remote engine: {error}"))
                }
            }
            while let Some((_, rest)) = split_message(&self.output[self.returned_bytes..]) {
                self.returned_bytes = self.output.len() - rest.len();
            }
        }
        Ok(&self.output[..self.returned_bytes])
    }

    /// Returns the exit status of a remote engine whose output has ended.
    fn wait_for_exit(&mut self) -> i32 {
        let status = self.child.wait();
        let signal = status.as_ref().ok().and_then(ExitStatusExt::signal);
        (status.ok().and_then(|status| status.code())).unwrap_or_else(|| {
            let signal = signal.unwrap_or(0);
            abandon_execution(&format!("a remote engine was killed by signal {signal}"))
        })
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

impl Drop for ChildRunner {
    /// Reaping the remote engine adds its CPU time and peak memory to the runner's.
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
