//! The `main` function of a runner: an executable that holds the simulator and one engine.

mod observer;
#[cfg(unix)]
mod remote;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::hash::RandomState;
use std::hint::black_box;

use syncsim_core::model::Model;
use syncsim_core::plan::Plan;
use syncsim_core::random::RandomKey;
use syncsim_core::simulator::Execution;
use syncsim_core::stage::Stage;
use syncsim_core::time::VirtualTime;
use syncsim_runner::protocol::{EngineConfiguration, TaskMessage, TaskSettings, decode_value};
pub use syncsim_runner::protocol::{RunnerError, TaskOutput};
use syncsim_runner::remote::RemoteSetup;
pub use syncsim_runner::source_path::SourceFrame;
use syncsim_runner::termination::TerminationCause;
#[cfg(unix)]
#[doc(hidden)]
pub use syncsim_sandbox::{
    ChildForkServer, ForkStatus, exit_if_inspector_stop_is_pending, list_process_trees,
    read_reaped_peak_bytes, take_inspector_stop,
};
#[doc(hidden)]
pub use syncsim_sandbox::{RunnerDefinition, define_runner};
use syncsim_sandbox::{TaskBytes, get_progress, terminate_task, write_message};
#[cfg(unix)]
pub use syncsim_sandbox::{is_stack_requested, spawn_child_process};

use self::observer::TaskObserver;
use crate::{Engine, EngineOptions};

const MAX_CHILD_FRAME_COUNT: usize = 24;

/// Defines the `main` function of a runner for an [`Engine`].
///
/// It also defines the global allocator and replaces libc's clock and entropy functions, so use it
/// in a binary of its own. Reports name the engine after the Cargo package, unless `name` is given.
///
/// | Form | Use |
/// | --- | --- |
/// | `define_main!(MyEngine)` | One engine. |
/// | `define_main!(MyEngine, name = "notes")` | The same, with an explicit name. |
/// | `define_main!(select: run)` | `run` is a [`TaskFunction`] that chooses an engine at run time. |
/// | `define_main!(child_process: run)` | The same for an engine in a child process, which only its own SDK contains. |
#[macro_export]
macro_rules! define_main {
    (select: $run:expr) => {
        $crate::define_main!(@define $run, false, || Ok(()), |_| {});
    };
    (child_process: $run:expr) => {
        $crate::define_main!(@define $run, true, || Ok(()), |_| {});
    };
    (child_process: $run:expr, prepare_server: $prepare_server:expr, prepare_task: $prepare_task:expr) => {
        $crate::define_main!(@define $run, true, $prepare_server, $prepare_task);
    };
    (@define $run:expr, $has_child_process:literal, $prepare_server:expr, $prepare_task:expr) => {
        $crate::runner::define_runner!($crate::runner::RunnerDefinition {
            run_task: |bytes| $crate::runner::run_task(bytes, $run, $has_child_process),
            has_child_process: $has_child_process,
            prepare_server: $prepare_server,
            prepare_task: $prepare_task,
        });
    };
    ($engine:ty) => {
        $crate::define_main!($engine, name = env!("CARGO_PKG_NAME"));
    };
    ($engine:ty, name = $name:expr) => {
        $crate::define_main!(select: |task| {
            let engine = <$engine as $crate::Engine>::configure(task.get_options())?;
            task.run(&engine, $name)
        });
    };
}

/// Creates an engine and passes it to [`Task::run`]. It is called once for each task, in a
/// process whose memory is in its initial state.
pub type TaskFunction = fn(Task) -> Result<TaskOutput, RunnerError>;

/// A request to execute one plan, or to describe the engine.
pub struct Task {
    configuration: EngineConfiguration,
    plan: Option<Plan>,
    settings: TaskSettings,
    has_child_process: bool,
}

impl Task {
    /// Returns the values of `--engine-option`.
    pub fn get_options(&self) -> &EngineOptions {
        &self.configuration.options
    }

    /// The build's metadata, such as the major version of its language runtime.
    pub fn get_metadata(&self) -> &BTreeMap<String, String> {
        &self.configuration.metadata
    }

    /// Returns the execution's memory limit.
    pub fn get_memory_limit_bytes(&self) -> u64 {
        self.settings.limits.memory_limit_bytes
    }

    /// Returns true if a child process should be ready to report its stack, even at some cost.
    pub fn should_locate_hang(&self) -> bool {
        self.settings.locates_hang
    }

