//! Requests and responses with the child, and the result that each misbehavior gives.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use syncsim::runner::{
    abandon_execution, exit_if_inspector_stop_is_pending, report_child_memory_limit,
    report_child_stack, report_unsupported_call, take_inspector_stop,
};
use syncsim_core::engine::{EngineError, EngineResult};
use syncsim_core::id::EditId;
use syncsim_runner::INSPECTOR_FILE_NAME;
use syncsim_runner::stack::parse_stack;

use crate::coverage::CoverageSchedule;
use crate::exact_json::{ExactJsonError, parse_exact_json};
use crate::exit_signal::{is_crash_signal, is_crash_status};
use crate::memory::is_allocation_failure;
use crate::process::{ChildProcess, ProcessError};
use crate::protocol::call::CallAnswer;
use crate::protocol::{Configuration, Effect, Envelope, Failure, Frame, Request, Response, binary};
use crate::usage::list_program_paths;

/// The most characters of a malformed line that an error message quotes.
const MAX_QUOTED_CHARS: usize = 200;
/// Timer names are counted in the campaign's coverage and are never freed.
const MAX_TIMER_NAME_COUNT: usize = 256;

/// All nodes of an execution and its model share one child.
pub type SharedSession = Rc<RefCell<Session>>;

pub struct Session {
    process: ChildProcess,
    request_id: u64,
    line: Vec<u8>,
    /// Whether the child has completed its response to the latest request.
    is_between_requests: bool,
    timer_names: BTreeSet<&'static str>,
    /// The data of the `record_edit` effects of all children.
    pub edit_data: Rc<RefCell<BTreeMap<EditId, Value>>>,
    /// The child's working directory.
    directory: PathBuf,
    /// Set once the child has exited by itself.
    pub exit_status: Option<i32>,
    /// From the result of `configure`.
    pub reads_storage_by_calls: bool,
    /// Whether the child answers `report_state`.
    pub reports_state: bool,
    /// From the build's metadata.
    pub has_inspector: bool,
    /// From the contract.
    pub transport_timeout: Duration,
    /// `None` unless coverage is measured, and after the child has failed.
    pub coverage: Option<CoverageSchedule>,
    /// Whether the child runs Node's profiler.
    pub is_profiled: bool,
}

impl Session {
    pub fn new(process: ChildProcess, directory: PathBuf) -> Self {
        Self {
            process,
            request_id: 0,
            line: Vec::new(),
            is_between_requests: true,
            timer_names: BTreeSet::new(),
            edit_data: Rc::default(),
            directory,
            exit_status: None,
            reads_storage_by_calls: false,
            reports_state: false,
            has_inspector: false,
            transport_timeout: Duration::MAX,
            coverage: None,
            is_profiled: false,
        }
    }

    pub fn end_configuration(&mut self, configuration: &Configuration) {
        self.process
            .end_configuration(configuration.answers_stack_requests);
        self.process.uses_binary_messages = configuration.uses_binary_messages;
    }

    pub fn send_request(
        &mut self,
        request: &Request<'_>,
        frame: Option<Frame<'_>>,
    ) -> EngineResult<Response> {
        if self.coverage.as_ref().is_some_and(CoverageSchedule::is_due) {
            self.report_coverage();
        }
        if let Some(schedule) = &mut self.coverage {
            schedule.record_request();
        }
        self.request_id += 1;
        let id = self.request_id;
        if frame.is_some() {
            if !self.has_inspector {
                exit_if_inspector_stop_is_pending();
            } else if take_inspector_stop() {
                self.stop_in_inspector()?;
            }
        }
        let envelope = Envelope { id, request, frame };
        let Some(frame) = frame.filter(|_| self.process.uses_binary_messages) else {
            return self.send_message(&envelope);
        };
        binary::encode_request(&mut self.line, &envelope, &frame)?;
        self.exchange_line()
    }

    /// Sends `answer` and returns the next response to the current request.
    pub fn send_answer(&mut self, answer: &CallAnswer) -> EngineResult<Response> {
        if !self.process.uses_binary_messages {
            return self.send_message(answer);
        }
        binary::encode_answer(&mut self.line, answer)?;
        self.exchange_line()
    }

    /// Reports the lines that have run since the previous call.
    pub fn report_coverage(&mut self) {
        let Some(schedule) = self.coverage.take().filter(|_| self.is_between_requests) else {
            return;
        };
        if let Ok(line_indexes) = self.send_unnumbered_query::<Vec<u32>>(&Request::TakeCoverage) {
            schedule.report_lines(&line_indexes);
            self.coverage = Some(schedule);
        }
    }

