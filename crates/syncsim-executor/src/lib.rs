//! Starts a build, native or wasm, and executes plans on it. All calls block.
#![allow(unused_variables)]

use std::ops::ControlFlow;
use std::path::Path;

use syncsim_core::engine::EngineOptions;
use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_core::runner::{
    Attempt, BuildDigest, ContainmentLevel, EngineDescription, ExecutionLimits, FailedAttempt,
};
use syncsim_core::scenario::Scenario;
use syncsim_core::shrink::{ShrinkOptions, ShrinkOutcome};
use syncsim_core::trace::TraceRecord;

#[derive(Debug, thiserror::Error)]
pub enum ExecutorError {
    /// Not a build or runner, an invalid engine option, or a scenario that the engine cannot run.
    #[error("{0}")]
    InvalidInput(String),
    /// The host cannot run this platform or containment level.
    #[error("{0}")]
    IncompatibleHost(String),
    /// A fault of the host, such as a killed runner. It says nothing about the seed.
    #[error("{0}")]
    Host(String),
}

/// One file that holds a runner, its engine options and its files. Clones share the bytes.
#[derive(Clone)]
pub struct Build {}

impl Build {
    /// Reads a build file, or wraps a bare runner.
    pub fn open(path: &Path) -> Result<Self, ExecutorError> {
        todo!()
    }
    pub fn from_bytes(bytes: Vec<u8>) -> Result<Self, ExecutorError> {
        todo!()
    }
    /// Returns the build with exactly these engine options.
    pub fn replace_options(&self, options: &EngineOptions) -> Result<Self, ExecutorError> {
        todo!()
    }
    pub fn get_options(&self) -> &EngineOptions {
        todo!()
    }
    pub fn get_bytes(&self) -> &[u8] {
        todo!()
    }
    /// The BLAKE3 digest of `get_bytes`.
    pub fn get_digest(&self) -> BuildDigest {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BuildTarget {
    Native,
    Wasm,
}

/// Compiles a Cargo project, or bundles a TypeScript one.
pub fn build_project(
    directory: &Path,
    target: BuildTarget,
    is_debug: bool,
) -> Result<Build, ExecutorError> {
    todo!()
}

/// What to execute.
#[derive(Clone, Copy, Debug)]
pub enum PlanSource<'a> {
    /// The build's own generator makes the plan.
    Seed(&'a Scenario, Seed),
    Plan(&'a Plan),
}

/// A started runner that executes one plan at a time. It is `Send`; dropping it ends the runner.
pub struct Executor {}

impl Executor {
    /// Starts the runner at `containment_level`, or at the best level that the host has.
    pub fn start(
        build: &Build,
        containment_level: Option<ContainmentLevel>,
    ) -> Result<Self, ExecutorError> {
        todo!()
    }
    pub fn get_description(&self) -> &EngineDescription {
        todo!()
    }
    pub fn generate_plan(
        &mut self,
        scenario: &Scenario,
        seed: Seed,
    ) -> Result<Plan, ExecutorError> {
        todo!()
    }
    pub fn execute(
        &mut self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
    ) -> Result<Attempt, ExecutorError> {
        todo!()
    }
    /// Streams the trace. Returns `None` if `visit_record` ended the execution early.
    pub fn trace(
        &mut self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        visit_record: &mut dyn FnMut(TraceRecord<'_>) -> ControlFlow<()>,
    ) -> Result<Option<Attempt>, ExecutorError> {
        todo!()
    }
    /// The inner error means that the original plan gave no result.
    pub fn shrink(
        &mut self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        options: ShrinkOptions,
    ) -> Result<Result<ShrinkOutcome, FailedAttempt>, ExecutorError> {
        todo!()
    }
}
