//! `syncsim shrink`.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use syncsim_core::id::TraceHash;
use syncsim_core::result::{ExecutionResult, Outcome};
use syncsim_executor::Build;
use syncsim_gate::is_shrunk_against_baseline;
use syncsim_report::text::{escape_json, escape_lines, format_quantity};
use syncsim_runner::FailedAttempt;
use syncsim_runner::failure::{Failure, FailureSignature, ShrunkFailure, Symptom, is_same_failure};
use syncsim_shrink::{ShrinkOptions, ShrinkOutcome, ShrinkState};

use crate::arguments::ShrinkArguments;
use crate::campaign::Watchdog;
use crate::error::{CliError, CliResult, ExitStatus};
use crate::input::rewrite_kinds;
use crate::output::{AtomicFile, BUILDS_DIRECTORY_NAME, check_output_path};
use crate::replay::{
    Replay, ReplaySubject, ShrinkProgress, SubjectLoader, find_saved_build, format_replay,
};
use crate::terminal::{print_diagnostic, print_line};

const OPTIONS: ShrinkOptions = ShrinkOptions { is_thorough: true };

pub fn run_shrink(arguments: &ShrinkArguments) -> CliResult<ExitStatus> {
    let _watchdog = Watchdog::start(
        arguments.plan.timeout,
        Duration::ZERO,
        "the same command continues the search",
    )?;
    let mut subject = SubjectLoader::load_subject(&arguments.plan, false)?;
    let path = match (&arguments.output, &subject.saved_failure) {
        (Some(path), Some((input_path, _)))
            if path == input_path && subject.is_saved_build() == Some(true) =>
        {
            path.clone()
        }
        (Some(path), _) => check_output_path(path).map(|()| path.clone())?,
        (None, Some((path, _))) if subject.is_saved_build() == Some(true) => path.clone(),
        (None, _) => {
            return Err(CliError::InvalidInput(
                "shrinking on another build gives another failure file; name it with --output"
                    .to_owned(),
            ));
        }
    };
    // An unusable path is reported before the search. A timeout or a signal would leave an open file behind.
    drop(AtomicFile::create_with_parents(&path)?);
    if (subject.get_shrunk_failure()).is_some_and(is_shrunk_against_baseline) {
        return Err(CliError::InvalidInput(
            "the gate has shrunk this plan among those that the baseline passes; a shrink without the baseline \
             could replace it with the known failure of the same symptom"
                .to_owned(),
        ));
    }
    subject.select_failing_variant()?;
    let (outcome, result) = find_failing_plan(&mut subject)?;
    let shrunk = match (&outcome, &result) {
        (Outcome::Fail(_), Some(result)) => {
            shrink_failure(&subject, result, &path, arguments.jobs.get_count())?
        }
        (Outcome::HarnessError(error), None) if !has_result_on_build(&subject) => {
            print_diagnostic(escape_lines(
                &format!("{}\nShrinking it as a hang.", error.message),
                "",
            ));
            shrink_hang(&subject)?
        }
        (Outcome::HarnessError(error), _) => {
            return Err(CliError::Harness(format!(
                "{}: {}",
                error.reason, error.message
            )));
        }
        _ => {
            return Err(CliError::InvalidInput(format!(
                "seed {} passes on this build, so there is nothing to shrink",
                subject.seed
            )));
        }
    };
    let whole_plan_result = match subject.get_shrunk_failure() {
        None => result.map(|result| (outcome, result.trace_hash)),
        Some(_) if result.is_some() => find_whole_plan_result(&mut subject)?,
        Some(_) => None,
    };
    let (violation, trace_hash) = match whole_plan_result {
        Some((Outcome::Fail(violation), trace_hash)) => (*violation, trace_hash),
        _ => (shrunk.violation.clone(), TraceHash::default()),
    };
    let problem_members = list_problem_members(&subject, &shrunk)?;
    print_diagnostic(format_args!(
        "Shrunk to {} in {}; saved in {}\n",
        format_quantity(shrunk.plan.steps.len() as u64, "step"),
        format_quantity(shrunk.execution_count.into(), "execution"),
        path.display()
    ));
    let failure = Failure {
        seed: subject.seed,
        build: subject.engine.build.get_digest(),
        engine_options: Some(subject.engine.build.get_options().clone()),
        scenario: subject.scenario.clone(),
        violation,
        trace_hash,
        shrunk_failure: Some(shrunk),
        problem_members,
    };
    save_build(&path, &subject.engine.build)?;
    let text = failure.to_json();
    let mut file = AtomicFile::create_with_parents(&path)?;
    file.write_bytes(text.as_bytes())?;
    file.commit()?;
    let subject = subject.replace_failure(path, failure);
    let replay = Replay::execute(&subject, true)?;
    print_line(if arguments.json {
        escape_json(text.trim_end())
    } else {
        format_replay(&replay)
    })?;
    let is_reproduced =
        matches!(replay.outcome, Outcome::Fail(_)) || subject.is_hang() && replay.result.is_none();
    Ok(if is_reproduced {
        ExitStatus::Success
    } else {
        ExitStatus::HarnessError
    })
}

