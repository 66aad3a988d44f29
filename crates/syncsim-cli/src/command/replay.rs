//! `syncsim replay`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use rayon::prelude::*;
use serde::Serialize;
use syncsim_report::summary::NOTHING_CHECKED_MESSAGE;
use syncsim_report::text::{format_count, format_quantity};

use crate::arguments::ReplayArguments;
use crate::campaign::Watchdog;
use crate::error::{CliError, CliResult, ExitStatus};
use crate::input::{list_failure_files, load_failure};
use crate::output::list_masked_files;
use crate::output::{
    CampaignRecord, FAILURES_DIRECTORY_NAME, HARNESS_ERRORS_FILE_NAME, SavedResults,
};
use crate::replay::{
    Replay, ReplayJson, StatusRule, SubjectLoader, debug_event, format_replay, format_replay_line,
};
use crate::terminal::{
    print_diagnostic, print_error, print_line, print_result, print_warning, quote_path,
};

/// How many files are replayed in parallel before their results are printed in order.
const BATCH_FILE_COUNT: usize = 256;

/// The output of `replay DIRECTORY --json`.
#[derive(Default, Serialize)]
struct DirectoryReport {
    version: u32,
    /// The worst outcome of the files and of the campaign's seeds without a file.
    outcome: &'static str,
    pass_count: u64,
    fail_count: u64,
    /// The files that gave a harness error or could not be replayed.
    error_count: u64,
    replays: Vec<ReplayJson>,
}

pub fn run_replay(arguments: &ReplayArguments) -> CliResult<ExitStatus> {
    let rule = StatusRule::detect(&arguments.plan.engine);
    let status = replay_plans(arguments, rule).unwrap_or_else(|error| {
        print_error(&error);
        rule.convert_error_status(error.get_exit_status())
    });
    if status == ExitStatus::Untestable {
        print_diagnostic(
            "A git bisection is in progress, and this commit shows neither a pass nor the saved failure. \
             Exit status 125 skips it.",
        );
    }
    Ok(status)
}

fn replay_plans(arguments: &ReplayArguments, rule: StatusRule) -> CliResult<ExitStatus> {
    let watchdog = Watchdog::start_with_status(
        arguments.plan.timeout,
        Duration::ZERO,
        "the replay is incomplete",
        rule.convert_error_status(ExitStatus::Incomplete),
    )?;
    if let Some(directory) = arguments
        .plan
        .path
        .as_deref()
        .filter(|path| path.is_dir() && arguments.debug_event.is_none())
    {
        return replay_directory(directory, arguments, rule);
    }
    let mut subject = SubjectLoader::load_subject(&arguments.plan, arguments.variant.original)?;
    subject.apply_plan_changes(&arguments.variant)?;
    // The index is from `trace` or `inspect`, which execute no variant.
    if let Some(event_index) = arguments.debug_event {
        return debug_event(&subject, event_index, watchdog);
    }
    subject.select_failing_variant()?;
    let replay = Replay::execute(&subject, true)?;
    print_result(arguments.json, &ReplayJson::from(&replay), || {
        format_replay(&replay)
    })?;
    Ok(rule.get_replay_status(&replay))
}

fn replay_directory(
    directory: &Path,
    arguments: &ReplayArguments,
    rule: StatusRule,
) -> CliResult<ExitStatus> {
    if arguments.variant.has_changes() {
        return Err(CliError::InvalidInput(format!(
            "--without-step and --drop-message need one failure file, and {} is a directory",
            quote_path(directory)
        )));
    }
    arguments.jobs.start_thread_pool()?;
    let paths = [
        list_failure_files(directory)?,
        list_masked_files(directory)?,
    ]
    .concat();
    // A campaign may have no failure, but any other empty directory is probably the wrong one.
    if paths.is_empty() && CampaignRecord::load(directory)?.is_none() {
        return Err(CliError::InvalidInput(format!(
            "{} contains no failure file (*.json)",
            directory.display()
        )));
    }
    let loader = SubjectLoader::new(&arguments.plan, arguments.variant.original)?;
    let replay_file = |path: &PathBuf| {
        let mut subject = loader.create_subject(path, load_failure(path)?)?;
        subject.apply_plan_changes(&arguments.variant)?;
        subject.select_failing_variant()?;
        let replay = Replay::execute(&subject, false)?;
        Ok((
            rule.get_replay_status(&replay),
            format_replay_line(&replay),
            ReplayJson::from(&replay),
        ))
    };
    let mut report = DirectoryReport {
        version: 1,
        ..Default::default()
    };
    let mut worst_status = ExitStatus::Success;
    for batch in paths.chunks(BATCH_FILE_COUNT) {
        for result in batch
            .par_iter()
            .map(replay_file)
            .collect::<Vec<CliResult<_>>>()
        {
            let status = match result {
                Ok((status, _, value)) if arguments.json => {
                    report.replays.push(value);
                    status
                }
                Ok((status, line, _)) => print_line(line).map(|()| status)?,
                Err(error) => {
                    print_error(&error);
                    rule.convert_error_status(error.get_exit_status())
                }
            };
            *match status {
                ExitStatus::Success => &mut report.pass_count,
                ExitStatus::Failure => &mut report.fail_count,
                _ => &mut report.error_count,
            } += 1;
            worst_status = worst_status.max(status);
        }
    }
    worst_status = worst_status.max(rule.convert_error_status(report_unreplayed_seeds(directory)?));
    report.outcome = worst_status.get_outcome_name();
    print_result(arguments.json, &report, || {
        let passed = format_count(report.pass_count);
        let failed = format_count(report.fail_count);
        let files = format_quantity(paths.len() as u64, "failure file");
        format!(
            "{files}: {passed} passed, {failed} failed, {}",
            format_quantity(report.error_count, "error")
        )
    })?;
    Ok(worst_status)
}

/// Warns of the seeds of an output directory that neither passed nor have a failure file, and
/// returns the exit status that they call for.
fn report_unreplayed_seeds(directory: &Path) -> CliResult<ExitStatus> {
    let Some(record) = CampaignRecord::load(directory)? else {
        return Ok(ExitStatus::Success);
    };
    let summary = match SavedResults::load(directory, &record) {
        Ok(results) => results.summary,
        Err(error) => {
            print_warning(format_args!(
                "{error}; to judge only the failure files, replay {}",
                quote_path(&directory.join(FAILURES_DIRECTORY_NAME))
            ));
            return Ok(error.get_exit_status());
        }
    };
    if !summary.is_finished() {
        print_warning("the campaign's comparison with the known failures is unfinished");
        return Ok(ExitStatus::Incomplete);
    }
    if summary.is_vacuous() {
        print_warning(NOTHING_CHECKED_MESSAGE);
        return Ok(ExitStatus::HarnessError);
    }
    if summary.harness_error_count == 0 {
        return Ok(ExitStatus::Success);
    }
    print_warning(format_args!(
        "the campaign has {}, which no failure file replays; see {}",
        format_quantity(summary.harness_error_count, "harness error"),
        directory.join(HARNESS_ERRORS_FILE_NAME).display()
    ));
    Ok(ExitStatus::HarnessError)
}
