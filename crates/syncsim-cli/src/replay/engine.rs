//! The build of a subject, started on this machine or on a farm's workers.

use std::ops::ControlFlow;
use std::path::Path;

use syncsim_core::plan::Plan;
use syncsim_core::trace::TraceRecord;
use syncsim_core::trace::inspection::{InspectionRecord, InspectionRequest};
use syncsim_executor::{Build, Executor, ExecutorError, PlanSource};
use syncsim_runner::plan_contract::check_plan_contract;
use syncsim_runner::retry::RetryScope;
use syncsim_runner::{
    Attempt, ContainmentLevel, Divergence, EngineDescription, ExecutionLimits, FailedAttempt,
};
use syncsim_runner::{ExecutionReport, create_error_result};
use syncsim_shrink::{ShrinkDepth, ShrinkOutcome, ShrinkState};
use syncsim_task::{
    DispatchOptions, Fallback, OwnedQueue, ProgressObserver, TaskQueue, resume_shrink,
};
use tokio::runtime::Runtime;

use crate::campaign::{FarmConnection, WAITING_RETRY_TIMEOUT};
use crate::engine::Engine;
use crate::error::{CliError, CliResult};
use crate::runtime::{CLIENT_THREAD_COUNT, create_runtime};
use crate::task::create_dispatch_options;

/// The inner error is a failed attempt.
type ShrinkResult = CliResult<Result<ShrinkOutcome, FailedAttempt>>;

pub struct SubjectEngine {
    pub build: Build,
    pub description: EngineDescription,
    queue: TaskQueue,
    /// `None` with `--farm`.
    local_engine: Option<Engine>,
    /// The queue closes before its runtime ends.
    farm: Option<(OwnedQueue, Runtime)>,
}

impl SubjectEngine {
    /// `farm` is the value of `--farm`.
    pub fn start(
        build: Build,
        level: Option<ContainmentLevel>,
        farm: Option<&Path>,
    ) -> CliResult<Self> {
        let Some(path) = farm else {
            let engine = Engine::start(build.clone(), level)?;
            return Ok(Self {
                build,
                description: engine.description.clone(),
                queue: engine.queue.clone(),
                local_engine: Some(engine),
                farm: None,
            });
        };
        let runtime = create_runtime(CLIENT_THREAD_COUNT)?;
        let level = level.map_or_else(|| choose_containment_level(&build), Ok)?;
        let queue = runtime.block_on(async {
            let client = FarmConnection::open(path, None)?.client;
            // A wrong address or a revoked certificate is reported as by any other command.
            client.get_farm_status().await?;
            let options = DispatchOptions {
                farm: Some(client.with_retry_timeout(WAITING_RETRY_TIMEOUT)),
                fallback: Fallback::Never,
                ..create_dispatch_options(None, None)
            };
            CliResult::Ok(OwnedQueue::new(options, &build, level, None))
        })?;
        Ok(Self {
            build,
            description: check_farm_error(Some(&queue), queue.describe_engine())?,
            queue: queue.clone(),
            local_engine: None,
            farm: Some((queue, runtime)),
        })
    }

    pub fn get_local_engine(&self) -> CliResult<&Engine> {
        self.local_engine.as_ref().ok_or_else(|| {
            CliError::InvalidInput("this needs the build on this machine; omit --farm".to_owned())
        })
    }

    /// Limits the executions that a search runs at once on this machine.
    pub fn set_job_count(&self, job_count: usize) {
        if let Some(engine) = &self.local_engine {
            engine
                .backend
                .set_spare_job_count(job_count.saturating_sub(1));
        }
    }

    fn check_result<T>(&self, result: Result<T, ExecutorError>) -> CliResult<T> {
        check_farm_error(self.farm.as_ref().map(|(queue, _)| queue), result)
    }

    pub fn resolve_plan(&self, source: PlanSource<'_>) -> CliResult<Plan> {
        self.check_result(self.queue.resolve_plan(source))
    }

    /// Returns the harness error `invalid_plan` for a plan that uses what the contract does not declare.
    fn refuse_undeclared_steps(&self, source: PlanSource<'_>) -> Option<Attempt> {
        let PlanSource::Plan(plan) = source else {
            return None;
        };
        let mismatch = check_plan_contract(plan, &self.description.contract).err()?;
        Some(Attempt::Completed(Box::new(ExecutionReport {
            result: create_error_result(mismatch.into()),
            checkpoints: Default::default(),
            cpu_micros: 0,
            peak_memory_bytes: 0,
        })))
    }

    /// `shows_output` copies what the engine prints to stderr, which a worker does not.
    pub fn execute_plan(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        retry_scope: RetryScope,
        shows_output: bool,
    ) -> CliResult<Attempt> {
        if let Some(attempt) = self.refuse_undeclared_steps(source) {
            return Ok(attempt);
        }
        let queue = self
            .queue
            .with_retry_scope(retry_scope)
            .with_engine_output(shows_output);
        self.check_result(queue.execute_plan(source, limits))
    }

    /// Returns `None` if `visit_record` ended the execution early.
    pub fn trace_plan(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        retry_scope: RetryScope,
        shows_output: bool,
        visit_record: &mut dyn FnMut(TraceRecord<'_>) -> ControlFlow<()>,
    ) -> CliResult<Option<Attempt>> {
        if let Some(attempt) = self.refuse_undeclared_steps(source) {
            return Ok(Some(attempt));
        }
        let queue = self
            .queue
            .with_retry_scope(retry_scope)
            .with_engine_output(shows_output);
        self.check_result(queue.trace_plan(source, limits, visit_record))
    }

    pub fn inspect_plan(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        retry_scope: RetryScope,
        request: InspectionRequest,
    ) -> CliResult<(Attempt, Vec<InspectionRecord>)> {
        if let Some(attempt) = self.refuse_undeclared_steps(source) {
            return Ok((attempt, Vec::new()));
        }
        let queue = self.queue.with_retry_scope(retry_scope);
        self.check_result(queue.inspect_plan(source, limits, request))
    }

    pub fn locate_divergence(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        attempt_count: u32,
    ) -> CliResult<Option<Divergence>> {
        self.check_result(self.queue.locate_divergence(source, limits, attempt_count))
    }

    pub fn resume_shrink(
        &self,
        plan: &Plan,
        limits: ExecutionLimits,
        state: ShrinkState,
        observe_progress: ProgressObserver<'_>,
    ) -> ShrinkResult {
        self.check_result(resume_shrink(
            &self.queue,
            plan,
            limits,
            ShrinkDepth::Thorough,
            state,
            observe_progress,
        ))
    }

    pub fn shrink_hang(&self, source: PlanSource<'_>, limits: ExecutionLimits) -> ShrinkResult {
        self.check_result(self.queue.shrink_hang(source, limits))
    }
}

/// Returns the error of the farm instead of `result` if one has ended a task of `queue`.
fn check_farm_error<T>(
    queue: Option<&OwnedQueue>,
    result: Result<T, ExecutorError>,
) -> CliResult<T> {
    match queue.and_then(OwnedQueue::find_farm_error) {
        Some(error) => Err(error.into()),
        None => Ok(result?),
    }
}

/// Returns the level that a campaign submitted here would have, or `full` for another platform's build.
fn choose_containment_level(build: &Build) -> CliResult<ContainmentLevel> {
    match Executor::start(build, None) {
        Ok(executor) => Ok(executor.get_description().containment_level),
        Err(ExecutorError::IncompatibleHost(_)) => Ok(ContainmentLevel::Full),
        Err(error) => Err(error.into()),
    }
}
