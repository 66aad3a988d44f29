//! The executor's end of a native runner.

use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ChildStderr, Command, ExitStatus, Stdio};
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use syncsim_runner::ContainmentLevel;
use syncsim_runner::layout::Codec;
use syncsim_runner::protocol::{
    ContainmentReport, LENGTH_PREFIX_BYTES, PlanRequest, Request, Response, RunnerError,
    TaskRequest, read_message,
};
use syncsim_runner::session::{TaskRunner, TaskStream};
use syncsim_runner::termination::Termination;

use super::polling::has_exited;
use super::process_tree::kill_session_members;
use super::{SERVE_ARGUMENT, SERVE_UNCONTAINED_ARGUMENT};

const START_TIMEOUT: Duration = Duration::from_secs(60);
/// How the dynamic loader exits for a library that is too old or missing. The server never does.
const LOADER_EXIT_CODES: [i32; 2] = [1, 127];
/// A killed runner that has not ended by then, as on a hung disk, is left to a thread.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a runner may take to reap its fork servers before it is killed.
const REAPING_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_LINE_BYTES: u64 = 16 << 10;
const MAX_SPAWN_ATTEMPT_COUNT: u32 = 500;

/// A running fork server. It exits, with its task, as soon as this value or its process is gone.
pub struct RunnerProcess {
    process_id: u32,
    /// The process and the thread that forwards its stderr, until it is stopped.
    child: Option<(Child, JoinHandle<()>)>,
    socket: BufReader<UnixStream>,
    codec: Codec,
    buffer: Vec<u8>,
    conversion_buffer: Vec<u8>,
}

/// Ends a [`RunnerProcess`] from another thread.
pub struct AbortHandle(UnixStream);

impl AbortHandle {
    pub fn abort(&self) {
        // The only error is that the runner has already gone.
        let _ = self.0.shutdown(Shutdown::Both);
    }
}

impl RunnerProcess {
    /// Starts `executable` in `directory`, at `level` or at the best one that the host has.
    /// It must be a runner of this release.
    pub fn start(
        executable: &Path,
        directory: &Path,
        level: Option<ContainmentLevel>,
    ) -> Result<(Self, ContainmentReport), RunnerError> {
        let executable = std::path::absolute(executable).unwrap_or_else(|_| executable.into());
        let mut command = Command::new(executable);
        command.current_dir(directory).process_group(0);
        Self::start_command(command, crate::PROTOCOL_VERSION, level)
    }

    /// Starts a runner whose marker states `protocol_version`. `command` must create a process
    /// group, so that Ctrl-C reaches the executor alone, which then ends the runner.
    pub fn start_command(
        mut command: Command,
        protocol_version: u32,
        level: Option<ContainmentLevel>,
    ) -> Result<(Self, ContainmentReport), RunnerError> {
        let mut process = Self::spawn(&mut command, level).map_err(|error| {
            let executable = Path::new(command.get_program());
            let message = format!("cannot start the runner {}: {error}", executable.display());
            match error.kind() {
                ErrorKind::NotFound | ErrorKind::PermissionDenied => {
                    RunnerError::IncompatibleHost(message)
                }
                _ => RunnerError::Host(message),
            }
        })?;
        // It holds the runner's end of the socket, which would hide the runner's exit.
        drop(command);
        process.set_read_timeout(Some(START_TIMEOUT))?;
        process.codec = Codec::negotiate_layout(protocol_version, || process.request_layout())?;
        process.send_request(&Request::Start(level))?;
        let Response::Started(report) = process.receive_response()? else {
            return Err(report_unexpected_response());
        };
        process.set_read_timeout(None)?;
        Ok((process, report))
    }

    pub fn get_process_id(&self) -> u32 {
        self.process_id
    }

    pub fn create_abort_handle(&self) -> Result<AbortHandle, RunnerError> {
        let socket = self.socket.get_ref().try_clone();
        socket.map(AbortHandle).map_err(report_socket_error)
    }

