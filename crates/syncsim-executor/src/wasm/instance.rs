//! One wasm instance: its imports, its limits and how it ended.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::SyncSender;

use rustix::time::{ClockId, clock_gettime};
use syncsim_core::trace::progress::Progress;
use syncsim_runner::ExecutionLimits;
use syncsim_runner::layout::Codec;
use syncsim_runner::termination::{Termination, TerminationCause};
use wasmtime::InstancePre;
use wasmtime::{
    AsContext, ExternType, Instance, Linker, Memory, Module, Store, StoreContextMut, StoreLimits,
    StoreLimitsBuilder, Trap, UpdateDeadline, WasmBacktrace, format_err,
};

use super::hang_detector::HangDetector;
use super::stubs::TrappedStubs;
use crate::{AbortHandle, ExecutorError};

/// The instructions that one handler may execute. A budget for the whole execution would end at a
/// different event when tracing, which takes fuel too.
const HANDLER_FUEL: u64 = 10_000_000_000;
/// The CPU timeout is checked whenever this much fuel has been used.
const INSPECTION_FUEL: u64 = 50_000_000;
const CHUNK_BYTES: usize = 64 << 10;
const IMPORT_MODULE: &str = "syncsim";
/// An export that traps if the module's own stack is exhausted. Earlier releases' runners lack it.
const STACK_PROBE_NAME: &str = "syncsim_probe_stack";

pub struct InstanceInput {
    /// The encoded request and the encoded plan.
    pub inputs: [Vec<u8>; 2],
    pub codec: Codec,
    pub limits: ExecutionLimits,
    pub sender: SyncSender<Vec<u8>>,
    pub abort_handle: AbortHandle,
    /// Set once the reader of the output has gone.
    pub is_canceled: Arc<AtomicBool>,
}

pub struct InstanceState {
    input: InstanceInput,
    memory: Option<Memory>,
    memory_limits: StoreLimits,
    progress_address: Option<usize>,
    output: Vec<u8>,
    /// `None` unless the module uses fuel.
    uninspected_fuel: Option<u64>,
    /// Set by an import that ends the instance.
    cause: Option<TerminationCause>,
    hang_samples: Vec<u64>,
}

type Caller<'a> = wasmtime::Caller<'a, InstanceState>;

impl InstanceState {
    fn terminate(&mut self, cause: TerminationCause) -> wasmtime::Result<()> {
        self.cause = Some(cause);
        Err(format_err!("the task was terminated"))
    }

    fn check_interruptions(&mut self) -> wasmtime::Result<()> {
        self.input.abort_handle.check_not_aborted()?;
        if self.input.is_canceled.load(Relaxed) {
            return self.terminate(TerminationCause::Killed("canceled".into()));
        }
        match TerminationCause::check_cpu_timeout(read_thread_cpu_micros(), self.input.limits) {
            Some(cause) => self.terminate(cause),
            None => Ok(()),
        }
    }

    fn flush_output(&mut self) -> wasmtime::Result<()> {
        match self.input.sender.send(std::mem::take(&mut self.output)) {
            Ok(()) => Ok(()),
            Err(_) => self.terminate(TerminationCause::Killed("canceled".into())),
        }
    }
}

/// Returns a range of the instance's memory, together with its state.
fn borrow_memory<'a>(
    caller: &'a mut Caller<'_>,
    address: u32,
    length: u32,
) -> wasmtime::Result<(&'a mut [u8], &'a mut InstanceState)> {
    let memory = caller.data().memory.ok_or(Trap::MemoryOutOfBounds)?;
    let (bytes, state) = memory.data_and_store_mut(caller);
    let range = address as usize..address as usize + length as usize;
    Ok((bytes.get_mut(range).ok_or(Trap::MemoryOutOfBounds)?, state))
}

fn read_input(
    mut caller: Caller<'_>,
    index: u32,
    address: u32,
    capacity: u32,
) -> wasmtime::Result<u32> {
    let (buffer, state) = borrow_memory(&mut caller, address, capacity)?;
    let input = state
        .input
        .inputs
        .get(index as usize)
        .ok_or(Trap::TableOutOfBounds)?;
    if let Some(buffer) = buffer.get_mut(..input.len()) {
        buffer.copy_from_slice(input);
    }
    Ok(input.len() as u32)
}

fn write_output(mut caller: Caller<'_>, address: u32, length: u32) -> wasmtime::Result<()> {
    let (bytes, state) = borrow_memory(&mut caller, address, length)?;
    state.output.extend_from_slice(bytes);
    if state.output.len() >= CHUNK_BYTES {
        state.flush_output()?;
    }
    Ok(())
}