    /// Returns true if the nodes of a JavaScript child are to share their functions and classes.
    #[doc(hidden)]
    pub fn should_share_code(&self) -> bool {
        // Coverage has the offsets of the plain bundles.
        self.settings.shares_code && !self.settings.measures_script_coverage
    }

    /// Returns true if a JavaScript child is to run Node's profiler.
    #[doc(hidden)]
    pub fn should_profile_scripts(&self) -> bool {
        self.settings.profiles_scripts
    }

    /// Returns `None` unless a child process is to measure its line coverage, and otherwise the ends of
    /// the nodes' first second and of the settlement.
    #[doc(hidden)]
    pub fn list_coverage_times(&self) -> Option<Vec<VirtualTime>> {
        let plan = (self.plan.as_ref()).filter(|_| self.settings.measures_script_coverage)?;
        Some(vec![
            VirtualTime(999_999),
            plan.barrier + plan.settlement.timeout,
        ])
    }

    /// Tells the executor which programs a child process consists of, if this task describes the engine.
    #[doc(hidden)]
    pub fn report_child_programs(&self, paths: impl Iterator<Item = String>) {
        if self.plan.is_none() {
            paths.for_each(report_child_program);
        }
    }

    /// Returns the first message to a remote engine that takes part in this task.
    #[doc(hidden)]
    pub fn create_remote_setup(&self, configuration: EngineConfiguration) -> RemoteSetup {
        RemoteSetup {
            configuration,
            memory_limit_bytes: self.get_memory_limit_bytes(),
            hash_seed: self.settings.hash_seed,
            random_key: self.derive_hash_key().map_or(0, |key| key.0),
            records_logs: self.settings.streams_trace,
        }
    }

    /// Returns the source of the keys of `HashMap`, if the task has a plan.
    fn derive_hash_key(&self) -> Option<RandomKey> {
        let key = RandomKey::from_seed(self.plan.as_ref()?.seed);
        Some(key.derive(self.settings.hash_seed.into()))
    }

    /// Runs the task on `engine`. The engine's nodes are not dropped, as the process is reset or exits next.
    pub fn run<E: Engine>(self, engine: &E, engine_name: &str) -> Result<TaskOutput, RunnerError> {
        let Some(plan) = self.plan else {
            #[cfg(unix)]
            if let Some(channel) = syncsim_sandbox::find_remote_channel() {
                remote::serve_requests(channel, engine, engine_name, self.settings.streams_trace);
            }
            engine.get_contract().check_deployment().map_err(|error| {
                RunnerError::InvalidInput(format!(
                    "the contract of {engine_name} is invalid: {error}"
                ))
            })?;
            E::Model::check_contract(&engine.get_contract())
                .map_err(|error| RunnerError::InvalidInput(error.to_string()))?;
            return Ok(TaskOutput::Description {
                engine_name: engine_name.into(),
                model_name: E::Model::NAME.into(),
                checks_convergence_only: engine.checks_convergence_only(),
                contract: engine.get_contract(),
            });
        };
        let observer = Box::new(TaskObserver::new(
            self.settings,
            plan.barrier,
            !self.has_child_process,
        ));
        let mut execution = Execution::new(engine, &plan, observer);
        execution.skip_probes(self.settings.passed_probes);
        if let Some(request) = self.settings.inspection {
            execution.inspect(request);
        }
        let result = execution.run_through(self.settings.last_stage.unwrap_or(Stage::LAST));
        let passed_probes = execution.find_passed_probes();
        std::mem::forget(execution);
        std::mem::forget(plan);
        if self.settings.breakpoint_event_index.is_some() {
            eprintln!(
                "syncsim: trace hash {}, {:?}",
                result.trace_hash, result.outcome
            );
        }
        Ok(passed_probes.map_or(TaskOutput::Result(result), TaskOutput::ProbePassed))
    }
}

/// Tells the executor that the engine has started the program at `path`.
#[doc(hidden)]
pub fn report_child_program(path: String) {
    write_message(&TaskMessage::ChildProgram(path));
}

