//! Executes plans on the reference engine as a worker does: contained, with one fork each.

use std::sync::LazyLock;

use rustix::time::{ClockId, clock_gettime};
use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_core::result::{HarnessError, HarnessErrorReason, Outcome};
use syncsim_executor::{Build, Executor, ExecutorError, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_reference::Bug;
use syncsim_runner::{Attempt, ExecutionLimits};
use syncsim_shrink::{ShrinkDepth, ShrinkOutcome};
use syncsim_task::{InlineBackend, SharedExecutor, shrink_plan};

static REFERENCE_BUILD: LazyLock<Build> = LazyLock::new(|| exit_on_error(Build::open_reference()));

pub struct Runner(SharedExecutor);

/// A fault of the host would falsify the figures, so it ends the benchmark.
fn exit_on_error<T>(result: Result<T, ExecutorError>) -> T {
    result.unwrap_or_else(|error| {
        eprintln!("error: {error}");
        std::process::exit(2)
    })
}

/// `enabled_options` are the engine options that get the value `true`.
pub fn create_build(bugs: &[Bug], enabled_options: &[String]) -> Build {
    let names: Vec<_> = bugs.iter().map(Bug::to_string).collect();
    let bug_option = (!bugs.is_empty()).then(|| ("bug".to_owned(), names.join(",")));
    let options = enabled_options
        .iter()
        .map(|name| (name.clone(), "true".to_owned()));
    exit_on_error(REFERENCE_BUILD.replace_options(&options.chain(bug_option).collect()))
}

impl Runner {
    /// Starts the engine without a bug. It accepts the plans of every bug, also those with queries, clones or slow links.
    pub fn start_correct_engine(plan: &Plan) -> Self {
        // That option changes the retries, which the plans of the other bugs should not meet.
        let has_limits = !plan.list_bandwidth_limits().is_empty();
        let options = [
            ("subscriptions".to_owned(), "true".to_owned()),
            ("clones".to_owned(), "true".to_owned()),
            ("bandwidth".to_owned(), has_limits.to_string()),
        ];
        let build = exit_on_error(REFERENCE_BUILD.replace_options(&options.into()));
        Self(exit_on_error(Executor::start(&build, None)).into())
    }

    pub fn start(bugs: &[Bug], enabled_options: &[String]) -> Self {
        let build = create_build(bugs, enabled_options);
        Self(exit_on_error(Executor::start(&build, None)).into())
    }

    /// Returns the outcome and the CPU seconds that it took.
    pub fn execute_seed(&mut self, scenario: &Scenario, seed: Seed) -> (Outcome, f64) {
        self.measure_cpu_time(|runner| runner.execute_source(PlanSource::Seed(scenario, seed)))
    }

    pub fn execute_plan(&mut self, plan: &Plan) -> Outcome {
        self.execute_source(PlanSource::Plan(plan))
    }

    /// Returns the outcome and the CPU seconds that it took.
    pub fn shrink_seed(&mut self, scenario: &Scenario, seed: Seed) -> (Option<ShrinkOutcome>, f64) {
        let source = PlanSource::Seed(scenario, seed);
        let limits = ExecutionLimits::default();
        self.measure_cpu_time(|runner| {
            let queue = InlineBackend::new(runner.0.clone(), 0).into();
            exit_on_error(shrink_plan(&queue, source, limits, ShrinkDepth::Fine)).ok()
        })
    }

    fn execute_source(&mut self, source: PlanSource<'_>) -> Outcome {
        match exit_on_error(
            self.0
                .lock_executor()
                .execute(source, ExecutionLimits::default()),
        ) {
            Attempt::Completed(report) => report.result.outcome,
            Attempt::Failed(attempt) => Outcome::HarnessError(HarnessError {
                reason: HarnessErrorReason::AttemptsExhausted,
                message: attempt.message,
            }),
        }
    }

    /// Counts the runner's processes and this thread, which runs the shrinker.
    fn measure_cpu_time<T>(&mut self, run: impl FnOnce(&mut Self) -> T) -> (T, f64) {
        let read_seconds = |runner: &Self| {
            let time = clock_gettime(ClockId::ThreadCPUTime);
            time.tv_sec as f64
                + time.tv_nsec as f64 / 1e9
                + runner.0.lock_executor().get_total_cpu_micros() as f64 / 1e6
        };
        let start = read_seconds(self);
        (run(self), read_seconds(self) - start)
    }
}
