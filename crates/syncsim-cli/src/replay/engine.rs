//! The build of a subject, started on this machine or on a farm's workers.

use std::ops::ControlFlow;
use std::path::Path;

use syncsim_core::plan::Plan;
use syncsim_core::trace::TraceRecord;
use syncsim_executor::{
    Build, Executor, ExecutorError, PlanSource, ShrinkControl, locate_divergence,
};
use syncsim_runner::plan_contract::check_plan_contract;
use syncsim_runner::{
    Attempt, ContainmentLevel, Divergence, EngineDescription, ExecutionLimits, FailedAttempt,
};
use syncsim_runner::{ExecutionReport, create_error_result};
use syncsim_shrink::{ShrinkOptions, ShrinkOutcome, ShrinkState};
use syncsim_task::resume_shrink_on_queue;
use tokio::runtime::Runtime;

use crate::campaign::{FarmConnection, WAITING_RETRY_TIMEOUT};
use crate::engine::Engine;
use crate::error::{CliError, CliResult};
use crate::runtime::{CLIENT_THREAD_COUNT, create_runtime};
use crate::task::{DispatchOptions, OwnedQueue};

/// The inner error is a failed attempt.
type ShrinkResult = CliResult<Result<ShrinkOutcome, FailedAttempt>>;

pub struct SubjectEngine {
    pub build: Build,
    pub description: EngineDescription,
    site: Site,
}

enum Site {
    Local(Engine),
    /// The queue closes before its runtime ends.
    Farm {
        queue: Box<OwnedQueue>,
        _runtime: Runtime,
    },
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
                site: Site::Local(engine),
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
                ..DispatchOptions::default()
            };
            CliResult::Ok(OwnedQueue::new(options, &build, level, None))
        })?;
        Ok(Self {
            build,
            description: queue.check_farm_error(queue.describe_engine())?,
            site: Site::Farm {
                queue: Box::new(queue),
                _runtime: runtime,
            },
        })
    }

    pub fn get_local_engine(&self) -> CliResult<&Engine> {
        match &self.site {
            Site::Local(engine) => Ok(engine),
            Site::Farm { .. } => Err(CliError::InvalidInput(
                "this needs the build on this machine; omit --farm".to_owned(),
            )),
        }
    }

    pub fn resolve_plan(&self, source: PlanSource<'_>) -> CliResult<Plan> {
        match &self.site {
            Site::Local(engine) => engine.use_executor(|executor| executor.resolve_plan(source)),
            Site::Farm { queue, .. } => queue.check_farm_error(queue.resolve_plan(source)),
        }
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
        shows_output: bool,
    ) -> CliResult<Attempt> {
        if let Some(attempt) = self.refuse_undeclared_steps(source) {
            return Ok(attempt);
        }
        match &self.site {
            Site::Local(engine) => engine.use_executor_with_output(shows_output, |executor| {
                executor.execute(source, limits)
            }),
            Site::Farm { queue, .. } => queue.check_farm_error(queue.execute_plan(source, limits)),
        }
    }

    /// Returns `None` if `visit_record` ended the execution early.
    pub fn trace_plan(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        visit_record: &mut dyn FnMut(TraceRecord<'_>) -> ControlFlow<()>,
    ) -> CliResult<Option<Attempt>> {
        if let Some(attempt) = self.refuse_undeclared_steps(source) {
            return Ok(Some(attempt));
        }
        match &self.site {
            Site::Local(engine) => engine.use_executor_with_output(true, |executor| {
                executor.trace(source, limits, visit_record)
            }),
            Site::Farm { queue, .. } => {
                queue.check_farm_error(queue.trace_plan(source, limits, visit_record))
            }
        }
    }

    pub fn locate_divergence(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        attempt_count: u32,
    ) -> CliResult<Option<Divergence>> {
        let level = Some(self.description.containment_level);
        Ok(match &self.site {
            Site::Local(_) => locate_divergence(&self.build, level, source, limits, attempt_count)?,
            Site::Farm { queue, .. } => {
                queue.check_farm_error(queue.locate_divergence(source, limits, attempt_count))?
            }
        })
    }

    pub fn resume_shrink(
        &self,
        plan: &Plan,
        limits: ExecutionLimits,
        options: ShrinkOptions,
        state: ShrinkState,
        control: &mut dyn ShrinkControl,
    ) -> ShrinkResult {
        match &self.site {
            Site::Local(engine) => engine.use_executor(|executor| {
                executor.resume_shrink(plan, limits, options, state, control)
            }),
            Site::Farm { queue, .. } => queue.check_farm_error(resume_shrink_on_queue(
                queue, plan, limits, options, state, control,
            )),
        }
    }

    pub fn shrink_hang(&self, source: PlanSource<'_>, limits: ExecutionLimits) -> ShrinkResult {
        match &self.site {
            Site::Local(engine) => {
                engine.use_executor(|executor| executor.shrink_hang(source, limits))
            }
            Site::Farm { queue, .. } => queue.check_farm_error(queue.shrink_hang(source, limits)),
        }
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
