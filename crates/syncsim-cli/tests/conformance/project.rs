//! Builds a project of the repository once, and executes seeds on it.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use syncsim_core::id::Seed;
use syncsim_core::result::{ExecutionResult, Outcome, Violation};
use syncsim_executor::{Build, Executor, ExecutorError, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_project::{BuildTarget, build_project};
use syncsim_runner::{Attempt, ExecutionLimits};

pub struct Project {
    directory: &'static str,
    target: BuildTarget,
    build: OnceLock<Build>,
}

impl Project {
    /// `directory` is relative to the repository's root.
    pub const fn new(directory: &'static str, target: BuildTarget) -> Self {
        Self {
            directory,
            target,
            build: OnceLock::new(),
        }
    }

    pub fn get_build(&self) -> &Build {
        let directory = resolve_path(self.directory);
        (self.build)
            .get_or_init(|| build_project(&directory, self.target, &Default::default()).unwrap())
    }

    pub fn start_executor(&self, options: &[(&str, &str)]) -> Result<Executor, ExecutorError> {
        start_executor(self.get_build(), options)
    }
}

pub fn start_executor(build: &Build, options: &[(&str, &str)]) -> Result<Executor, ExecutorError> {
    let options = options
        .iter()
        .map(|&(key, value)| (key.into(), value.into()));
    Executor::start(&build.replace_options(&options.collect())?, None)
}

pub fn resolve_path(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(path)
}

pub fn read_scenario(path: &str) -> Scenario {
    Scenario::parse(&std::fs::read_to_string(resolve_path(path)).unwrap()).unwrap()
}

/// Two clients and three edits without faults.
pub fn create_minimal_scenario() -> Scenario {
    Scenario::parse("version = 1\nclient_count = 2\nedit_count = 3\nduration = '1m'").unwrap()
}

pub fn execute_source(executor: &mut Executor, source: PlanSource<'_>) -> ExecutionResult {
    match executor
        .execute(source, ExecutionLimits::default())
        .unwrap()
    {
        Attempt::Completed(report) => report.result,
        Attempt::Failed(attempt) => panic!("the attempt failed: {}", attempt.message),
    }
}

pub fn execute_seed(executor: &mut Executor, scenario: &Scenario, seed: u64) -> ExecutionResult {
    execute_source(executor, PlanSource::Seed(scenario, Seed(seed)))
}

/// Returns the first seed below `seed_count` that fails, and its violation.
pub fn find_failure(
    executor: &mut Executor,
    scenario: &Scenario,
    seed_count: u64,
) -> (Seed, Violation) {
    (0..seed_count)
        .find_map(
            |seed| match execute_seed(executor, scenario, seed).outcome {
                Outcome::Pass => None,
                Outcome::Fail(violation) => Some((Seed(seed), *violation)),
                Outcome::HarnessError(error) => panic!("seed {seed}: {}", error.message),
            },
        )
        .unwrap_or_else(|| panic!("all {seed_count} seeds passed"))
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in {text:?}");
}
