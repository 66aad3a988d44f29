//! `syncsim check`: a few short executions that show whether a campaign is worth starting.

mod report;

use std::path::Path;

use rayon::prelude::*;
use syncsim::runtime::tokio_calls::find_tokio_calls;
use syncsim_core::id::Seed;
use syncsim_core::plan::{Action, Plan};
use syncsim_core::result::{Coverage, HarnessError, HarnessErrorReason, Outcome};
use syncsim_core::time::VirtualDuration;
use syncsim_executor::{Executor, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_report::summary::list_contract_exclusions;
use syncsim_runner::retry::RetryScope;
use syncsim_runner::{Attempt, AttemptFailureCause, ExecutionLimits, ExecutionReport};
use walkdir::WalkDir;

use self::report::{CheckReport, SAMPLE_SEED_COUNT, SampleReport, format_report};
use crate::arguments::CheckArguments;
use crate::engine::Engine;
use crate::error::{CliResult, ExitStatus};
use crate::terminal::print_result;

const CHECK_VERSION: u32 = 1;
const FAULT_FREE_EDIT_COUNT: usize = 100;
/// It exceeds the default handler timeout, so that a hang is located.
const DEFAULT_CPU_TIMEOUT_MILLIS: u64 = 15_000;

pub fn run_check(arguments: &CheckArguments) -> CliResult<ExitStatus> {
    arguments.jobs.start_thread_pool()?;
    let scenario = arguments.scenario.load_scenario()?;
    let engine = arguments.engine.start_engine()?;
    let default_limits = ExecutionLimits {
        cpu_timeout_millis: DEFAULT_CPU_TIMEOUT_MILLIS,
        ..ExecutionLimits::default()
    };
    let limits = arguments.engine.override_limits(default_limits);
    let plan = remove_faults(
        engine
            .queue
            .resolve_plan(PlanSource::Seed(&scenario, Seed(0)))?,
    );
    let fault_free_outcome = execute_twice(&engine, &plan, limits)?;
    let sample = (fault_free_outcome == Outcome::Pass)
        .then(|| sample_seeds(&engine, &scenario, limits))
        .transpose()?;
    let status = (sample.as_ref()).map_or((&fault_free_outcome).into(), SampleReport::get_status);
    let report = CheckReport {
        version: CHECK_VERSION,
        outcome: status.get_outcome_name(),
        missing_mechanisms: list_missing_mechanisms(&engine.executor.lock_executor()),
        contract_exclusions: list_contract_exclusions(&scenario, &engine.description.contract),
        tokio_calls: arguments
            .engine
            .engine
            .iter()
            .flat_map(|path| list_tokio_calls(&path.join("src")))
            .collect(),
        engine: engine.description.clone(),
        fault_free_outcome,
        sample,
    };
    print_result(arguments.json, &report, || format_report(&report))?;
    Ok(status)
}

fn list_missing_mechanisms(executor: &Executor) -> Vec<String> {
    let mechanisms = executor
        .get_mechanisms()
        .iter()
        .filter(|mechanism| !mechanism.is_working);
    mechanisms
        .map(|mechanism| format!("not working on this host: {}", mechanism.name))
        .collect()
}

fn list_tokio_calls(source_directory: &Path) -> Vec<String> {
    let entries = WalkDir::new(source_directory)
        .sort_by_file_name()
        .into_iter()
        .flatten();
    let mut lines = Vec::new();
    for entry in entries.filter(|entry| {
        entry
            .path()
            .extension()
            .is_some_and(|extension| extension == "rs")
    }) {
        let source = std::fs::read_to_string(entry.path()).unwrap_or_default();
        lines.extend(find_tokio_calls(&source).into_iter().map(|call| {
            format!(
                "{}:{}: {} needs a tokio runtime; use {}",
                entry.path().display(),
                call.line_number,
                call.path,
                call.replacement
            )
        }));
    }
    lines
}

fn remove_faults(mut plan: Plan) -> Plan {
    plan.steps
        .retain(|step| matches!(step.action, Action::Edit(_)));
    plan.steps.truncate(FAULT_FREE_EDIT_COUNT);
    // Without faults all clients stay online, so a long plan would consist of their heartbeats.
    for (step, index) in plan.steps.iter_mut().zip(1..) {
        step.at = step.at.min(VirtualDuration::from_secs(index).into());
    }
    plan.barrier = plan.steps.last().map(|step| step.at).unwrap_or_default();
    plan
}

fn execute_source(
    engine: &Engine,
    source: PlanSource<'_>,
    limits: ExecutionLimits,
) -> CliResult<Attempt> {
    let queue = engine
        .queue
        .with_retry_scope(RetryScope::HostFaultsAndLimits);
    Ok(queue.execute_plan(source, limits)?)
}

fn execute_twice(engine: &Engine, plan: &Plan, limits: ExecutionLimits) -> CliResult<Outcome> {
    let execute_plan = || execute_source(engine, PlanSource::Plan(plan), limits);
    let (first, second) = rayon::join(execute_plan, execute_plan);
    Ok(merge_attempts(first?, second?))
}

fn merge_attempts(first: Attempt, second: Attempt) -> Outcome {
    let (reason, message) = match (first, second) {
        (Attempt::Completed(first), Attempt::Completed(second)) => {
            let [first, second] = [first, second].map(|report| report.result);
            if first.get_fingerprint() == second.get_fingerprint()
                || matches!(first.outcome, Outcome::HarnessError(_))
            {
                return first.outcome;
            }
            (
                HarnessErrorReason::Nondeterminism,
                "Two executions differed; syncsim replay --seed 0 locates the difference."
                    .to_owned(),
            )
        }
        (Attempt::Failed(attempt), _) | (_, Attempt::Failed(attempt)) => {
            return Outcome::HarnessError(attempt.into());
        }
    };
    Outcome::HarnessError(HarnessError { reason, message })
}

fn sample_seeds(
    engine: &Engine,
    scenario: &Scenario,
    limits: ExecutionLimits,
) -> CliResult<SampleReport> {
    let execute_seed =
        |seed| execute_source(engine, PlanSource::Seed(scenario, Seed(seed)), limits);
    let attempts: Vec<Attempt> = (0..SAMPLE_SEED_COUNT)
        .into_par_iter()
        .map(execute_seed)
        .collect::<CliResult<_>>()?;
    Ok(summarize_attempts(attempts))
}

/// `attempts` are those of the seeds from 0 on.
fn summarize_attempts(attempts: Vec<Attempt>) -> SampleReport {
    let mut sample = SampleReport::default();
    let mut coverage = Coverage::default();
    let mut total_cpu_micros = 0;
    for (attempt, seed) in attempts.into_iter().zip(0..) {
        let ExecutionReport {
            result,
            cpu_micros,
            peak_memory_bytes,
            ..
        } = match attempt {
            Attempt::Completed(report) => *report,
            Attempt::Failed(attempt) => {
                total_cpu_micros += attempt.cpu_micros;
                if attempt.cause == AttemptFailureCause::CpuTimeout {
                    sample.timeout_count += 1;
                } else {
                    sample.record_outcome(Seed(seed), Outcome::HarnessError(attempt.into()));
                }
                continue;
            }
        };
        total_cpu_micros += cpu_micros;
        sample.peak_memory_bytes = sample.peak_memory_bytes.max(peak_memory_bytes);
        sample.event_count += result.event_count;
        coverage.merge(&result.coverage);
        sample.record_outcome(Seed(seed), result.outcome);
    }
    sample.mean_cpu_seconds = total_cpu_micros as f64 / 1e6 / SAMPLE_SEED_COUNT as f64;
    if let Some((name, count)) = coverage
        .timer_counts
        .into_iter()
        .max_by_key(|&(_, count)| count)
    {
        (sample.busiest_timer, sample.busiest_timer_count) = (Some(name), count);
    }
    sample
}

#[cfg(test)]
mod tests {
    use syncsim_core::id::TraceHash;
    use syncsim_core::result::{ExecutionResult, Oracle, Violation};
    use syncsim_runner::FailedAttempt;

    use super::*;

    fn create_attempt(outcome: &Outcome, trace_hash: u128) -> Attempt {
        Attempt::Completed(Box::new(ExecutionReport {
            result: ExecutionResult {
                outcome: outcome.clone(),
                trace_hash: TraceHash(trace_hash),
                client_count: 2,
                edit_count: 1,
                event_count: 9,
                coverage: Coverage::default(),
            },
            checkpoints: Default::default(),
            cpu_micros: 1,
            peak_memory_bytes: 1,
        }))
    }

    #[test]
    fn executions_that_differ_are_a_harness_error_in_either_order() {
        let pass = &Outcome::Pass;
        let fail = &Outcome::Fail(Violation::new(Oracle::Model, "", ""));
        for (first, second, second_hash, expected) in [
            (pass, pass, 0, ExitStatus::Success),
            (fail, fail, 0, ExitStatus::Failure),
            (fail, fail, 1, ExitStatus::HarnessError),
            (fail, pass, 1, ExitStatus::HarnessError),
            (pass, fail, 0, ExitStatus::HarnessError),
        ] {
            let outcome = merge_attempts(
                create_attempt(first, 0),
                create_attempt(second, second_hash),
            );
            assert_eq!(ExitStatus::from(&outcome), expected, "{first:?} {second:?}");
        }
    }

    #[test]
    fn sample_is_incomplete_only_if_every_seed_times_out() {
        for (timeout_count, expected) in [(7, ExitStatus::Success), (8, ExitStatus::Incomplete)] {
            let attempts = (0..SAMPLE_SEED_COUNT).map(|seed| match seed < timeout_count {
                true => Attempt::Failed(FailedAttempt {
                    hang: None,
                    cause: AttemptFailureCause::CpuTimeout,
                    message: String::new(),
                    cpu_micros: 1,
                }),
                false => create_attempt(&Outcome::Pass, 0),
            });
            assert_eq!(
                summarize_attempts(attempts.collect()).get_status(),
                expected
            );
        }
    }

    #[test]
    fn killed_sample_is_a_finding_and_not_a_timeout() {
        let attempts =
            [AttemptFailureCause::CpuTimeout, AttemptFailureCause::Killed].map(|cause| {
                Attempt::Failed(FailedAttempt {
                    hang: None,
                    cause,
                    message: String::new(),
                    cpu_micros: 1,
                })
            });
        let sample = summarize_attempts(attempts.into());
        assert_eq!(sample.timeout_count, 1);
        assert!(matches!(
            sample.finding,
            Some((Seed(1), Outcome::HarnessError(_)))
        ));
    }
}
