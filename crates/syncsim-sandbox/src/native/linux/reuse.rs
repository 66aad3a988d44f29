//! Runs successive tasks in one process, and resets it to its initial state after each.
//!
//! A fork and its page faults cost as much as a small execution (journal/process-reuse.md). A task
//! cannot tell the difference, because none of its state survives:
//!
//! | State | Reset |
//! | --- | --- |
//! | Statics and thread-local variables, also those of C libraries | Restored from a snapshot |
//! | The engine's heaps and stack | Filled with zeros |
//! | The system's heap | Read-only |
//! | The floating-point environment | Restored |
//! | Mappings, descriptors, signal handlers and limits | A second filter traps every change |
//! | The process ID | That filter traps every query |
//!
//! Only a task that runs to its end counts. After a trap, fault or panic the process is discarded,
//! and the task runs again in a fork.

use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::{ptr, slice};

use syncsim_runner::ContainmentLevel;
use syncsim_runner::protocol::{TaskSettings, decode_value, encode_value};
use syncsim_runner::termination::{Termination, TerminationCause};

use super::snapshot::StaticMemory;
use super::{filter, read_cpu_micros, registers};
use crate::TaskBytes;
use crate::native::polling::poll_descriptors;
use crate::native::running_task::{OutputSink, ResourceUsage, RunningTask, reap_process};
use crate::native::shared::get_shared_state;
use crate::native::supervisor::{Fork, Supervisor};
use crate::native::{allocator, map_memory, task};

/// A task with a larger configuration and plan gets a fork.
const MAX_INPUT_BYTES: usize = 64 << 20;
/// A longer task gains too little to risk running it twice.
const MAX_CPU_MICROS: u64 = 10_000_000;
/// A process is discarded if it holds this much more than its latest task used.
const MAX_UNUSED_HEAP_BYTES: u64 = 128 << 20;
/// A process without a task for this long exits, so that an idle runner holds little memory.
const IDLE_TIMEOUT_MILLIS: u64 = 60_000;
const MAX_BACKOFF_TASK_COUNT: u32 = 1024;

/// Decides for each task between a fork and the reused process.
pub struct ProcessReuse {
    /// `None` if this host does not allow reuse.
    resources: Option<Resources>,
    process: Option<ReusedProcess>,
    /// The number of short tasks that must finish in forks before a process is reused. A command
    /// that runs a single plan therefore always gets a fork.
    remaining_fork_count: u32,
    /// The value of `remaining_fork_count` after the next discarded task.
    backoff_task_count: u32,
}

struct Resources {
    memory: StaticMemory,
    /// `MAX_INPUT_BYTES` of shared memory, for the encoded settings, the configuration and the plan.
    input: *mut u8,
}

/// The lengths of the three parts of the input.
type InputLengths = [[u8; 4]; 3];

struct ReusedProcess {
    process_id: libc::pid_t,
    /// The memory limit and the hash seed, which determine the engine's addresses.
    layout: (u64, u32),
    requests: PipeWriter,
    /// Yields one byte for each finished task.
    completions: Option<PipeReader>,
    charged_cpu_micros: u64,
    max_heap_bytes: u64,
}

impl ProcessReuse {
    /// Call it before the server maps any memory.
    pub fn new() -> Self {
        let resources = StaticMemory::find().and_then(|memory| {
            let flags = libc::MAP_SHARED | libc::MAP_NORESERVE;
            let input = map_memory(0, MAX_INPUT_BYTES, flags).ok()?;
            Some(Resources { memory, input })
        });
        Self {
            resources,
            process: None,
            remaining_fork_count: 1,
            backoff_task_count: 1,
        }
    }

