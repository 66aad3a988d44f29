//! The summary that `run` and `campaign export` print at their end.

use std::path::Path;

use syncsim_report::problem::{FailureStatus, Problem};
use syncsim_report::summary::{HarnessErrorGroup, NOTHING_CHECKED_MESSAGE, Summary};
use syncsim_report::text::{
    escape_control_characters, escape_lines, format_count, format_quantity, format_seconds,
    truncate_text,
};
use syncsim_report::timeline::list_timeline_lines;
use syncsim_report::untested::describe_untested_features;

use super::paths::HTML_REPORT_FILE_NAME;
use crate::error::{CliResult, ExitStatus};
use crate::replay::format_divergence;
use crate::terminal::{
    BOLD, DIM, apply_style, get_status_style, print_diagnostic, print_json, print_line,
    print_warning,
};

/// Later problems take one line each.
const MAX_DETAILED_PROBLEM_COUNT: usize = 10;
/// Later problems are only in the report and in `summary.json`.
const MAX_PRINTED_PROBLEM_COUNT: usize = 40;
const MAX_MESSAGE_CHARACTER_COUNT: usize = 2_000;

/// Prints `summary` and returns the exit status that it calls for.
pub fn print_summary(summary: &Summary, directory: &Path, is_json: bool) -> CliResult<ExitStatus> {
    let status = summary.get_outcome().into();
    let mut lines = Vec::new();
    let mut problems = summary.list_problems_with_variants();
    problems.retain(|(index, _)| *index < MAX_PRINTED_PROBLEM_COUNT);
    let problems = problems.into_iter();
    lines.extend(problems.map(|(index, problem)| format_problem(index, problem, summary)));
    if let Some(count @ 1..) = summary
        .problems
        .len()
        .checked_sub(MAX_PRINTED_PROBLEM_COUNT)
    {
        lines.push(format!(
            "{} in the report",
            format_quantity(count as u64, "more problem")
        ));
    }
    if lines.last().is_some_and(|line| !line.ends_with('\n')) {
        lines.push(String::new());
    }
    lines.extend(
        summary
            .harness_error_groups
            .iter()
            .map(format_harness_error_group),
    );
    let label = apply_style(get_status_style(status), summary.get_outcome().get_label());
    lines.push(format!("{label} {}", summary.describe_counts()));
    lines.extend(
        list_notes(summary)
            .iter()
            .map(|note| format!("  {}", escape_control_characters(note))),
    );
    lines.push(format!(
        "  Report: {}",
        directory.join(HTML_REPORT_FILE_NAME).display()
    ));
    if is_json {
        print_diagnostic(lines.join("\n"));
        print_json(summary)?;
    } else {
        print_line(lines.join("\n"))?;
    }
    if summary.complete && summary.analysis_interrupted {
        print_warning(
            "--timeout or a signal interrupted the analysis, so the problems, their IDs and their files are \
             provisional. The same command, without --overwrite, repeats the analysis.",
        );
    }
    Ok(status)
}

fn list_notes(summary: &Summary) -> Vec<String> {
    let mut notes = vec![format!(
        "{} executed twice, {} shrunk, in {} ({} of CPU time in executions)",
        format_count(summary.verified_count),
        format_count(summary.shrunk_count),
        format_seconds(summary.total_seconds),
        format_seconds(summary.execution_cpu_seconds),
    )];
    notes.extend(
        summary
            .shared_code
            .describe()
            .map(|text| format!("Shared code: {text}")),
    );
    notes.extend(
        summary
            .is_vacuous()
            .then(|| NOTHING_CHECKED_MESSAGE.to_owned()),
    );
    notes.extend(summary.list_known_failure_notes());
    notes.extend(
        summary
            .line_coverage
            .iter()
            .map(|coverage| coverage.describe()),
    );
    notes.extend(describe_untested_features(&summary.untested));
    notes.extend(match &summary.timeline {
        Some(timeline) => list_timeline_lines(timeline, summary.total_seconds),
        None => vec!["Time: the farm has no timeline of this campaign".to_owned()],
    });
    notes
}

fn format_problem(index: usize, problem: &Problem, summary: &Summary) -> String {
    let label = match problem.status.unwrap_or_default() {
        FailureStatus::Regression => "Regression",
        FailureStatus::New => "Problem",
        FailureStatus::Review => "Problem to review",
        FailureStatus::Explained => "Explained problem",
        FailureStatus::Known => "Known problem",
    };
    let title = format!("{label} {}: {}", index + 1, problem.title);
    let heading = format!(
        "{} ({})",
        apply_style(BOLD, escape_control_characters(&title)),
        summary.describe_seed_count(problem)
    );
    let command = escape_control_characters(&problem.replay_command);
    if problem.variant_of.is_some() {
        return format!("  Probably a variant of it: {heading}: {command}\n");
    }
    if index >= MAX_DETAILED_PROBLEM_COUNT {
        return format!("{heading}: {command}");
    }
    let mut lines = vec![heading, format_message(&problem.message)];
    if !problem.details.is_empty() {
        lines.push(format_message(&problem.details.join("\n")));
    }
    let signature = format!(
        "{}: {}; {}; {}; ID {}",
        problem.oracle,
        problem.kind,
        problem.describe_plan(),
        format_quantity(problem.groups.len() as u64, "failure group"),
        problem.id,
    );
    lines.push(apply_style(DIM, escape_lines(&signature, "  ")));
    let reasons = problem.list_review_reasons().into_iter();
    lines.extend(reasons.map(|reason| format!("  {reason}")));
    let describe_suspect = |suspect| escape_lines(&format!("Suspect: {suspect}"), "  ");
    lines.extend(problem.suspects.iter().map(describe_suspect));
    let unreliable_check = summary.find_unreliable_plan(problem);
    lines.extend(unreliable_check.map(|check| format!("  A shrunk plan {check}.")));
    lines.push(format!("  {command}\n"));
    lines.join("\n")
}

fn format_harness_error_group(group: &HarnessErrorGroup) -> String {
    let title = apply_style(BOLD, format_args!("Harness error: {}", group.reason));
    let mut lines = vec![
        format!(
            "{title} ({})",
            format_quantity(group.harness_error_count, "seed")
        ),
        format_message(&group.message),
    ];
    lines.extend(group.divergence.as_ref().map(format_divergence));
    lines.push(format!(
        "  {}\n",
        escape_control_characters(&group.replay_command)
    ));
    lines.join("\n")
}

fn format_message(message: &str) -> String {
    escape_lines(&truncate_text(message, MAX_MESSAGE_CHARACTER_COUNT), "  ")
}