/// Returns the members of the subject's file if `shrunk` has its symptom. They are symptoms too, and a shorter plan may
/// have other values in its message, so the message does not count.
fn list_problem_members(
    subject: &ReplaySubject,
    shrunk: &ShrunkFailure,
) -> CliResult<BTreeSet<FailureSignature>> {
    let Some((_, mut saved)) = subject.saved_failure.clone() else {
        return Ok(BTreeSet::new());
    };
    rewrite_kinds(&subject.engine.build.load_checkout_paths()?, &mut saved);
    let has_same_symptom = saved.shrunk_failure.is_some_and(|previous| {
        Symptom::from(&previous.violation).matches_other_build(&Symptom::from(&shrunk.violation))
    });
    Ok(match has_same_symptom {
        true => saved.problem_members,
        false => BTreeSet::new(),
    })
}

/// Returns true if the plan has ended on the subject's build before, so that a timeout is this machine's.
fn has_result_on_build(subject: &ReplaySubject) -> bool {
    subject.is_saved_build() == Some(true)
        && (subject.get_saved_result()).is_some_and(|(_, hash)| hash != TraceHash::default())
}

/// Selects and executes the plan to shrink. The file's own plan comes first, because the seed's whole plan may trigger
/// another bug, and another build may generate another plan. The whole plan must fail the file's oracle.
fn find_failing_plan(subject: &mut ReplaySubject) -> CliResult<(Outcome, Option<ExecutionResult>)> {
    let Replay {
        outcome, result, ..
    } = Replay::execute(subject, false)?;
    // The plan of a hang that has ended is no reduction of the seed's failure.
    if subject.is_hang() && result.is_some() {
        subject.select_original(true);
        return Replay::execute(subject, false).map(|replay| (replay.outcome, replay.result));
    }
    let saved_oracle = (subject.get_shrunk_failure()).map(|saved| saved.violation.oracle);
    let Some(saved_oracle) = saved_oracle.filter(|_| outcome == Outcome::Pass) else {
        return Ok((outcome, result));
    };
    subject.select_original(true);
    let Replay {
        outcome, result, ..
    } = Replay::execute(subject, false)?;
    match &outcome {
        Outcome::Fail(violation) if violation.oracle != saved_oracle => {
            Err(CliError::InvalidInput(format!(
                "the file's plan passes on this build, and seed {} fails {} instead of {saved_oracle}; to shrink \
                 that failure, pass --seed",
                subject.seed, violation.oracle
            )))
        }
        _ => Ok((outcome, result)),
    }
}

/// Returns what the seed's whole plan gives on the subject's build, for the top level of the new file.
fn find_whole_plan_result(subject: &mut ReplaySubject) -> CliResult<Option<(Outcome, TraceHash)>> {
    subject.select_original(true);
    if subject.is_saved_build() == Some(true) {
        return Ok((subject.get_saved_result())
            .map(|(violation, hash)| (Outcome::Fail(Box::new(violation.clone())), hash)));
    }
    let replay = Replay::execute(subject, false)?;
    Ok((replay.result).map(|result| (replay.outcome, result.trace_hash)))
}

/// Never replaces a plan with a longer one.
fn shrink_failure(
    subject: &ReplaySubject,
    original_result: &ExecutionResult,
    path: &Path,
    job_count: usize,
) -> CliResult<ShrunkFailure> {
    let previous =
        (subject.get_shrunk_failure()).filter(|_| subject.is_saved_build() == Some(true));
    let engine = &subject.engine;
    let plan = engine.resolve_plan(subject.get_plan_source())?;
    let initial_state = ShrinkState::from_original_result(&plan, original_result);
    let mut progress = ShrinkProgress::new(path, &engine.build, &plan, subject.limits);
    engine.set_job_count(job_count);
    let state = progress.load_state().unwrap_or(initial_state);
    let shrunk = extract_shrunk_failure(engine.resume_shrink(
        &plan,
        subject.limits,
        OPTIONS,
        state,
        &mut |state, best_plan| progress.save_progress(state, best_plan),
    )?)?;
    progress.remove_state();
    let shorter_previous = previous.filter(|previous| {
        previous.plan.steps.len() < shrunk.plan.steps.len()
            && is_same_failure(&previous.violation, &shrunk.violation)
    });
    Ok(shorter_previous.cloned().unwrap_or(shrunk))
}

fn shrink_hang(subject: &ReplaySubject) -> CliResult<ShrunkFailure> {
    let source = subject.get_plan_source();
    extract_shrunk_failure(subject.engine.shrink_hang(source, subject.limits)?)
}

fn extract_shrunk_failure(
    result: Result<ShrinkOutcome, FailedAttempt>,
) -> CliResult<ShrunkFailure> {
    match result {
        Ok(ShrinkOutcome::Shrunk(shrunk)) => Ok(*shrunk),
        Ok(ShrinkOutcome::Nondeterministic { message }) => {
            Err(CliError::Harness(format!("nondeterminism: {message}")))
        }
        Err(attempt) => Err(CliError::Harness(attempt.message)),
    }
}

/// Puts the build where `replay` looks for it, unless it is already there.
fn save_build(failure_path: &Path, build: &Build) -> CliResult<()> {
    if find_saved_build(failure_path, build.get_digest()).is_some() {
        return Ok(());
    }
    crate::output::save_build(&failure_path.with_file_name(BUILDS_DIRECTORY_NAME), build)
}
