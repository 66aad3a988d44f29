//! A started build.

use std::ops::ControlFlow;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use syncsim_core::contract::Contract;
use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_core::result::ExecutionResult;
use syncsim_core::runner::protocol::{ContainmentReport, TaskMessage, TaskSettings};
use syncsim_core::runner::session::{Session, TaskRunner};
use syncsim_core::runner::{
    Attempt, AttemptFailureCause, ContainmentLevel, EngineDescription, ExecutionLimits,
    FailedAttempt, MechanismStatus,
};
use syncsim_core::scenario::Scenario;
use syncsim_core::shrink::{CandidateExecutor, ShrinkOptions, ShrinkOutcome, shrink_plan};
use syncsim_core::trace::{FiredFault, TraceRecord};

use crate::native::NativeRunner;
use crate::wasm::WasmRunner;
use crate::{Build, ExecutorError, PlanSource};

/// A started runner that executes one plan at a time. It is `Send`; dropping it ends the runner.
///
/// After [`ExecutorError::Host`], the next call starts a new runner process.
pub struct Executor {
    pub(crate) build: Build,
    pub(crate) session: Session,
    mechanisms: Vec<MechanismStatus>,
    abort_handle: AbortHandle,
}

/// Makes the running call of an [`Executor`], and all later ones, return [`ExecutorError::Host`].
#[derive(Clone, Default)]
pub struct AbortHandle {
    is_aborted: Arc<AtomicBool>,
    process: Arc<Mutex<Option<syncsim_sandbox::AbortHandle>>>,
}

impl AbortHandle {
    pub fn abort(&self) {
        self.is_aborted.store(true, Relaxed);
        if let Some(process) = &*self.process.lock().expect("no holder panicked") {
            process.abort();
        }
    }

    pub(crate) fn set_process(&self, process: syncsim_sandbox::AbortHandle) {
        *self.process.lock().expect("no holder panicked") = Some(process);
        if self.is_aborted.load(Relaxed) {
            self.abort();
        }
    }

    pub(crate) fn check_not_aborted(&self) -> Result<(), ExecutorError> {
        match self.is_aborted.load(Relaxed) {
            true => Err(ExecutorError::Host("the executor was aborted".into())),
            false => Ok(()),
        }
    }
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
    if !build.get_runner_file().is_wasm() {
        let (runner, report) = NativeRunner::start(build, level, abort_handle)?;
        return Ok((Box::new(runner), report));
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
        build.get_runner_file().check_compatibility()?;
        let abort_handle = AbortHandle::default();
        let (runner, report) = start_runner(build, containment_level, &abort_handle)?;
        let platform = build.get_platform().into();
        Ok(Self {
            build: build.clone(),
            session: Session::start(runner, build.get_configuration(), platform, report.level)?,
            mechanisms: report.mechanisms,
            abort_handle,
        })
    }

    pub fn get_description(&self) -> &EngineDescription {
        self.session.get_description()
    }

    /// The results of the containment self-test, which only the levels `reduced` and `full` run.
    pub fn get_mechanisms(&self) -> &[MechanismStatus] {
        &self.mechanisms
    }

    /// Returns the CPU time of all executions so far, including those of the shrinker.
    pub fn get_total_cpu_micros(&self) -> u64 {
        self.session.get_total_cpu_micros()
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
        self.session
            .execute_to_end(source, create_settings(limits), |_| {})
    }

    /// Streams the trace. Returns `None` if `visit_record` ended the execution early.
    ///
    /// What the engine prints goes to this process's stderr. Other calls discard it.
    pub fn trace(
        &mut self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        visit_record: &mut dyn FnMut(TraceRecord<'_>) -> ControlFlow<()>,
    ) -> Result<Option<Attempt>, ExecutorError> {
        let settings = TaskSettings {
            streams_trace: true,
            ..create_settings(limits)
        };
        self.session
            .execute(source, settings, &mut |message| match message {
                TaskMessage::Trace(record) => visit_record(record),
                _ => ControlFlow::Continue(()),
            })
    }

    /// The inner error means that the original plan gave no result, or that a candidate was killed.
    pub fn shrink(
        &mut self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        options: ShrinkOptions,
    ) -> Result<Result<ShrinkOutcome, FailedAttempt>, ExecutorError> {
        let plan = match source {
            PlanSource::Seed(scenario, seed) => self.generate_plan(scenario, seed)?,
            PlanSource::Plan(plan) => plan.clone(),
        };
        let mut candidates = Candidates {
            session: &mut self.session,
            limits,
            original_cpu_millis: None,
        };
        match shrink_plan(&mut candidates, &plan, options) {
            Ok(outcome) => Ok(Ok(outcome)),
            Err(interruption) => interruption.map(Err),
        }
    }
}

/// A candidate may use this multiple of the original plan's CPU time, plus a constant.
const CANDIDATE_TIMEOUT_FACTOR: u64 = 20;
const CANDIDATE_TIMEOUT_MARGIN_MILLIS: u64 = 5_000;

struct Candidates<'a> {
    session: &'a mut Session,
    limits: ExecutionLimits,
    /// `None` until the original plan has been executed.
    original_cpu_millis: Option<u64>,
}

impl CandidateExecutor for Candidates<'_> {
    type Error = Result<FailedAttempt, ExecutorError>;

    fn get_contract(&self) -> Contract {
        self.session.get_description().contract.clone()
    }

    fn execute_candidate(
        &mut self,
        plan: &Plan,
        mut fired_faults: Option<&mut Vec<FiredFault>>,
    ) -> Result<Option<ExecutionResult>, Self::Error> {
        let mut settings = create_settings(self.limits);
        settings.streams_fired_faults = fired_faults.is_some();
        if let Some(cpu_millis) = self.original_cpu_millis {
            let timeout = cpu_millis * CANDIDATE_TIMEOUT_FACTOR + CANDIDATE_TIMEOUT_MARGIN_MILLIS;
            settings.limits.cpu_timeout_millis = timeout.min(self.limits.cpu_timeout_millis);
        }
        let collect_fault = |message: TaskMessage<'_>| {
            if let (TaskMessage::FiredFault(fault), Some(faults)) = (message, &mut fired_faults) {
                faults.push(fault);
            }
        };
        let attempt = self
            .session
            .execute_to_end(PlanSource::Plan(plan), settings, collect_fault);
        match attempt.map_err(Err)? {
            Attempt::Completed(report) => {
                self.original_cpu_millis
                    .get_or_insert(report.cpu_micros / 1_000);
                Ok(Some(report.result))
            }
            // A candidate that hangs does not fail in the same way. But a kill says nothing about
            // the candidate, and rejecting it would make the shrunk plan depend on the host.
            Attempt::Failed(attempt)
                if attempt.cause == AttemptFailureCause::CpuTimeout
                    && self.original_cpu_millis.is_some() =>
            {
                Ok(None)
            }
            Attempt::Failed(attempt) => Err(Ok(attempt)),
        }
    }
}
