//! `syncsim shrink`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use syncsim_core::id::TraceHash;
use syncsim_core::result::{ExecutionResult, Outcome};
use syncsim_executor::{Build, PlanSource};
use syncsim_gate::is_shrunk_against_baseline;
use syncsim_report::text::{escape_json, escape_lines, format_plan_size, format_quantity};
use syncsim_runner::FailedAttempt;
use syncsim_runner::failure::{
    Failure, FailureSignature, ShrinkStatus, ShrunkFailure, Symptom, is_same_failure,
};
use syncsim_shrink::{ShrinkOutcome, ShrinkState};

use crate::arguments::ShrinkArguments;
use crate::campaign::Watchdog;
use crate::error::{CliError, CliResult, ExitStatus};
use crate::input::rewrite_kinds;
use crate::output::{AtomicFile, BUILDS_DIRECTORY_NAME, check_output_path};
use crate::replay::{
    Pause, Replay, ReplaySubject, ShrinkProgress, SubjectLoader, find_saved_build, format_replay,
    open_state_file,
};
use crate::terminal::{print_diagnostic, print_line};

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
    select_unfinished_search(&mut subject, &path)?;
    subject.select_failing_variant()?;
    let (outcome, result) = find_failing_plan(&mut subject)?;
    let mut output = FailureOutput {
        path,
        whole_plan_result: None,
    };
    let shrunk = match (&outcome, &result) {
        (Outcome::Fail(_), Some(result)) => {
            output.whole_plan_result = match subject.get_shrunk_failure() {
                None => Some((outcome.clone(), result.trace_hash)),
                Some(_) => find_whole_plan_result(&mut subject)?,
            };
            shrink_failure(&subject, result, &output, arguments)?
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
    let steps = format_plan_size(&shrunk.plan);
    let executions = format_quantity(shrunk.execution_count.into(), "execution");
    let failure = output.save_failure(&subject, shrunk)?;
    let path = output.path;
    print_diagnostic(format_args!(
        "Shrunk to {steps} in {executions}; saved in {}\n",
        path.display()
    ));
    let text = failure.to_json();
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

/// The failure file that the command writes, once or several times.
struct FailureOutput {
    path: PathBuf,
    /// What the seed's whole plan gives, for the top level of the file.
    whole_plan_result: Option<(Outcome, TraceHash)>,
}

impl FailureOutput {
    fn save_failure(&self, subject: &ReplaySubject, shrunk: ShrunkFailure) -> CliResult<Failure> {
        let (violation, trace_hash) = match &self.whole_plan_result {
            Some((Outcome::Fail(violation), trace_hash)) => ((**violation).clone(), *trace_hash),
            _ => (shrunk.violation.clone(), TraceHash::default()),
        };
        let failure = Failure {
            seed: subject.seed,
            build: subject.engine.build.get_digest(),
            engine_options: Some(subject.engine.build.get_options().clone()),
            scenario: subject.scenario.clone(),
            violation,
            trace_hash,
            problem_members: list_problem_members(subject, &shrunk)?,
            shrunk_failure: Some(shrunk),
        };
        save_build(&self.path, &subject.engine.build)?;
        let mut file = AtomicFile::create_with_parents(&self.path)?;
        file.write_bytes(failure.to_json().as_bytes())?;
        file.commit()?;
        Ok(failure)
    }
}

/// Selects the seed's whole plan if the file has an intermediate plan of a search that started from
/// it, so that this search continues.
fn select_unfinished_search(subject: &mut ReplaySubject, path: &Path) -> CliResult<()> {
    let shrunk = subject.get_shrunk_failure();
    let is_partial = shrunk.is_some_and(|shrunk| shrunk.status == ShrinkStatus::Partial);
    if is_partial && subject.is_saved_build() == Some(true) && is_input_file(subject, path) {
        let source = PlanSource::Seed(&subject.scenario, subject.seed);
        let plan = subject.engine.resolve_plan(source)?;
        let has_state = open_state_file(path, subject, &plan).load_state().is_some();
        subject.select_original(has_state);
    }
    Ok(())
}

fn is_input_file(subject: &ReplaySubject, path: &Path) -> bool {
    let input = subject.saved_failure.as_ref();
    let input_path = input.and_then(|(path, _)| path.canonicalize().ok());
    input_path.is_some() && input_path == path.canonicalize().ok()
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

/// Returns what the seed's whole plan gives on the build of `subject`, whose shrunk plan is selected.
fn find_whole_plan_result(subject: &mut ReplaySubject) -> CliResult<Option<(Outcome, TraceHash)>> {
    subject.select_original(true);
    let result = if subject.is_saved_build() == Some(true) {
        let saved = subject.get_saved_result();
        saved.map(|(violation, hash)| (Outcome::Fail(Box::new(violation.clone())), hash))
    } else {
        let replay = Replay::execute(subject, false)?;
        replay
            .result
            .map(|result| (replay.outcome, result.trace_hash))
    };
    subject.select_original(false);
    Ok(result)
}

/// Never replaces a plan with a longer one.
fn shrink_failure(
    subject: &ReplaySubject,
    original_result: &ExecutionResult,
    output: &FailureOutput,
    arguments: &ShrinkArguments,
) -> CliResult<ShrunkFailure> {
    let previous =
        (subject.get_shrunk_failure()).filter(|_| subject.is_saved_build() == Some(true));
    let engine = &subject.engine;
    let plan = engine.resolve_plan(subject.get_plan_source())?;
    engine.set_job_count(arguments.jobs.get_count());
    // A search cannot continue once the file that has its first plan is replaced.
    let is_resumable =
        subject.get_shrunk_failure().is_none() || !is_input_file(subject, &output.path);
    let file = open_state_file(&output.path, subject, &plan);
    let mut progress = ShrinkProgress::new(file, arguments.shrink_timeout, is_resumable);
    let mut state = progress
        .load_state()
        .unwrap_or_else(|| ShrinkState::from_original_result(&plan, original_result));
    let (shrunk, is_timed_out) = loop {
        let observe_progress = &mut |state: &_, plan: &_| progress.observe_progress(state, plan);
        let result = engine.resume_shrink(&plan, subject.limits, state, observe_progress)?;
        let shrunk = extract_shrunk_failure(result)?;
        match progress.take_pause() {
            Some(Pause::Publication(next_state)) => state = next_state,
            pause => break (shrunk, pause.is_some()),
        }
        output.save_failure(subject, shrunk)?;
    };
    if is_timed_out {
        print_diagnostic("--shrink-timeout has ended the search; the same command continues it");
    }
    if !is_timed_out || !is_resumable && shrunk.plan != plan {
        progress.remove_state();
    }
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
