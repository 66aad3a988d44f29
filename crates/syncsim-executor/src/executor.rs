//! A started build.

use std::ops::ControlFlow;

use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_core::trace::TraceRecord;
use syncsim_generator::scenario::Scenario;
use syncsim_runner::protocol::{ContainmentReport, TaskMessage, TaskSettings};
use syncsim_runner::server_pair::ServerPair;
use syncsim_runner::session::{Session, TaskRunner};
use syncsim_runner::{
    Attempt, ContainmentLevel, EngineDescription, ExecutionLimits, MechanismStatus,
};

use crate::code_sharing::{SharingAttempt, SharingPolicy};
use crate::confinement::explain_start_error;
use crate::extraction::Extraction;
use crate::native::NativeRunner;
use crate::programs::has_child_fork_server;
use crate::wasm::WasmRunner;
use crate::{AbortHandle, Build, ExecutorError, PlanSource};

/// A started runner that executes one plan at a time. It is `Send`; dropping it ends the runner.
///
/// After [`ExecutorError::Host`], the next call starts a new runner process.
pub struct Executor {
    pub(crate) build: Build,
    pub(crate) session: Session,
    /// The CPU time that other runners have spent on its behalf.
    added_cpu_micros: u64,
    sharing: SharingPolicy,
    forces_shared_code: bool,
    mechanisms: Vec<MechanismStatus>,
    shows_output: bool,
    locates_hang: bool,
    abort_handle: AbortHandle,
}

pub(crate) fn create_settings(limits: ExecutionLimits) -> TaskSettings {
    TaskSettings {
        limits,
        ..TaskSettings::default()
    }
}

fn start_runner(
    build: &Build,
    level: Option<ContainmentLevel>,
    abort_handle: &AbortHandle,
) -> Result<(Box<dyn TaskRunner>, ContainmentReport), ExecutorError> {
    if !build.is_wasm() {
        // A farm gives campaigns of this level to workers without confinement, so the runner must
        // not be the one that refuses it.
        if level == Some(ContainmentLevel::Wasm) {
            return Err(ExecutorError::InvalidInput(
                "a native build has no containment level `wasm`".into(),
            ));
        }
        let (runner, report) = NativeRunner::start(build, level, abort_handle)?;
        if report.level == ContainmentLevel::Sdk && !has_child_fork_server(build) {
            // Each execution starts the engine's process, so the server holds none of its state.
            return Ok((Box::new(runner), report));
        }
        let build = build.clone();
        let abort_handle = abort_handle.clone();
        let level = Some(report.level);
        let start_server = move || Ok(NativeRunner::start(&build, level, &abort_handle)?.0);
        return Ok((Box::new(ServerPair::new(runner, start_server)), report));
    }
    let level = level.unwrap_or(ContainmentLevel::Wasm);
    if level != ContainmentLevel::Wasm {
        return Err(ExecutorError::InvalidInput(format!(
            "this build has no containment level `{level}`; it has only `wasm`"
        )));
    }
    let report = ContainmentReport {
        level,
        mechanisms: Vec::new(),
    };
    Ok((Box::new(WasmRunner::start(build, abort_handle)?), report))
}

impl Executor {
    /// Starts the runner at `containment_level`, or at the best level that the host has.
    pub fn start(
        build: &Build,
        containment_level: Option<ContainmentLevel>,
    ) -> Result<Self, ExecutorError> {
        Self::start_session(build, containment_level).map_err(explain_start_error)
    }

    fn start_session(
        build: &Build,
        containment_level: Option<ContainmentLevel>,
    ) -> Result<Self, ExecutorError> {
        build.get_runner_file().check_compatibility()?;
        let abort_handle = AbortHandle::default();
        let (runner, report) = start_runner(build, containment_level, &abort_handle)?;
        let platform = build.get_platform().into();
        let mut session =
            Session::start(runner, build.get_configuration(), platform, report.level)?;
        session.set_checkout_paths(build.load_checkout_paths()?);
        Ok(Self {
            build: build.clone(),
            session,
            added_cpu_micros: 0,
            sharing: SharingPolicy::new(build),
            forces_shared_code: false,
            mechanisms: report.mechanisms,
            shows_output: false,
            locates_hang: true,
            abort_handle,
        })
    }

    pub fn get_description(&self) -> &EngineDescription {
        self.session.get_description()
    }

    pub fn get_build(&self) -> &Build {
        &self.build
    }

    /// The results of the containment self-test, which only the levels `reduced` and `full` run.
    pub fn get_mechanisms(&self) -> &[MechanismStatus] {
        &self.mechanisms
    }

    /// Returns the CPU time of all executions so far, including that of [`Self::add_cpu_micros`].
    pub fn get_total_cpu_micros(&self) -> u64 {
        self.session.get_total_cpu_micros() + self.added_cpu_micros
    }

    /// Counts the CPU time of other runners that have worked for the same job.
    pub fn add_cpu_micros(&mut self, cpu_micros: u64) {
        self.added_cpu_micros += cpu_micros;
    }

    /// Whether `execute` and `trace` copy what the engine prints to this process's stderr, with a
    /// prefix and with control characters escaped. By default it is discarded.
    pub fn show_engine_output(&mut self, is_shown: bool) {
        self.shows_output = is_shown;
    }

    /// Whether `execute` and `trace` locate a hang even in a child process for which that costs time
    /// in every execution. By default they do.
    pub fn locate_hangs(&mut self, is_located: bool) {
        self.locates_hang = is_located;
    }

    /// For tests and benchmarks of the JavaScript host: whether `execute` and `trace` share code, without
    /// a fallback.
    pub fn force_shared_code(&mut self, is_forced: bool) {
        self.forces_shared_code = is_forced;
    }

    pub fn get_abort_handle(&self) -> AbortHandle {
        self.abort_handle.clone()
    }

    pub fn generate_plan(
        &mut self,
        scenario: &Scenario,
        seed: Seed,
    ) -> Result<Plan, ExecutorError> {
        self.session.generate_plan(scenario, seed)
    }

    pub fn execute(
        &mut self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
    ) -> Result<Attempt, ExecutorError> {
        let settings = self.create_task_settings(limits);
        let attempt = self.session.execute_to_end(source, settings, |_| {})?;
        Extraction::check_content(&self.build, &attempt)?;
        Ok(attempt)
    }

    /// Like [`Self::execute`], but the nodes share code unless the build or the execution prevents that.
    pub fn execute_with_shared_code(
        &mut self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
    ) -> Result<SharingAttempt, ExecutorError> {
        let settings = self.create_task_settings(limits);
        let output = self
            .sharing
            .execute_with_fallback(&mut self.session, source, settings)?;
        Extraction::check_content(&self.build, &output.attempt)?;
        Ok(output)
    }

    fn create_task_settings(&self, limits: ExecutionLimits) -> TaskSettings {
        TaskSettings {
            shows_output: self.shows_output,
            locates_hang: self.locates_hang,
            shares_code: self.forces_shared_code,
            ..create_settings(limits)
        }
    }

    /// Streams the trace. Returns `None` if `visit_record` ended the execution early.
    pub fn trace(
        &mut self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        visit_record: &mut dyn FnMut(TraceRecord<'_>) -> ControlFlow<()>,
    ) -> Result<Option<Attempt>, ExecutorError> {
        let settings = TaskSettings {
            streams_trace: true,
            ..self.create_task_settings(limits)
        };
        self.session
            .execute(source, settings, &mut |message| match message {
                TaskMessage::Trace(record) => visit_record(record),
                _ => ControlFlow::Continue(()),
            })
    }
}