/// The one entry of every task, so that all commands give the engine the same addresses.
#[doc(hidden)]
pub fn run_task(bytes: TaskBytes<'_>, function: TaskFunction, has_child_process: bool) {
    let output = decode_task(bytes, has_child_process).and_then(|task| {
        if let (Some(plan), Some(key)) = (&task.plan, task.derive_hash_key()) {
            seed_hash_maps(key);
            get_progress().begin_plan(plan.seed, plan.clients.len() as u32);
        }
        function(task)
    });
    #[cfg(unix)]
    if let (Some(channel), Err(error)) = (syncsim_sandbox::find_remote_channel(), &output) {
        channel.send_last_message(&syncsim_runner::remote::RemoteMessage::Configured(Err(
            error.clone(),
        )));
    }
    #[cfg(unix)]
    if let Err(error) = &output {
        syncsim_sandbox::exit_if_debugging(error);
    }
    write_message(&TaskMessage::Finished(output));
}

fn decode_task(bytes: TaskBytes<'_>, has_child_process: bool) -> Result<Task, RunnerError> {
    let configuration = decode_value(bytes.configuration)?;
    let mut plan: Option<Plan> = bytes.plan.map(decode_value).transpose()?;
    if let Some(Cow::Owned(expanded_plan)) = plan.as_ref().map(Plan::expand_bulk_steps) {
        plan = Some(expanded_plan);
    }
    Ok(Task {
        configuration,
        plan,
        settings: bytes.settings,
        has_child_process,
    })
}

/// Draws the keys of `HashMap` now, so that they do not depend on which handler first needs them.
fn seed_hash_maps(key: RandomKey) {
    get_progress().set_random_key(key);
    #[cfg(target_family = "wasm")]
    {
        // There, the standard library draws no entropy, and nothing else varies the heap's addresses.
        syncsim_sandbox::set_hash_keys([0, 1].map(|index| key.derive(index).0));
        for _ in 0..key.draw_below(1024) {
            black_box(Box::leak(Box::new(0_u8)));
        }
    }
    black_box(RandomState::new());
}

/// Returns the virtual time of the running or latest handler.
#[doc(hidden)]
pub fn get_virtual_time() -> VirtualTime {
    get_progress().get_time()
}

/// Tells the executor that a child process had executed the line `key` by `time`.
#[doc(hidden)]
pub fn report_executed_line(key: u32, time: VirtualTime) {
    write_message(&TaskMessage::Breakpoint { index: key, time });
}

/// Sends the samples of a JavaScript child to the executor.
#[doc(hidden)]
pub fn report_script_profile(profile: syncsim_runner::profile::ScriptProfile) {
    write_message(&TaskMessage::ScriptProfile(profile));
}

/// Ends the execution as a failed attempt, which says nothing about the seed and is retried.
pub fn abandon_execution(message: &str) -> ! {
    terminate_task(|| TerminationCause::Killed(format!("{message:.4000}")))
}

/// Ends the execution as a failed attempt, for a child process that uses too much memory. That
/// depends on its garbage collector, so only a repetition is the harness error `memory_limit`.
pub fn report_child_memory_limit(message: &str) -> ! {
    terminate_task(|| TerminationCause::ChildMemoryLimit(format!("{message:.4000}")))
}

/// Ends the execution with the harness error `unsupported`, for a call in a child process that
/// cannot be simulated. The lines of `text` after the first are that process's stack.
pub fn report_unsupported_call(text: &str) -> ! {
    terminate_task(|| TerminationCause::UnsupportedCall(format!("{text:.4000}")))
}

/// Ends the execution with the harness error `internal_error`, for a model that cannot give an answer.
pub fn report_model_error(message: &str) -> ! {
    terminate_task(|| TerminationCause::HarnessCrash(format!("{message:.4000}")))
}

/// Ends a hung execution with the stack of its child process, innermost frame first. Call it once
/// `is_stack_requested` returns true.
pub fn report_child_stack(stack: &[SourceFrame]) -> ! {
    let truncate_frame = |frame: &SourceFrame| SourceFrame {
        function: format!("{:.100}", frame.function),
        location: (frame.location.as_ref()).map(|location| format!("{location:.200}")),
        is_engine_code: frame.is_engine_code,
    };
    // A long chain of library frames must not displace the engine's line.
    let engine_index = stack.iter().position(|frame| frame.is_engine_code);
    let skipped_count = engine_index
        .unwrap_or(0)
        .saturating_sub(MAX_CHILD_FRAME_COUNT / 2);
    let frames = stack.iter().skip(skipped_count).take(MAX_CHILD_FRAME_COUNT);
    terminate_task(|| TerminationCause::ChildStack(frames.clone().map(truncate_frame).collect()))
}
