//! Decides when the child processes of a build become fork servers, and lends those to tasks.
//!
//! The first executions start new children. The runner then executes a fixed plan in a task whose
//! children stay as [`ChildServer`]s. If their forks repeat its result, later executions use forks.
//! Whatever goes wrong with a server costs only time: the task then starts a new child.

use std::io::{self, Write};
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use syncsim_runner::ExecutionLimits;
use syncsim_runner::protocol::{
    LENGTH_PREFIX_BYTES, TaskMessage, TaskOutput, TaskSettings, decode_value,
};
use syncsim_runner::termination::Termination;
use syncsim_runner::warm_up::generate_warm_up_plan;

use super::child_server::ChildServer;
use super::running_task::OutputSink;
use super::shared::get_shared_state;
use super::supervisor::Supervisor;
use crate::TaskBytes;

/// A replay has this many executions, and must not wait for a warm-up.
const COLD_EXECUTION_COUNT: u32 = 2;
/// Each attempt to warm up waits for this multiple of the previous one's executions.
const RETRY_FACTOR: u32 = 16;
const WARM_UP_CPU_TIMEOUT_MILLIS: u64 = 60_000;

/// How a task starts a child process that can become a fork server.
pub enum ChildSource {
    NewProcess,
    /// A new process, which is to serve this socket after the task.
    WarmUp(UnixStream),
    Fork(Arc<ChildServer>),
}

/// The sources for the next task, which inherits them. The first child's is last.
static CHILD_SOURCES: Mutex<Vec<ChildSource>> = Mutex::new(Vec::new());

fn lock_child_sources() -> MutexGuard<'static, Vec<ChildSource>> {
    CHILD_SOURCES.lock().expect("a panic ends the process")
}

/// A task calls it once for each child that can become a fork server, always in the same order.
pub fn take_child_source() -> ChildSource {
    get_shared_state()
        .forkable_child_count
        .fetch_add(1, Relaxed);
    (lock_child_sources().pop()).unwrap_or(ChildSource::NewProcess)
}

struct ServerEntry {
    server: Arc<ChildServer>,
    /// The CPU time of the server and its forks that earlier tasks were charged for.
    charged_cpu_micros: u64,
}

#[derive(Default)]
pub struct ChildServers {
    /// The engine configuration and the memory limit, which a server keeps from its start.
    key: (Vec<u8>, u64),
    /// By the order in which a task starts its children. `None` for a child without a server.
    entries: Vec<Option<ServerEntry>>,
    /// The executions since the last warm-up in which a child had no server.
    cold_execution_count: u32,
    /// How often `COLD_EXECUTION_COUNT` is multiplied by `RETRY_FACTOR` for the next warm-up.
    delay_level: u32,
}