    pub fn run_task(
        &mut self,
        supervisor: &mut Supervisor,
        run_task: fn(TaskBytes<'_>),
        task: TaskBytes<'_>,
        forward_output: OutputSink<'_>,
    ) -> io::Result<Termination> {
        if supervisor.level != ContainmentLevel::Full || !is_unobserved_execution(&task) {
            return supervisor.run_engine_task(run_task, task, forward_output);
        }
        if self.remaining_fork_count == 0 {
            if let Some(termination) = self.run_reused_task(supervisor, run_task, task)? {
                forward_output(&get_shared_state().read_remaining_output(0))?;
                self.backoff_task_count = self.backoff_task_count.div_ceil(2);
                self.remaining_fork_count = (!is_short_task(&termination)).into();
                return Ok(termination);
            }
            self.remaining_fork_count = self.backoff_task_count;
            self.backoff_task_count = MAX_BACKOFF_TASK_COUNT.min(self.backoff_task_count * 4);
        }
        self.process = None;
        let termination = supervisor.run_engine_task(run_task, task, forward_output)?;
        self.remaining_fork_count -= u32::from(is_short_task(&termination));
        Ok(termination)
    }

    /// Returns `None` if the task needs a fork.
    fn run_reused_task(
        &mut self,
        supervisor: &mut Supervisor,
        run_task: fn(TaskBytes<'_>),
        task: TaskBytes<'_>,
    ) -> io::Result<Option<Termination>> {
        let (Some(resources), settings) = (&self.resources, &task.settings) else {
            return Ok(None);
        };
        let layout = (settings.limits.memory_limit_bytes, settings.hash_seed);
        let mut process = match self.process.take() {
            Some(process) if process.layout == layout => process,
            _ => ReusedProcess::start(supervisor, resources, run_task, settings)?,
        };
        let shared = get_shared_state();
        shared.reset();
        let Some(completions) = process.send_task(resources, task) else {
            return Ok(None);
        };
        let mut running =
            RunningTask::new(process.process_id, completions, process.charged_cpu_micros);
        let interruption = running.wait_until_ended(
            supervisor.socket,
            supervisor.level,
            settings,
            &mut supervisor.chunk,
            &mut |_| Ok(()),
            |_| true,
        )?;
        let cpu_micros = read_cpu_micros(process.process_id).unwrap_or(0);
        let charged_cpu_micros = std::mem::replace(&mut process.charged_cpu_micros, cpu_micros);
        let usage = ResourceUsage {
            cpu_micros: cpu_micros.saturating_sub(charged_cpu_micros),
            peak_memory_bytes: shared.heap_bytes.load(Relaxed) as u64,
        };
        if let Some(cause) = interruption {
            drop(process);
            return Ok(Some(supervisor.create_termination(cause, usage)));
        }
        let has_finished = shared.get_cause() == Some(TerminationCause::Finished);
        if running.received_bytes != 1 || !has_finished || !shared.has_all_output() {
            return Ok(None);
        }
        process.max_heap_bytes = process.max_heap_bytes.max(usage.peak_memory_bytes);
        if process.max_heap_bytes - usage.peak_memory_bytes <= MAX_UNUSED_HEAP_BYTES {
            process.completions = running.pipe;
            self.process = Some(process);
        }
        let cause = TerminationCause::Finished;
        Ok(Some(supervisor.create_termination(cause, usage)))
    }
}

/// An observer needs the system's heap.
fn is_unobserved_execution(task: &TaskBytes<'_>) -> bool {
    let settings = &task.settings;
    let is_streaming = settings.streams_trace
        || settings.streams_frames
        || settings.streams_fired_faults
        || settings.streams_samples;
    let is_debugged = settings.shows_output || settings.breakpoint_event_index.is_some();
    task.plan.is_some() && !is_streaming && !is_debugged
}

fn is_short_task(termination: &Termination) -> bool {
    termination.cause == TerminationCause::Finished && termination.cpu_micros <= MAX_CPU_MICROS
}

impl ReusedProcess {
    fn start(
        supervisor: &Supervisor,
        resources: &Resources,
        run_task: fn(TaskBytes<'_>),
        settings: &TaskSettings,
    ) -> io::Result<Self> {
        let (request_reader, requests) = io::pipe()?;
        match supervisor.fork_child(settings)? {
            Fork::Server(process_id, completions) => Ok(Self {
                process_id,
                layout: (settings.limits.memory_limit_bytes, settings.hash_seed),
                requests,
                completions: Some(completions),
                charged_cpu_micros: 0,
                max_heap_bytes: 0,
            }),
            Fork::Child(completions) => {
                drop(requests);
                // An error ends the process like any other fault.
                let _error =
                    serve_tasks(resources, run_task, settings, request_reader, completions);
                // SAFETY: `_exit` has no precondition.
                unsafe { libc::_exit(0) }
            }
        }
    }

    /// Returns the pipe of completions, or `None` if the task is too large or the process has ended.
    fn send_task(&mut self, resources: &Resources, task: TaskBytes<'_>) -> Option<PipeReader> {
        let parts = [
            &encode_value(&task.settings),
            task.configuration,
            task.plan?,
        ];
        // SAFETY: the mapping has this size, and the process does not read it between tasks.
        let mut input = unsafe { slice::from_raw_parts_mut(resources.input, MAX_INPUT_BYTES) };
        parts
            .iter()
            .try_for_each(|part| input.write_all(part))
            .ok()?;
        let lengths: InputLengths = parts.map(|part| (part.len() as u32).to_le_bytes());
        self.requests.write_all(lengths.as_flattened()).ok()?;
        self.completions.take()
    }
}

impl Drop for ReusedProcess {
    fn drop(&mut self) {
        _ = reap_process(self.process_id, ContainmentLevel::Full);
    }
}

/// The loop of the reused process.
fn serve_tasks(
    resources: &Resources,
    run_task: fn(TaskBytes<'_>),
    settings: &TaskSettings,
    mut requests: PipeReader,
    mut completions: PipeWriter,
) -> io::Result<()> {
    let filter = filter::compile_reuse_filter().map_err(io::Error::other)?;
    let mut snapshot = resources.memory.prepare_snapshot();
    let stack = task::contain_process(ContainmentLevel::Full, settings);
    allocator::map_c_arena();
    let float_control = registers::FloatControl::read();
    // SAFETY: this fork has one thread, and its signal handler ends it.
    unsafe { snapshot.capture() }?;
    filter::install_filter(&filter)?;

    let mut lengths = InputLengths::default();
    let mut stale_bytes = [0; 2];
    while poll_descriptors([requests.as_raw_fd()], IDLE_TIMEOUT_MILLIS)? == [true] {
        requests.read_exact(lengths.as_flattened_mut())?;
        // SAFETY: the mapping has this size, and the server does not write to it during a task.
        let mut input = unsafe { &*ptr::slice_from_raw_parts(resources.input, MAX_INPUT_BYTES) };
        let [settings, configuration, plan] =
            lengths.map(|length| input.split_off(..u32::from_le_bytes(length) as usize));
        let task = TaskBytes {
            configuration: configuration.unwrap_or_default(),
            plan,
            settings: decode_value(settings.unwrap_or_default()).map_err(io::Error::other)?,
        };
        task::run_on_engine_stack(&stack, &task::create_body(run_task, task));

        let shared = get_shared_state();
        let heap_bytes = allocator::get_heap_bytes();
        shared.heap_bytes.store(heap_bytes.iter().sum(), Relaxed);
        shared.set_cause(&TerminationCause::Finished);
        stale_bytes = [0, 1].map(|index| heap_bytes[index].max(stale_bytes[index]));
        // SAFETY: the task has returned, and this function holds nothing on the engine's heaps.
        unsafe {
            snapshot.restore();
            allocator::clear_engine_stack(&stack)?;
        }
        float_control.restore();
        allocator::set_stale_heap_bytes(stale_bytes);
        completions.write_all(&[0])?;
    }
    Ok(())
}
