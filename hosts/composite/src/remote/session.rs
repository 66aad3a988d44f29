//! Requests to a remote engine, and the answers to its calls.

use syncsim::runner::{RunnerError, abandon_execution, report_unsupported_call};
use syncsim_core::boundary::{Call, CallServer};
use syncsim_core::engine::{Context, EngineResult};
use syncsim_core::id::TraceHash;
use syncsim_core::trace::HandlerFrame;
use syncsim_runner::hang::SAMPLE_END;
use syncsim_runner::protocol::{append_message, decode_value, split_message};
use syncsim_runner::remote::{
    RemoteDescription, RemoteHandler, RemoteMessage, RemoteRequest, RemoteSetup, tag_remote_address,
};
use syncsim_runner::termination::TerminationCause;
use syncsim_sandbox::{get_progress, terminate_task_with_backtrace};

use super::transport::Transport;

pub struct RemoteSession {
    part_index: usize,
    transport: Transport,
    server: CallServer,
    /// By the remote engine's index of each call. An error is the name of one that this release lacks.
    calls: Vec<Result<Call, String>>,
    instance_count: u32,
    /// The framed message that the remote engine gets next, if any.
    input: Vec<u8>,
}

/// Removes the first message from `output`.
#[inline]
fn pop_message<'a>(output: &mut &'a [u8]) -> Option<RemoteMessage<'a>> {
    let message;
    (message, *output) = split_message(output)?;
    Some(decode_value(message).unwrap_or_else(|error| {
        abandon_execution(&format!("a remote engine sent no valid message: {error}"))
    }))
}

#[cold]
fn report_unknown_call(name: &str) -> ! {
    report_unsupported_call(&format!("a part called `{name}`, which this release lacks"))
}

impl RemoteSession {
    pub fn start(
        part_index: usize,
        setup: &RemoteSetup,
    ) -> Result<(Self, RemoteDescription), RunnerError> {
        let transport = Transport::open(part_index).map_err(|error| {
            RunnerError::IncompatibleHost(format!("cannot start the runner of a part: {error}"))
        })?;
        let mut session = Self {
            part_index,
            transport,
            server: CallServer::default(),
            calls: Vec::new(),
            instance_count: 0,
            input: Vec::new(),
        };
        append_message(&mut session.input, setup);
        let mut output = session.transport.exchange_bytes(&session.input).map_err(|status| {
            RunnerError::InvalidInput(format!(
                "the runner of a Rust part exited with status {status} and did not answer; the SDK of \
                 release 0.1 runs only alone, so give its project the vendor/syncsim of `syncsim \
                 init`, and rebuild it"
            ))
        })?;
        let description = match pop_message(&mut output) {
            Some(RemoteMessage::Configured(description)) => description?,
            Some(RemoteMessage::Terminated(cause, backtrace)) => {
                session.end_execution(cause, &backtrace)
            }
            _ => abandon_execution("a remote engine did not describe its engine"),
        };
        let description: RemoteDescription =
            serde_json::from_str(&description).map_err(|error| {
                RunnerError::InvalidInput(format!("a part is from a newer syncsim: {error}"))
            })?;
        let find_call = |name: &String| Call::from_name(name).ok_or_else(|| name.clone());
        session.calls = description.call_names.iter().map(find_call).collect();
        Ok((session, description))
    }

    pub fn allocate_instance(&mut self) -> u32 {
        self.instance_count += 1;
        self.instance_count
    }

    pub fn stop_instance(&mut self, instance: u32) {
        self.server.remove_instance(instance);
        // A destructor returns no error.
        let _ = self.run_handler(None, instance, RemoteHandler::Stop, |_| Ok(()));
    }

    /// Passes the result to `parse_result`: JSON for a read, and otherwise nothing. Only `Stop` and `CheckInvariant` have no context.
    pub fn run_handler<T>(
        &mut self,
        mut context: Option<&mut Context<'_>>,
        instance: u32,
        handler: RemoteHandler<'_>,
        parse_result: fn(&[u8]) -> EngineResult<T>,
    ) -> EngineResult<T> {
        let request = RemoteRequest {
            instance,
            frame: get_progress().get_frame().map(|frame| HandlerFrame {
                // It is a third of a request, and only the simulator reports it.
                trace_hash: TraceHash(0),
                ..frame
            }),
            handler,
        };
        self.input.clear();
        append_message(&mut self.input, &request);
        loop {
            let mut output = match self.transport.exchange_bytes(&self.input) {
                Ok(output) => output,
                Err(status) => self.end_execution(
                    TerminationCause::Crash(format!("exit with status {status}")),
                    &[],
                ),
            };
            self.input.clear();
            while let Some(message) = pop_message(&mut output) {
                let (call, arguments, context) = match (message, context.as_deref_mut()) {
                    (RemoteMessage::Returned(result), _) => return parse_result(result?.0),
                    (RemoteMessage::IndexedCall { index, arguments }, Some(context)) => match self
                        .calls
                        .get(index as usize)
                    {
                        Some(Ok(call)) => (*call, arguments, context),
                        Some(Err(name)) => report_unknown_call(name),
                        None => abandon_execution(&format!("a remote engine has no call {index}")),
                    },
                    (RemoteMessage::Call { name, arguments }, Some(context)) => {
                        let call =
                            Call::from_name(name).unwrap_or_else(|| report_unknown_call(name));
                        (call, arguments, context)
                    }
                    (RemoteMessage::Terminated(cause, backtrace), _) => {
                        self.end_execution(cause, &backtrace)
                    }
                    _ => abandon_execution("a remote engine sent a message out of turn"),
                };
                match self.server.answer_call(context, instance, call, arguments) {
                    Ok(None) => {}
                    Ok(Some(result)) => {
                        self.input.extend((result.len() as u32).to_le_bytes());
                        self.input.extend(result);
                    }
                    Err(error) => report_unsupported_call(&format!(
                        "a part called `{}` with invalid arguments: {error}",
                        call.get_name()
                    )),
                }
            }
        }
    }

    /// Ends the execution as if the remote engine were linked into this runner.
    fn end_execution(&self, cause: TerminationCause, backtrace: &[u64]) -> ! {
        // The tag alone marks the cause as the remote engine's.
        let addresses = backtrace.iter().chain([&0]);
        let mut addresses =
            Vec::from_iter(addresses.map(|&address| tag_remote_address(self.part_index, address)));
        if self.transport.is_hung() {
            addresses.push(SAMPLE_END);
            terminate_task_with_backtrace(TerminationCause::ChildStack(Vec::new()), &addresses)
        }
        terminate_task_with_backtrace(cause, &addresses)
    }
}