fn terminate(mut caller: Caller<'_>, address: u32, length: u32) -> wasmtime::Result<()> {
    let (bytes, state) = borrow_memory(&mut caller, address, length)?;
    let cause = (state.input.codec)
        .decode_message(bytes, &mut Vec::new())?
        .value;
    state.terminate(cause)
}

fn set_progress_address(mut caller: Caller<'_>, address: u32) {
    caller.data_mut().progress_address = Some(address as usize);
}

fn enter_handler(mut caller: Caller<'_>) -> wasmtime::Result<()> {
    let Some(earlier_fuel) = caller.data().uninspected_fuel else {
        return Ok(());
    };
    let fuel = earlier_fuel + HANDLER_FUEL - caller.get_fuel()?;
    caller.set_fuel(HANDLER_FUEL)?;
    let state = caller.data_mut();
    if fuel < INSPECTION_FUEL {
        state.uninspected_fuel = Some(fuel);
        return Ok(());
    }
    state.uninspected_fuel = Some(0);
    state.check_interruptions()
}

fn read_progress(store: impl AsContext<Data = InstanceState>) -> Progress {
    let store = store.as_context();
    let state = store.data();
    let image = (state.memory.zip(state.progress_address))
        .and_then(|(memory, address)| memory.data(&store).get(address..)?.first_chunk());
    image.map(Progress::from_image).unwrap_or_default()
}

/// Returns addresses that are relative to the code section.
fn list_addresses(backtrace: &WasmBacktrace, code_offset: u64) -> Vec<u64> {
    (backtrace.frames().iter())
        .filter_map(|frame| (frame.module_offset()? as u64).checked_sub(code_offset))
        .collect()
}

/// Has each epoch interrupt the instance, and end it if it hangs or must end for another reason.
fn watch_epochs(store: &mut Store<InstanceState>, code_offset: u64) {
    let mut detector = HangDetector::new(store.data().input.limits.handler_timeout_millis);
    store.set_epoch_deadline(1);
    store.epoch_deadline_callback(move |mut store: StoreContextMut<'_, InstanceState>| {
        let capture_backtrace = || list_addresses(&WasmBacktrace::capture(&store), code_offset);
        let progress = read_progress(&store);
        let hang = detector.check_progress(&progress, read_thread_cpu_micros(), capture_backtrace);
        let state = store.data_mut();
        if let Some(hang) = hang {
            state.hang_samples = std::mem::take(&mut detector.samples);
            state.terminate(TerminationCause::HandlerTimeout(Box::new(hang)))?;
        }
        state.check_interruptions()?;
        Ok(UpdateDeadline::Continue(1))
    });
}

/// Links the runner's own imports. Any other, such as one from JavaScript, traps when it is called.
pub fn create_linker(module: &Module) -> wasmtime::Result<Linker<InstanceState>> {
    let mut linker = Linker::<InstanceState>::new(module.engine());
    for import in module
        .imports()
        .filter(|import| import.module() != IMPORT_MODULE)
    {
        if let ExternType::Func(signature) = import.ty() {
            let operation = format!("called the host function `{:.200}`", import.name());
            linker.func_new(
                import.module(),
                import.name(),
                signature,
                move |mut caller, _, _| {
                    caller
                        .data_mut()
                        .terminate(TerminationCause::Trap(operation.clone()))
                },
            )?;
        }
    }
    linker
        .func_wrap(IMPORT_MODULE, "read_input", read_input)?
        .func_wrap(IMPORT_MODULE, "write_output", write_output)?
        .func_wrap(IMPORT_MODULE, "terminate", terminate)?
        .func_wrap(IMPORT_MODULE, "set_progress_address", set_progress_address)?
        .func_wrap(IMPORT_MODULE, "enter_handler", enter_handler)?;
    Ok(linker)
}

fn read_thread_cpu_micros() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