    /// Lets the runner reap its children and exit. If it were killed, the CPU time of its fork servers and of all
    /// their forks would be missing from this process's resource usage, which `time` reports.
    pub fn wait_for_orderly_exit(&mut self) {
        // The only error is that the runner has already gone.
        let _ = self.socket.get_ref().shutdown(Shutdown::Both);
        let deadline = Instant::now() + REAPING_TIMEOUT;
        while self.child.is_some()
            && matches!(has_exited(self.process_id as libc::pid_t), Ok(false))
            && Instant::now() < deadline
        {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn spawn(command: &mut Command, level: Option<ContainmentLevel>) -> io::Result<Self> {
        let (socket, runner_socket) = UnixStream::pair()?;
        command
            .arg0("syncsim-runner")
            .arg(match level {
                Some(ContainmentLevel::Off) => SERVE_UNCONTAINED_ARGUMENT,
                _ => SERVE_ARGUMENT,
            })
            .stdin(OwnedFd::from(runner_socket))
            .stdout(Stdio::null())
            .stderr(Stdio::piped());
        // A fork by another thread may briefly hold the descriptor that wrote the executable.
        let mut attempt_count = 1;
        let mut child = loop {
            match command.spawn() {
                Err(error)
                    if error.kind() == ErrorKind::ExecutableFileBusy
                        && attempt_count < MAX_SPAWN_ATTEMPT_COUNT =>
                {
                    attempt_count += 1;
                    std::thread::sleep(Duration::from_millis(2));
                }
                result => break result?,
            }
        };
        let stderr = child.stderr.take().expect("stderr is piped");
        let stderr_thread = std::thread::Builder::new().spawn(|| forward_stderr(stderr))?;
        Ok(Self {
            process_id: child.id(),
            child: Some((child, stderr_thread)),
            socket: BufReader::with_capacity(128 << 10, socket),
            codec: Codec::default(),
            buffer: Vec::new(),
            conversion_buffer: Vec::new(),
        })
    }

    fn set_read_timeout(&self, timeout: Option<Duration>) -> Result<(), RunnerError> {
        let result = self.socket.get_ref().set_read_timeout(timeout);
        result.map_err(report_socket_error)
    }

    fn request_layout(&mut self) -> Result<Vec<u8>, RunnerError> {
        let mut layout = Vec::new();
        // `LAYOUT_REQUEST` is empty, so its length prefix is all there is to send.
        (self.socket.get_mut().write_all(&[0; LENGTH_PREFIX_BYTES]))
            .and_then(|()| read_message(&mut self.socket, &mut layout))
            .map_err(|error| self.report_lost_runner(&error))?;
        Ok(layout)
    }

    fn send_request(&mut self, request: &Request<'_>) -> Result<(), RunnerError> {
        self.buffer.clear();
        self.codec.append_message(&mut self.buffer, request)?;
        let result = self.socket.get_mut().write_all(&self.buffer);
        result.map_err(|error| self.report_lost_runner(&error))
    }

    fn receive_response(&mut self) -> Result<Response<'_>, RunnerError> {
        if let Err(error) = read_message(&mut self.socket, &mut self.buffer) {
            return Err(self.report_lost_runner(&error));
        }
        let response = (self.codec).decode_message(&self.buffer, &mut self.conversion_buffer)?;
        match response.value {
            Response::Error(error) => Err(error),
            response => Ok(response),
        }
    }

    fn report_lost_runner(&mut self, error: &io::Error) -> RunnerError {
        match self.stop() {
            Some(status)
                if status
                    .code()
                    .is_some_and(|code| LOADER_EXIT_CODES.contains(&code)) =>
            {
                RunnerError::IncompatibleHost(format!(
                    "this host cannot load the runner ({status}); it needs the shared libraries \
                     that it was built with, or newer ones"
                ))
            }
            Some(status) => {
                RunnerError::Host(format!("the runner stopped answering: {error} ({status})"))
            }
            None => RunnerError::Host(format!("the runner stopped answering: {error}")),
        }
    }

    /// Returns `None` if the runner was stopped before, or does not end within `EXIT_TIMEOUT`.
    fn stop(&mut self) -> Option<ExitStatus> {
        let (mut child, stderr_thread) = self.child.take()?;
        child.kill().ok()?;
        // The running task has asked the kernel for a `SIGKILL` when the server dies, but the
        // descendants of its child have not.
        kill_session_members(child.id() as libc::pid_t, &[]);
        let (sender, receiver) = mpsc::channel();
        let wait_for_exit = move || {
            let status = child.wait();
            let _ = stderr_thread.join();
            let _ = sender.send(status);
        };
        std::thread::Builder::new().spawn(wait_for_exit).ok()?;
        receiver.recv_timeout(EXIT_TIMEOUT).ok()?.ok()
    }
}

impl TaskRunner for RunnerProcess {
    fn get_codec(&self) -> &Codec {
        &self.codec
    }

    fn generate_plan(&mut self, request: PlanRequest<'_>) -> Result<Vec<u8>, RunnerError> {
        self.send_request(&Request::GeneratePlan(request))?;
        match self.receive_response()? {
            Response::Plan(bytes) => Ok(bytes.to_vec()),
            _ => Err(report_unexpected_response()),
        }
    }

    fn run_task(
        &mut self,
        request: TaskRequest<'_>,
        stream: &mut TaskStream<'_>,
    ) -> Result<Termination, RunnerError> {
        self.send_request(&Request::RunTask(request))?;
        let mut is_canceled = false;
        loop {
            match self.receive_response()? {
                Response::Output(_) if is_canceled => {}
                Response::Output(chunk) => {
                    is_canceled = stream.push_chunk(chunk).is_break();
                    if is_canceled {
                        self.send_request(&Request::Cancel)?;
                    }
                }
                Response::Terminated(termination) => return Ok(termination),
                _ => return Err(report_unexpected_response()),
            }
        }
    }
}

impl Drop for RunnerProcess {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Copies lines to this process's stderr, escaped so that an engine cannot control the terminal.
fn forward_stderr(stderr: ChildStderr) {
    let mut reader = BufReader::new(stderr);
    let mut line = Vec::new();
    while let Ok(1..) = (&mut reader)
        .take(MAX_LINE_BYTES)
        .read_until(b'\n', &mut line)
    {
        let mut text = String::from("engine: ");
        for character in String::from_utf8_lossy(line.trim_ascii_end()).chars() {
            match character {
                '\t' | '"' | '\'' | '\\' => text.push(character),
                _ => text.extend(character.escape_debug()),
            }
        }
        // The runner must not block on its pipe if this process's stderr is closed.
        let _ = writeln!(io::stderr(), "{text}");
        line.clear();
    }
}

fn report_socket_error(error: io::Error) -> RunnerError {
    RunnerError::Host(format!("cannot use the runner's socket: {error}"))
}

fn report_unexpected_response() -> RunnerError {
    RunnerError::Host("the runner's response does not match the request".into())
}
