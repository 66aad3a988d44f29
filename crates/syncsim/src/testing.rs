//! Runs seeds and saved failures through a runner from `cargo test`, without the `syncsim` command.
//!
//! The assertions are about outcomes, because a rebuild may change trace hashes.
//!
//! ```no_run
//! use syncsim::testing::TestRunner;
//!
//! // In an integration test this is `env!("CARGO_BIN_EXE_my-engine")`.
//! let runner_path = "target/debug/my-engine";
//! let mut runner = TestRunner::start(runner_path, &[]);
//! runner.assert_seeds_pass("scenario.toml", 0..100);
//! runner.assert_saved_failures_pass("regressions");
//! ```

use std::fmt::Display;
use std::path::{Path, PathBuf};

use syncsim_core::engine::EngineOptions;
use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::plan::Plan;
use syncsim_core::result::{ExecutionResult, HarnessError, Oracle, Outcome};
use syncsim_generator::scenario::Scenario;
use syncsim_runner::failure::{Failure, FailureDirectory, MAX_FAILURE_FILE_BYTES, ShrunkFailure};
use syncsim_runner::hang::HANG_KIND;
use syncsim_runner::plan_contract::check_plan_contract;
use syncsim_runner::protocol::{EngineConfiguration, RunnerError, TaskSettings};
use syncsim_runner::retry::repeat_attempts;
use syncsim_runner::server_pair::ServerPair;
use syncsim_runner::session::{PlanSource, Session};
use syncsim_runner::text_file::read_text_file;
use syncsim_runner::{Attempt, create_error_result};
use syncsim_sandbox::RunnerProcess;

/// A started runner. Its methods panic when their assertion does not hold or an input is invalid.
///
/// Each plan is executed twice, under the same containment as in a campaign.
pub struct TestRunner {
    session: Session,
    runner_path: PathBuf,
    options: EngineOptions,
    ignores_saved_options: bool,
    /// The arguments that select this engine on the command line.
    engine_arguments: String,
}

impl TestRunner {
    /// Starts the binary that calls [`define_main!`](crate::define_main), with engine options.
    #[track_caller]
    pub fn start(runner_path: impl AsRef<Path>, options: &[(&str, &str)]) -> Self {
        let options = options
            .iter()
            .map(|&(key, value)| (key.into(), value.into()));
        Self::start_with_options(runner_path.as_ref(), options.collect())
    }

    /// Executes failure files without the engine options that they record. By default those apply,
    /// unless [`Self::start`] was given their key.
    #[must_use]
    pub fn ignore_saved_options(mut self) -> Self {
        self.ignores_saved_options = true;
        self
    }

    #[track_caller]
    fn start_with_options(runner_path: &Path, options: EngineOptions) -> Self {
        let configuration = EngineConfiguration {
            options: options.clone(),
            ..EngineConfiguration::default()
        };
        let session =
            RunnerProcess::start(runner_path, ".".as_ref(), None).and_then(|(process, report)| {
                let platform = format!("{}-{}", std::env::consts::ARCH, std::env::consts::OS);
                let path = runner_path.to_owned();
                let level = Some(report.level);
                let start_server = move || Ok(RunnerProcess::start(&path, ".".as_ref(), level)?.0);
                let servers = ServerPair::new(process, start_server);
                Session::start(Box::new(servers), &configuration, platform, report.level)
            });
        let mut engine_arguments = format!("--engine {}", quote_argument(runner_path.display()));
        engine_arguments.extend(options.iter().map(|(key, value)| {
            format!(
                " --engine-option {}",
                quote_argument(format_args!("{key}={value}"))
            )
        }));
        Self {
            session: require_value(session, runner_path),
            runner_path: runner_path.to_owned(),
            options,
            ignores_saved_options: false,
            engine_arguments,
        }
    }

    /// Asserts that every seed passes. `scenario` is the name of a preset or the path of a file.
    #[track_caller]
    pub fn assert_seeds_pass(
        &mut self,
        scenario: impl AsRef<Path>,
        seeds: impl IntoIterator<Item = u64>,
    ) {
        let path = scenario.as_ref();
        let scenario = match path.to_str().and_then(Scenario::get_preset) {
            Some(preset) => preset,
            None => require_value(Scenario::parse(&read_file(path)), path),
        };
        let mut seeds = seeds.into_iter().peekable();
        assert!(seeds.peek().is_some(), "`seeds` is empty");
        for seed in seeds {
            let replay_arguments = format!(
                "--seed {seed} --scenario {}",
                quote_argument(path.display())
            );
            let result = self.execute_twice(PlanSource::Seed(&scenario, Seed(seed)));
            self.assert_outcome(result, None, &replay_arguments);
        }
    }

    /// Asserts that the plan of a failure file, or of every `*.json` in a directory, now passes.
    ///
    /// It executes the shrunk plan, or the seed's whole plan if the failure was not shrunk. No variant
    /// of a shrunk plan may have the saved failure either, because a rebuild can change the timing. The
    /// directory may be empty, as it is in a new project.
    #[track_caller]
    pub fn assert_saved_failures_pass(&mut self, path: impl AsRef<Path>) {
        self.assert_saved_failures(path.as_ref(), false);
    }

    /// Asserts that the same plans, or their variants, still fail their saved oracle, as those of a
    /// known bug do. There must be at least one.
    #[track_caller]
    pub fn assert_saved_failures_fail(&mut self, path: impl AsRef<Path>) {
        self.assert_saved_failures(path.as_ref(), true);
    }