/// Runs `main` of a new instance. The calling thread must be new, as its CPU time is the task's.
pub fn run_instance(
    module: &LinkedModule,
    input: InstanceInput,
) -> Result<Termination, ExecutorError> {
    let state = InstanceState {
        input,
        memory: None,
        memory_limits: StoreLimits::default(),
        progress_address: None,
        output: Vec::new(),
        uninspected_fuel: module.uses_fuel.then_some(0),
        cause: None,
        hang_samples: Vec::new(),
    };
    let mut store = Store::new(module.instantiator.module().engine(), state);
    let (instance, main, memory) = instantiate(module, &mut store).map_err(|error| {
        ExecutorError::Host(format!("cannot instantiate the wasm runner: {error:#}"))
    })?;
    let initial_bytes = memory.data_size(&store);
    let error = main.call(&mut store, (0, 0)).err();
    let cause = store.data_mut().cause.take();
    // A reader that has gone needs no more output.
    let _ = store.data_mut().flush_output();

    let mut backtrace = (error.as_ref().and_then(|error| error.downcast_ref()))
        .map_or_else(Vec::new, |backtrace| {
            list_addresses(backtrace, module.code_offset)
        });
    let stub_cause = (backtrace.first()).and_then(|&address| module.stubs.find_cause(address));
    let cause = cause.unwrap_or_else(|| {
        let Some(error) = error else {
            return TerminationCause::Finished;
        };
        match (error.downcast_ref(), stub_cause) {
            (Some(Trap::UnreachableCodeReached), Some(cause)) => cause,
            // The module's own stack is at the start of its memory, and overflows out of it.
            (Some(Trap::MemoryOutOfBounds), _)
                if is_stack_exhausted(instance, &mut store)
                    .unwrap_or(backtrace.len() >= MAX_BACKTRACE_LENGTH) =>
            {
                TerminationCause::StackOverflow
            }
            _ => describe_error(&error),
        }
    });
    match cause {
        // The instruction at which the fuel ends depends on tracing.
        TerminationCause::FuelExhausted => backtrace.clear(),
        TerminationCause::HandlerTimeout(_) => backtrace.clone_from(&store.data().hang_samples),
        _ => {}
    }
    let progress = read_progress(&store);
    Ok(Termination {
        cause: cause.attribute_crash(progress.is_in_model()),
        backtrace,
        progress: progress.take_snapshot(),
        cpu_micros: read_thread_cpu_micros(),
        peak_memory_bytes: (memory.data_size(&store) - initial_bytes) as u64,
    })
}

type MainFunction = wasmtime::TypedFunc<(i32, i32), i32>;

fn instantiate(
    module: &LinkedModule,
    store: &mut Store<InstanceState>,
) -> wasmtime::Result<(Instance, MainFunction, Memory)> {
    match module.uses_fuel {
        true => store.set_fuel(HANDLER_FUEL)?,
        false => watch_epochs(store, module.code_offset),
    }
    let instance = module.instantiator.instantiate(&mut *store)?;
    let memory = (instance.get_memory(&mut *store, "memory"))
        .ok_or_else(|| format_err!("it exports no memory"))?;
    // The limit applies to the engine's heap, which is all the memory that is added.
    let initial_bytes = memory.data_size(&*store);
    let limit_bytes = store
        .data()
        .input
        .limits
        .memory_limit_bytes
        .min(u32::MAX.into()) as usize;
    syncsim_sandbox::advise_huge_pages(
        memory.data_ptr(&*store).wrapping_add(initial_bytes),
        limit_bytes.min((1 << 32) - initial_bytes),
    );
    let state = store.data_mut();
    state.memory = Some(memory);
    state.memory_limits = StoreLimitsBuilder::new()
        .memory_size(initial_bytes + limit_bytes)
        .build();
    store.limiter(|state| &mut state.memory_limits);
    Ok((instance, instance.get_typed_func(store, "main")?, memory))
}

/// A trap leaves the stack pointer unchanged. Returns `None` if `instance` exports no probe.
fn is_stack_exhausted(instance: Instance, store: &mut Store<InstanceState>) -> Option<bool> {
    let probe = instance.get_typed_func::<(), ()>(&mut *store, STACK_PROBE_NAME);
    // An interruption could end the probe for another reason.
    store.set_epoch_deadline(u32::MAX.into());
    Some(probe.ok()?.call(store, ()).is_err())
}

fn describe_error(error: &wasmtime::Error) -> TerminationCause {
    match error.downcast_ref::<Trap>() {
        Some(Trap::OutOfFuel) => TerminationCause::FuelExhausted,
        Some(Trap::StackOverflow) => TerminationCause::StackOverflow,
        Some(Trap::UnreachableCodeReached) => TerminationCause::Crash("abort".into()),
        Some(trap) => TerminationCause::Crash(trap.to_string()),
        None => TerminationCause::Killed(format!("{error:#}")),
    }
}

pub const MAX_BACKTRACE_LENGTH: usize = 128;

#[derive(Clone)]
pub struct LinkedModule {
    pub instantiator: InstancePre<InstanceState>,
    /// The offset of the code section, to which the addresses in line tables are relative.
    pub code_offset: u64,
    pub stubs: TrappedStubs,
    /// A runner of version 1 keeps its limit on fuel, on which its saved failures may rest. Later
    /// ones are interrupted by epochs, and have the handler timeout instead.
    pub uses_fuel: bool,
}
