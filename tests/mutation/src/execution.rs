//! Executes seeds on a mutant as a worker does.

use anyhow::{Context, Result, bail};
use syncsim_core::id::Seed;
use syncsim_core::result::Outcome;
use syncsim_executor::{Build, Executor, ExecutorError, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_runner::{Attempt, ExecutionLimits};

use crate::record::Detection;

/// The name of the preset `quick` when the engine declares its optional faults.
pub const OPTIONAL_FAULTS_PRESET: &str = "quick with optional faults";

pub struct Preset {
    name: &'static str,
    scenario: Scenario,
    /// The engine options that are set to `true`.
    enabled_options: &'static [&'static str],
}

impl Preset {
    pub fn load(name: &'static str) -> Result<Self> {
        let scenario = Scenario::get_preset(name).with_context(|| format!("no preset {name}"))?;
        Ok(Self {
            name,
            scenario,
            enabled_options: &[],
        })
    }

    pub fn load_with_optional_faults(fault_options: &'static [&'static str]) -> Result<Self> {
        Ok(Self {
            name: OPTIONAL_FAULTS_PRESET,
            enabled_options: fault_options,
            ..Self::load("quick")?
        })
    }

    fn start_executor(&self, build: &Build) -> Result<Executor, ExecutorError> {
        let mut options = build.get_options().clone();
        for &name in self.enabled_options {
            options.insert(name.into(), "true".into());
        }
        let mut executor = Executor::start(&build.replace_options(&options)?, None)?;
        executor.locate_hangs(false);
        Ok(executor)
    }

    /// Returns `None` if `seed` passes.
    fn execute_seed(&self, executor: &mut Executor, seed: u64) -> Result<Option<Detection>> {
        let source = PlanSource::Seed(&self.scenario, Seed(seed));
        let outcome = match executor.execute(source, ExecutionLimits::default())? {
            Attempt::Completed(report) => report.result.outcome,
            Attempt::Failed(attempt) => Outcome::HarnessError(attempt.into()),
        };
        let (cause, message) = match outcome {
            Outcome::Pass => return Ok(None),
            Outcome::Fail(violation) => (
                violation.oracle.to_string(),
                format!("{}: {}", violation.kind, violation.message),
            ),
            Outcome::HarnessError(error) => (error.reason.to_string(), error.message),
        };
        Ok(Some(Detection {
            preset: self.name.into(),
            seed,
            cause,
            message,
        }))
    }
}

/// A started mutant, with the unmodified engine to compare it with.
pub struct Subject<'a> {
    executor: Executor,
    original: &'a Build,
    preset: &'a Preset,
}

impl<'a> Subject<'a> {
    pub fn start(mutant: &Build, original: &'a Build, preset: &'a Preset) -> Result<Self> {
        Ok(Self {
            executor: preset.start_executor(mutant)?,
            original,
            preset,
        })
    }

    /// Returns `None` if the mutant passes `seed`, and an error if the original does not either.
    pub fn test_seed(&mut self, seed: u64) -> Result<Option<Detection>> {
        let preset = self.preset;
        let detection = preset.execute_seed(&mut self.executor, seed)?;
        if detection.is_some()
            && let Some(failure) =
                preset.execute_seed(&mut preset.start_executor(self.original)?, seed)?
        {
            bail!("the unmodified engine does not pass: {failure:?}");
        }
        Ok(detection)
    }
}