impl ChildServers {
    /// Runs `task` in a fork of this process, and charges it for the servers' usage.
    pub fn run_task(
        &mut self,
        supervisor: &mut Supervisor,
        task_function: fn(TaskBytes<'_>),
        task: TaskBytes<'_>,
        forward_output: OutputSink<'_>,
    ) -> io::Result<Termination> {
        // Coverage is measured only in code that is compiled after the measurement has begun.
        if task.plan.is_none() || task.settings.measures_script_coverage {
            return supervisor.run_engine_task(task_function, task, forward_output);
        }
        let memory_limit_bytes = task.settings.limits.memory_limit_bytes;
        if self.key.0 != task.configuration || self.key.1 != memory_limit_bytes {
            *self = Self::default();
            self.key = (task.configuration.into(), memory_limit_bytes);
        }
        let mut warm_up_cpu_micros = 0;
        let retry_factor = RETRY_FACTOR.saturating_pow(self.delay_level);
        if self.cold_execution_count >= COLD_EXECUTION_COUNT.saturating_mul(retry_factor) {
            warm_up_cpu_micros = self.warm_up(supervisor, task_function, task.configuration)?;
        }
        let mut termination = self.run_on_forks(supervisor, task_function, task, forward_output)?;
        let child_count = get_shared_state().forkable_child_count.load(Relaxed);
        self.cold_execution_count += u32::from(self.entries.iter().flatten().count() < child_count);
        // The guests of the process host make a warm-up expensive, and gain nothing from it.
        if get_shared_state().guest_cpu_micros.load(Relaxed) != 0 {
            self.delay_level = self.delay_level.max(1);
        }
        termination.cpu_micros += warm_up_cpu_micros;
        Ok(termination)
    }

    fn run_on_forks(
        &mut self,
        supervisor: &mut Supervisor,
        task_function: fn(TaskBytes<'_>),
        task: TaskBytes<'_>,
        forward_output: OutputSink<'_>,
    ) -> io::Result<Termination> {
        let sources = self.entries.iter().rev().map(|entry| match entry {
            Some(entry) => ChildSource::Fork(entry.server.clone()),
            None => ChildSource::NewProcess,
        });
        *lock_child_sources() = sources.collect();
        let result = supervisor.run_engine_task(task_function, task, forward_output);
        lock_child_sources().clear();
        let (fork_cpu_micros, fork_memory_bytes) = self.end_forks();
        let mut termination = result?;
        termination.cpu_micros += fork_cpu_micros;
        termination.peak_memory_bytes += fork_memory_bytes;
        Ok(termination)
    }

    /// Replaces the servers. Returns the CPU time that this took.
    fn warm_up(
        &mut self,
        supervisor: &mut Supervisor,
        task_function: fn(TaskBytes<'_>),
        configuration: &[u8],
    ) -> io::Result<u64> {
        self.entries.clear();
        self.cold_execution_count = 0;
        self.delay_level += 1;
        let limits = ExecutionLimits {
            cpu_timeout_millis: WARM_UP_CPU_TIMEOUT_MILLIS,
            memory_limit_bytes: self.key.1,
            ..ExecutionLimits::default()
        };
        let mut task = TaskBytes {
            configuration,
            plan: None,
            settings: TaskSettings {
                limits,
                ..TaskSettings::default()
            },
        };
        let [mut messages, mut expected_output, mut output] = [const { Vec::new() }; 3];
        let description =
            supervisor.run_engine_task(task_function, task, &mut append_to(&mut messages))?;
        let Some(plan) = create_plan(&messages) else {
            return Ok(description.cpu_micros);
        };
        task.plan = Some(&plan);
        for _ in 0..get_shared_state().forkable_child_count.load(Relaxed) {
            let (own_socket, child_socket) = UnixStream::pair()?;
            lock_child_sources().insert(0, ChildSource::WarmUp(child_socket));
            self.entries.push(Some(ServerEntry {
                server: Arc::new(ChildServer(own_socket)),
                charged_cpu_micros: 0,
            }));
        }
        let result =
            supervisor.run_engine_task(task_function, task, &mut append_to(&mut expected_output));
        // The socket of a child that has not become a server is now closed.
        lock_child_sources().clear();
        let mut cpu_micros = description.cpu_micros + result?.cpu_micros + self.end_forks().0;
        if self.entries.iter().any(Option::is_some) {
            let sink = &mut append_to(&mut output);
            cpu_micros += (self.run_on_forks(supervisor, task_function, task, sink)?).cpu_micros;
        }
        // The engine keeps state outside its nodes, or forks do not work with this runtime.
        if output.is_empty() || output != expected_output {
            self.entries.clear();
        }
        Ok(cpu_micros)
    }

    /// Returns the new CPU time and the forks' peak memory. A server that does not answer is removed.
    fn end_forks(&mut self) -> (u64, u64) {
        let mut cpu_micros = 0;
        let mut memory_bytes = 0;
        for slot in &mut self.entries {
            *slot = slot.take().and_then(|mut entry| {
                let reply = entry.server.request_end().ok()?;
                cpu_micros += (reply.total_cpu_micros).saturating_sub(entry.charged_cpu_micros);
                memory_bytes += reply.peak_memory_bytes;
                entry.charged_cpu_micros = reply.total_cpu_micros;
                Some(entry)
            });
        }
        (cpu_micros, memory_bytes)
    }
}

fn append_to(output: &mut Vec<u8>) -> impl FnMut(&[u8]) -> io::Result<()> {
    |chunk| output.write_all(chunk)
}

/// Returns the warm-up plan for the engine that a task has described in `messages`.
fn create_plan(messages: &[u8]) -> Option<Vec<u8>> {
    match decode_value(messages.get(LENGTH_PREFIX_BYTES..)?).ok()? {
        TaskMessage::Finished(Ok(TaskOutput::Description { contract, .. })) => {
            generate_warm_up_plan(&contract).ok()
        }
        _ => None,
    }
}
