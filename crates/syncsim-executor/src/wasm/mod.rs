//! Runs a wasm runner under wasmtime, with a new instance for each task.

mod disk_cache;
mod hang_detector;
mod instance;
mod module;
mod stubs;

use std::borrow::Cow;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::time::Duration;

use syncsim_runner::ExecutionLimits;
use syncsim_runner::layout::Codec;
use syncsim_runner::protocol::{
    LAYOUT_REQUEST, PlanRequest, Request, TaskInput, TaskRequest, decode_value,
};
use syncsim_runner::session::{TaskRunner, TaskStream};
use syncsim_runner::source_path::SourceFrame;
use syncsim_runner::termination::{Termination, TerminationCause};

use self::instance::LinkedModule;
use self::instance::{InstanceInput, run_instance};
use self::module::{MAX_NATIVE_STACK_BYTES, load_module};
use self::stubs::is_lock_stub;
use crate::resource_limits::check_memory_limits;
use crate::symbols::Symbolizer;
use crate::{AbortHandle, Build, ExecutorError};

/// The number of output chunks by which an instance may run ahead of their reader.
const CHANNEL_CAPACITY: usize = 4;
/// How often an instance is interrupted, to check its timeouts or to sample its stack.
const EPOCH_DURATION: Duration = Duration::from_millis(4);

pub struct WasmRunner {
    module: LinkedModule,
    codec: Codec,
    abort_handle: AbortHandle,
    symbolizer: Symbolizer,
}

impl WasmRunner {
    pub fn start(build: &Build, abort_handle: &AbortHandle) -> Result<Self, ExecutorError> {
        let mut runner = Self {
            codec: Codec::default(),
            module: load_module(
                &build.get_runner().read_bytes()?,
                build.get_runner_file().protocol_version == 1,
            )?,
            abort_handle: abort_handle.clone(),
            symbolizer: Symbolizer::new(build),
        };
        runner.codec = Codec::negotiate_layout(build.get_runner_file().protocol_version, || {
            Ok(runner
                .collect_output(LAYOUT_REQUEST.into(), "describe its layout")?
                .0)
        })?;
        Ok(runner)
    }

    /// Runs an instance on a thread of its own, whose stack does not depend on the caller's.
    fn run_request(
        &self,
        request: Vec<u8>,
        plan: Vec<u8>,
        limits: ExecutionLimits,
        mut receive_chunk: impl FnMut(&[u8]) -> ControlFlow<()>,
    ) -> Result<Termination, ExecutorError> {
        let (sender, receiver) = sync_channel(CHANNEL_CAPACITY);
        let is_canceled = Arc::new(AtomicBool::new(false));
        let input = InstanceInput {
            is_canceled: is_canceled.clone(),
            inputs: [request, plan],
            codec: self.codec.clone(),
            limits,
            sender,
            abort_handle: self.abort_handle.clone(),
        };
        let module = &self.module;
        let engine = module.instantiator.module().engine();
        let termination = std::thread::scope(|scope| {
            let thread = std::thread::Builder::new()
                .stack_size(MAX_NATIVE_STACK_BYTES + (1 << 20))
                .spawn_scoped(scope, || run_instance(module, input))
                .map_err(|error| ExecutorError::Host(format!("cannot start a thread: {error}")))?;
            loop {
                match receiver.recv_timeout(EPOCH_DURATION) {
                    Ok(chunk) if receive_chunk(&chunk).is_continue() => {}
                    Err(RecvTimeoutError::Timeout) => {}
                    _ => break,
                }
                engine.increment_epoch();
            }
            // This ends the instance at its next output, or at its next interruption.
            drop(receiver);
            is_canceled.store(true, Relaxed);
            engine.increment_epoch();
            thread.join().expect("the instance's thread does not panic")
        });
        self.abort_handle.check_not_aborted()?;
        termination
    }

    /// Returns the reply to a request that runs no engine code, and its CPU time in microseconds.
    fn collect_output(
        &self,
        request: Vec<u8>,
        purpose: &str,
    ) -> Result<(Vec<u8>, u64), ExecutorError> {
        let mut output = Vec::new();
        let termination = self.run_request(request, Vec::new(), Default::default(), |chunk| {
            output.extend_from_slice(chunk);
            ControlFlow::Continue(())
        })?;
        if termination.cause != TerminationCause::Finished {
            return Err(ExecutorError::InvalidInput(format!(
                "the wasm runner cannot {purpose}: {:?}",
                termination.cause
            )));
        }
        Ok((output, termination.cpu_micros))
    }

    /// Returns the encoded plan and the CPU time that it took, in microseconds.
    fn run_generator(&self, request: PlanRequest<'_>) -> Result<(Vec<u8>, u64), ExecutorError> {
        let purpose = format!("generate the plan of seed {}", request.seed);
        let request = self.codec.encode_message(&Request::GeneratePlan(request))?;
        let (output, cpu_micros) = self.collect_output(request.value, &purpose)?;
        let plan: Result<Vec<u8>, ExecutorError> = decode_value(&output)?;
        Ok((plan?, cpu_micros))
    }
}

impl TaskRunner for WasmRunner {
    fn get_codec(&self) -> &Codec {
        &self.codec
    }

    fn generate_plan(&mut self, request: PlanRequest<'_>) -> Result<Vec<u8>, ExecutorError> {
        Ok(self.run_generator(request)?.0)
    }

    fn run_task(
        &mut self,
        request: TaskRequest<'_>,
        stream: &mut TaskStream<'_>,
    ) -> Result<Termination, ExecutorError> {
        check_memory_limits(request.settings.limits)?;
        let (plan, generator_micros) = match request.input {
            TaskInput::Describe => (Vec::new(), 0),
            TaskInput::Seed(request) => self.run_generator(request)?,
            TaskInput::Plan(bytes) => (bytes.into_owned(), 0),
        };
        // The plan is a separate input, because only it may go on the engine's heap.
        let limits = request.settings.limits;
        let request = Request::RunTask(TaskRequest {
            input: TaskInput::Plan(Cow::default()),
            ..request
        });
        let request = self.codec.encode_message(&request)?.value;
        let mut termination =
            self.run_request(request, plan, limits, |chunk| stream.push_chunk(chunk))?;
        termination.cpu_micros += generator_micros;
        if self.module.stubs.is_abort_ambiguous(&termination.cause)
            && (self.symbolizer.list_library_frames(&termination)?.iter()).any(is_lock_stub)
        {
            termination.cause = TerminationCause::Crash("deadlock".into());
        }
        self.symbolizer.attribute_crash(&mut termination)?;
        Ok(termination)
    }

    fn resolve_backtrace(&mut self, termination: &Termination) -> Vec<SourceFrame> {
        self.symbolizer.resolve_backtrace(termination)
    }

    fn find_function(&mut self, location: &str) -> Result<Option<String>, ExecutorError> {
        self.symbolizer.find_function(location)
    }
}