    #[track_caller]
    fn assert_saved_failures(&mut self, path: &Path, expects_failure: bool) {
        let paths = list_failure_files(path);
        assert!(
            !expects_failure || !paths.is_empty(),
            "{} contains no failure file (*.json)",
            path.display()
        );
        for path in paths {
            let failure = require_value(Failure::from_json(&read_file(&path)), &path);
            let options = failure.merge_engine_options(&self.options);
            let mut replay_arguments = quote_argument(path.display());
            let runner = if self.ignores_saved_options {
                replay_arguments += " --ignore-saved-options";
                &mut *self
            } else if options == self.options {
                &mut *self
            } else {
                &mut Self::start_with_options(&self.runner_path, options)
            };
            // The whole plan of a masked failure's seed has another failure than its shrunk plan.
            let (result, violation) = match &failure.shrunk_failure {
                Some(shrunk) => (runner.execute_shrunk_plan(shrunk), &shrunk.violation),
                None => (
                    runner.execute_twice(PlanSource::Seed(&failure.scenario, failure.seed)),
                    &failure.violation,
                ),
            };
            let expected_oracle = expects_failure.then_some(violation.oracle);
            runner.assert_outcome(result, expected_oracle, &replay_arguments);
        }
    }

    /// If the plan of `saved` passes, returns the result of a variant that fails alike, if there is one.
    fn execute_shrunk_plan(&mut self, saved: &ShrunkFailure) -> Result<ExecutionResult, NoVerdict> {
        let result = self.execute_twice(PlanSource::Plan(&saved.plan))?;
        if result.outcome != Outcome::Pass || saved.violation.kind == HANG_KIND {
            return Ok(result);
        }
        let contract = self.session.get_description().contract.clone();
        let execute_plan = |plan: &Plan| self.execute_once(PlanSource::Plan(plan));
        match saved.find_failing_variant(&contract, result.event_count, execute_plan)? {
            Some(variant) => self.execute_twice(PlanSource::Plan(&variant)),
            None => Ok(result),
        }
    }

    fn execute_once(&mut self, source: PlanSource<'_>) -> Result<Attempt, RunnerError> {
        repeat_attempts(Default::default(), |limits| {
            let settings = TaskSettings {
                limits,
                ..TaskSettings::default()
            };
            self.session.execute_to_end(source, settings, |_| {})
        })
    }

    fn execute_twice(&mut self, source: PlanSource<'_>) -> Result<ExecutionResult, NoVerdict> {
        if let PlanSource::Plan(plan) = source
            && let Err(mismatch) =
                check_plan_contract(plan, &self.session.get_description().contract)
        {
            return Ok(create_error_result(mismatch.into()));
        }
        let mut execute = || match self.execute_once(source)? {
            Attempt::Completed(report) => Ok(report.result),
            Attempt::Failed(attempt) => Err(NoVerdict::FailedAttempt(attempt.into())),
        };
        let first = execute()?;
        let second = execute()?;
        if first.get_fingerprint() != second.get_fingerprint() {
            return Err(NoVerdict::Mismatch(first.trace_hash, second.trace_hash));
        }
        Ok(first)
    }

    #[track_caller]
    fn assert_outcome(
        &self,
        result: Result<ExecutionResult, NoVerdict>,
        expected_oracle: Option<Oracle>,
        replay_arguments: &str,
    ) {
        let actual = match result.map(|result| result.outcome) {
            Ok(Outcome::Pass) if expected_oracle.is_none() => return,
            Ok(Outcome::Fail(violation)) if expected_oracle == Some(violation.oracle) => return,
            Ok(Outcome::Pass) => "a pass".into(),
            Ok(Outcome::Fail(violation)) => {
                format!(
                    "a failure of the {} oracle: {}",
                    violation.oracle, violation.message
                )
            }
            Ok(Outcome::HarnessError(error)) => {
                format!("the harness error {}: {}", error.reason, error.message)
            }
            Err(error) => format!("no verdict: {error}"),
        };
        let expected = expected_oracle.map_or("a pass".into(), |oracle| {
            format!("a failure of the {oracle} oracle")
        });
        panic!(
            "expected {expected}, but got {actual}\nreplay it with: syncsim replay {replay_arguments} {}",
            self.engine_arguments
        );
    }
}

/// Quotes `argument` for a POSIX shell.
fn quote_argument(argument: impl Display) -> String {
    let text = argument.to_string();
    match (text.chars())
        .all(|character| character.is_alphanumeric() || "/._-=,".contains(character))
    {
        true => text,
        false => format!("'{}'", text.replace('\'', r"'\''")),
    }
}

#[track_caller]
fn require_value<T>(result: Result<T, impl Display>, path: &Path) -> T {
    match result {
        Ok(value) => value,
        Err(error) => panic!("{}: {error}", path.display()),
    }
}

#[track_caller]
fn read_file(path: &Path) -> String {
    require_value(read_text_file(path, MAX_FAILURE_FILE_BYTES), path)
}

#[track_caller]
fn list_failure_files(path: &Path) -> Vec<PathBuf> {
    if !path.is_dir() {
        return vec![path.into()];
    }
    require_value(FailureDirectory::read(path), path).failure_paths
}

/// Why two executions of a plan gave no outcome.
#[derive(Debug, thiserror::Error)]
enum NoVerdict {
    #[error("{}: {}", .0.reason, .0.message)]
    FailedAttempt(HarnessError),
    #[error(transparent)]
    Runner(#[from] RunnerError),
    #[error("nondeterminism: two executions differ, with the trace hashes {0} and {1}")]
    Mismatch(TraceHash, TraceHash),
}