    /// Reports the samples of Node's profiler. A child that has failed has none.
    pub fn report_profile(&mut self) {
        if self.is_profiled
            && self.is_between_requests
            && let Ok(profile) = self.send_unnumbered_query(&Request::TakeProfile)
        {
            syncsim::runner::report_script_profile(profile);
        }
    }

    /// Returns when a debugger has attached to the child's inspector and has resumed it.
    #[cold]
    fn stop_in_inspector(&mut self) -> EngineResult<()> {
        let url: String = self.send_unnumbered_query(&Request::OpenInspector)?;
        std::fs::write(INSPECTOR_FILE_NAME, &url)?;
        eprintln!(
            "syncsim: waiting for a debugger on {url}\n\
             syncsim: attach Chrome DevTools (chrome://inspect) or VS Code, set breakpoints, and resume"
        );
        self.send_unnumbered_query(&Request::WaitForDebugger)
    }

    /// Sends `request` with the current ID, because the child's optimizations follow the IDs.
    fn send_unnumbered_query<T: DeserializeOwned>(
        &mut self,
        request: &Request<'_>,
    ) -> EngineResult<T> {
        let envelope = Envelope {
            id: self.request_id,
            request,
            frame: None,
        };
        self.send_message(&envelope).and_then(parse_result)
    }

    /// Sends a request that is addressed to no node, and returns its result.
    pub fn send_query<T: DeserializeOwned>(&mut self, request: &Request<'_>) -> EngineResult<T> {
        let response = self.send_request(request, None)?;
        if !response.effects.is_empty()
            || response.fault_point.is_some()
            || response.call.is_some()
            || response.is_partial
        {
            return Err(create_protocol_error(
                "a response to `configure` or `check` has effects, but there is no node",
            ));
        }
        parse_result(response)
    }

    /// Sends `message` and returns the next response to the current request.
    pub fn send_message(&mut self, message: &impl Serialize) -> EngineResult<Response> {
        self.line.clear();
        serde_json::to_writer(&mut self.line, message)?;
        self.line.push(b'\n');
        self.exchange_line()
    }

    /// Returns the response that follows `part`, which has `is_partial`.
    pub fn receive_next_part(&mut self, part: &Response) -> EngineResult<Response> {
        if part.result.is_some()
            || part.error.is_some()
            || part.fault_point.is_some()
            || part.call.is_some()
        {
            return Err(create_protocol_error(
                "a response with `is_partial` may have only `id` and `effects`",
            ));
        }
        self.line.clear();
        self.exchange_line()
    }

    fn exchange_line(&mut self) -> EngineResult<Response> {
        self.is_between_requests = false;
        let uses_binary_messages = self.process.uses_binary_messages;
        let line = match self.process.exchange_line(&self.line) {
            Ok(line) => line,
            Err(error) => return Err(self.convert_process_error(error)),
        };
        let decoded = match line {
            [binary::MARKER, ..] if uses_binary_messages => binary::decode_response(line),
            _ => parse_response(line).map_err(Into::into),
        };
        let problem = match decoded {
            Ok(response) if response.id == self.request_id => {
                // A child that waits for an answer, or has more to send, would misread a request.
                self.is_between_requests = response.call.is_none()
                    && response.fault_point.is_none()
                    && !response.is_partial;
                return Ok(response);
            }
            Ok(response) => format!("expected id {}, but got {}", self.request_id, response.id),
            Err(error) => error.to_string(),
        };
        Err(create_protocol_error(format!(
            "the line {} on stdout is not the response to the request ({problem}); write logs to \
             stderr or as `log` effects",
            quote_text(&String::from_utf8_lossy(line)),
        )))
    }

    /// Returns the programs that the child consisted of when it answered `configure`.
    pub fn list_programs(&self) -> impl Iterator<Item = String> {
        let process_ids = self.process.memory.process_ids.iter();
        process_ids.flat_map(|&id| list_program_paths(id))
    }

    /// Ends the child. If it has exceeded the memory limit at any time, the execution has no result.
    pub fn end_processes(&mut self) {
        if let Err(error) = self.process.end_processes() {
            report_child_memory_limit(&format!("the child process {error}"));
        }
    }

