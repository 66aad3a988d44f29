//! Requests to a remote engine, and the answers to its calls.

use syncsim::runner::{RunnerError, abandon_execution, report_unsupported_call};
use syncsim_core::boundary::{Call, CallServer};
use syncsim_core::engine::{Context, EngineResult};
use syncsim_runner::protocol::append_message;
use syncsim_runner::remote::{
    RemoteDescription, RemoteHandler, RemoteMessage, RemoteRequest, RemoteSetup,
};
use syncsim_runner::termination::TerminationCause;
use syncsim_sandbox::get_progress;

use super::process::RemoteProcess;

pub struct RemoteSession {
    process: RemoteProcess,
    server: CallServer,
    instance_count: u32,
    buffer: Vec<u8>,
}

impl RemoteSession {
    pub fn start(
        part_index: usize,
        setup: &RemoteSetup,
    ) -> Result<(Self, RemoteDescription), RunnerError> {
        let mut process = RemoteProcess::spawn(part_index).map_err(|error| {
            RunnerError::IncompatibleHost(format!("cannot start the runner of a part: {error}"))
        })?;
        let mut buffer = Vec::new();
        append_message(&mut buffer, setup);
        process.write_bytes(&buffer);
        let Some(bytes) = process.receive_message() else {
            return Err(RunnerError::InvalidInput(format!(
                "the runner of a Rust part exited with status {} and did not answer; the SDK of \
                 release 0.1 runs only alone, so give its project the vendor/syncsim of `syncsim \
                 init`, and rebuild it",
                process.wait_for_exit()
            )));
        };
        let RemoteMessage::Configured(description) = process.decode_message(&bytes) else {
            abandon_execution("a remote engine did not describe its engine");
        };
        let description = serde_json::from_str(&description?).map_err(|error| {
            RunnerError::InvalidInput(format!("a part is from a newer syncsim: {error}"))
        })?;
        let session = Self {
            process,
            server: CallServer::default(),
            instance_count: 0,
            buffer,
        };
        Ok((session, description))
    }

    pub fn allocate_instance(&mut self) -> u32 {
        self.instance_count += 1;
        self.instance_count
    }

    pub fn stop_instance(&mut self, instance: u32) {
        self.server.remove_instance(instance);
        // A destructor returns no error.
        let _ = self.run_handler(None, instance, RemoteHandler::Stop);
    }

    /// Returns the JSON of a read's result. Only `Stop` has no context.
    pub fn run_handler(
        &mut self,
        mut context: Option<&mut Context<'_>>,
        instance: u32,
        handler: RemoteHandler<'_>,
    ) -> EngineResult<String> {
        let request = RemoteRequest {
            instance,
            frame: get_progress().get_frame(),
            handler,
        };
        self.buffer.clear();
        append_message(&mut self.buffer, &request);
        self.process.write_bytes(&self.buffer);
        loop {
            let bytes = self.process.receive_message().unwrap_or_else(|| {
                let cause = format!("exit with status {}", self.process.wait_for_exit());
                (self.process).end_execution(TerminationCause::Crash(cause), &[])
            });
            match (self.process.decode_message(&bytes), context.as_deref_mut()) {
                (RemoteMessage::Returned(result), _) => return result,
                (RemoteMessage::Call { name, arguments }, Some(context)) => {
                    self.answer_call(context, instance, name, arguments);
                }
                _ => abandon_execution("a remote engine sent a message out of turn"),
            }
        }
    }

    fn answer_call(
        &mut self,
        context: &mut Context<'_>,
        instance: u32,
        name: &str,
        arguments: &[u8],
    ) {
        let call = Call::from_name(name).unwrap_or_else(|| {
            report_unsupported_call(&format!("a part called `{name}`, which this release lacks"))
        });
        let result = self
            .server
            .answer_call(context, instance, call, arguments)
            .unwrap_or_else(|error| {
                report_unsupported_call(&format!(
                    "a part called `{name}` with invalid arguments: {error}"
                ))
            });
        if let Some(result) = result {
            self.buffer.clear();
            self.buffer.extend((result.len() as u32).to_le_bytes());
            self.buffer.extend(result);
            self.process.write_bytes(&self.buffer);
        }
    }
}
