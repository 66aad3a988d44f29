//! The fork server: answers an executor's requests and runs no engine code itself.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd};

use syncsim_runner::ContainmentLevel;
use syncsim_runner::layout::Layout;
use syncsim_runner::protocol::{
    ContainmentReport, LAYOUT_REQUEST, Request, Response, RunnerError, TaskRequest, append_message,
    decode_value, read_message,
};

use super::supervisor::Supervisor;
use super::{check_status, child_fork_server, crash, platform, self_test, shared};
use crate::{RunnerDefinition, TaskBytes};

/// Output is sent once this much has accumulated, or together with the termination.
const FLUSH_THRESHOLD_BYTES: usize = 32 << 10;

struct Server {
    definition: RunnerDefinition,
    supervisor: Supervisor,
    reuse: platform::ProcessReuse,
    socket: File,
    responses: Vec<u8>,
}

/// Serves the socket that is this process's stdin until the executor closes it.
pub fn serve_requests(definition: RunnerDefinition) -> io::Result<()> {
    let socket = take_socket()?;
    let reuse = platform::ProcessReuse::new();
    shared::map_shared_state(libc::MAP_SHARED)?;
    crash::install_crash_handlers()?;
    platform::configure_server()?;
    let mut server = Server {
        definition,
        supervisor: Supervisor::new(socket.as_raw_fd()),
        reuse,
        socket,
        responses: Vec::new(),
    };
    let mut request = Vec::new();
    loop {
        // The socket is unbuffered, so that a `Cancel` stays visible to the supervisor.
        let result = read_message(&mut server.socket, &mut request)
            .and_then(|()| server.answer_request(&request));
        match result {
            Err(error) if is_disconnection(&error) => {
                child_fork_server::end_servers();
                return Ok(());
            }
            result => result?,
        }
    }
}

fn is_disconnection(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
}

/// Moves the socket away from stdin, where an engine could read from it.
pub fn take_socket() -> io::Result<File> {
    let socket = io::stdin().as_fd().try_clone_to_owned()?;
    let null_device = File::open("/dev/null")?;
    // SAFETY: stdin is not owned by any Rust value.
    check_status(unsafe { libc::dup2(null_device.as_raw_fd(), libc::STDIN_FILENO) })?;
    Ok(socket.into())
}

/// Removes what differs between hosts from the environment and the working directory.
///
/// The process must be single-threaded.
pub fn fix_environment(level: ContainmentLevel) -> io::Result<()> {
    let is_sdk = level == ContainmentLevel::Sdk;
    let is_kept = |name: &[u8]| {
        is_sdk && (matches!(name, b"PATH" | b"HOME") || name.starts_with(b"SYNCSIM_"))
    };
    // `UTC0` is a POSIX rule, which needs no time zone database.
    let time_zone = if is_sdk { "UTC" } else { "UTC0" };
    let kept: Vec<_> = std::env::vars_os()
        .filter(|(name, _)| is_kept(name.as_encoded_bytes()))
        .chain([
            ("TZ".into(), time_zone.into()),
            ("LC_ALL".into(), "C".into()),
        ])
        .collect();
    // SAFETY: no other thread can read the environment.
    unsafe {
        platform::clear_environment();
        for (name, value) in kept {
            std::env::set_var(name, value);
        }
    }
    if is_sdk {
        return Ok(());
    }
    std::env::set_current_dir("/")
}

impl Server {
    fn answer_request(&mut self, request: &[u8]) -> io::Result<()> {
        if request == LAYOUT_REQUEST {
            let mut response = Vec::new();
            append_message(&mut response, &Layout::trace_protocol());
            return self.socket.write_all(&response);
        }
        let plan_bytes;
        let response = match decode_value(request) {
            Ok(Request::Start(level)) => self.start(level)?.map(Response::Started),
            Ok(Request::GeneratePlan(request)) => {
                plan_bytes = request.generate_plan_bytes();
                plan_bytes
                    .as_deref()
                    .map(Response::Plan)
                    .map_err(Clone::clone)
            }
            Ok(Request::RunTask(request)) => self.run_task(&request)?,
            Ok(Request::Cancel) => return Ok(()),
            Err(error) => Err(error),
        };
        append_message(
            &mut self.responses,
            &response.unwrap_or_else(Response::Error),
        );
        self.socket.write_all(&self.responses)?;
        self.responses.clear();
        Ok(())
    }

    fn start(
        &mut self,
        requested_level: Option<ContainmentLevel>,
    ) -> io::Result<Result<ContainmentReport, RunnerError>> {
        let report =
            self_test::select_level(&mut self.supervisor, self.definition, requested_level)?;
        if let Ok(ContainmentReport { level, .. }) = report {
            self.supervisor.level = level;
            if level != ContainmentLevel::Off {
                fix_environment(level)?;
            }
            (self.definition.prepare_server)()?;
            match level {
                ContainmentLevel::Full => platform::install_system_call_filter()?,
                ContainmentLevel::Sdk => platform::become_subreaper(),
                _ => {}
            }
        }
        Ok(report)
    }

    fn run_task(
        &mut self,
        request: &TaskRequest<'_>,
    ) -> io::Result<Result<Response<'static>, RunnerError>> {
        let plan = match request.input.get_plan_bytes() {
            Ok(plan) => plan,
            Err(error) => return Ok(Err(error)),
        };
        let task = TaskBytes {
            configuration: request.configuration,
            plan: plan.as_deref(),
            settings: request.settings,
        };
        // The task reports a configuration that cannot be decoded.
        if self.definition.has_child_process
            && let Ok(configuration) = decode_value(request.configuration)
        {
            (self.definition.prepare_task)(&configuration);
        }
        let run_task = self.definition.run_task;
        let mut forward_output = |chunk: &[u8]| {
            append_message(&mut self.responses, &Response::Output(chunk));
            if self.responses.len() >= FLUSH_THRESHOLD_BYTES {
                self.socket.write_all(&self.responses)?;
                self.responses.clear();
            }
            Ok(())
        };
        let supervisor = &mut self.supervisor;
        supervisor.breakpoints = request.breakpoints.to_vec();
        let result = match request.breakpoints.is_empty() && !self.definition.has_child_process {
            true => (self.reuse).run_task(supervisor, run_task, task, &mut forward_output),
            false => supervisor.run_engine_task(run_task, task, &mut forward_output),
        };
        match result {
            Ok(termination) => Ok(Ok(Response::Terminated(termination))),
            Err(error) if is_disconnection(&error) => Err(error),
            Err(error) => Ok(Err(RunnerError::Host(format!(
                "cannot run a task: {error}"
            )))),
        }
    }
}