    pub fn intern_timer_name(&mut self, name: String) -> &'static str {
        if let Some(interned) = self.timer_names.get(name.as_str()) {
            return interned;
        }
        if self.timer_names.len() == MAX_TIMER_NAME_COUNT {
            return "other";
        }
        let interned = name.leak();
        self.timer_names.insert(interned);
        interned
    }

    fn report_hang(&mut self) -> ! {
        let answer = self.process.request_stack_line();
        let failure = answer.and_then(|line| serde_json::from_slice::<Response>(line).ok()?.error);
        let dump = match failure {
            Some(failure) => failure.details.join("\n"),
            None => self.process.abort_for_dump(),
        };
        report_child_stack(&parse_stack(&dump, &self.directory))
    }

    /// What depends on the host, such as an external kill, is a failed attempt and never a result.
    fn convert_process_error(&mut self, error: ProcessError) -> EngineError {
        match error {
            ProcessError::Exited(status) => self.exit_status = Some(status),
            ProcessError::Hung => self.report_hang(),
            _ => {}
        }
        let kind = format!("the child process {error}");
        let stderr_tail = self.process.get_stderr_tail();
        let message = match stderr_tail.as_str() {
            "" => kind.clone(),
            _ => format!("{kind}; its stderr ends with:\n{stderr_tail}"),
        };
        match error {
            ProcessError::MemoryLimit(_) | ProcessError::LineTooLong { .. } => {
                report_child_memory_limit(&message)
            }
            ProcessError::Signaled(signal) if !is_crash_signal(signal) => {
                abandon_execution(&message)
            }
            ProcessError::Exited(status) if self.process.is_killed(status) => {
                abandon_execution(&message)
            }
            ProcessError::Exited(_) | ProcessError::Signaled(_)
                if is_allocation_failure(&stderr_tail) =>
            {
                report_child_memory_limit(&message)
            }
            ProcessError::Exited(status)
                if is_crash_status(status) && stderr_tail.contains("out of memory") =>
            {
                report_child_memory_limit(&message)
            }
            // The heap limit of a runtime depends on the machine.
            ProcessError::Signaled(_) if stderr_tail.contains("out of memory") => {
                report_child_memory_limit(&message)
            }
            ProcessError::Blocked | ProcessError::Hung | ProcessError::Io(_) => {
                abandon_execution(&message)
            }
            ProcessError::Exited(_) | ProcessError::Signaled(_) | ProcessError::EndlessText => {
                EngineError::with_kind(kind, message)
            }
        }
    }
}

pub fn create_protocol_error(problem: impl AsRef<str>) -> EngineError {
    let message = format!(
        "the child process violated the stdio protocol: {}",
        problem.as_ref()
    );
    EngineError::with_kind("protocol violation", message)
}

/// Returns the `result` of a final response, or its `error`.
pub fn parse_result<T: DeserializeOwned>(response: Response) -> EngineResult<T> {
    if let Some(failure) = response.error {
        return Err(convert_failure(failure));
    }
    parse_json(response.result.as_ref().map_or("null", |raw| raw.get()))
}

/// Only the data of an edit needs the slower parser, because a result stays text.
fn parse_response(line: &[u8]) -> Result<Response, ExactJsonError> {
    let has_edit_data = |effect: &Effect| matches!(effect, Effect::RecordEdit { .. });
    match serde_json::from_slice::<Response>(line) {
        Ok(response) if !response.effects.iter().any(has_edit_data) => Ok(response),
        Ok(_) => parse_exact_json(line),
        Err(error) => match parse_exact_json::<Response>(line)? {
            response if response.effects.iter().any(has_edit_data) => Ok(response),
            _ => Err(error.into()),
        },
    }
}

/// Parses a result or a part of one.
pub fn parse_json<T: DeserializeOwned>(text: &str) -> EngineResult<T> {
    serde_json::from_str(text).map_err(|error| create_result_error(error, text))
}

/// Parses a state that may be any JSON value.
pub fn parse_state<T: DeserializeOwned>(text: &str) -> EngineResult<T> {
    parse_exact_json(text.as_bytes()).map_err(|error| match error {
        ExactJsonError::TooDeep => {
            report_unsupported_call(&format!("{error}; report a flatter state"))
        }
        ExactJsonError::Malformed(error) => create_result_error(error, text),
    })
}

fn create_result_error(error: serde_json::Error, text: &str) -> EngineError {
    create_protocol_error(format!("invalid result ({error}): {}", quote_text(text)))
}

fn convert_failure(failure: Failure) -> EngineError {
    let summary = format!("{}: {}", failure.kind, failure.message);
    if is_allocation_failure(&summary) {
        report_child_memory_limit(&format!("the child process reports {summary}"));
    }
    let mut message = failure.message;
    for line in failure.details {
        message = message + "\n" + &line;
    }
    if failure.is_unsupported {
        report_unsupported_call(&message);
    }
    EngineError::with_kind(failure.kind, message)
}

fn quote_text(text: &str) -> String {
    match text.char_indices().nth(MAX_QUOTED_CHARS) {
        Some((index, _)) => format!("`{}...`", &text[..index]),
        None => format!("`{text}`"),
    }
}
