//! A comparison as text for a terminal.

use syncsim_report::comparison::{ComparedProblem, Comparison, ProblemStatus};
use syncsim_report::text::{escape_lines, format_quantity, join_items, truncate_text};
use syncsim_report::untested::UntestedFeature;

use crate::error::ExitStatus;
use crate::terminal::{BOLD, apply_style, get_status_style};

const MAX_LINE_CHARACTER_COUNT: usize = 2_000;

pub fn format_comparison(comparison: &Comparison, status: ExitStatus) -> String {
    let mut lines = Vec::from_iter(comparison.problems.iter().map(format_problem));
    let format_row = |[name, old, new]: [&str; 3]| format!("{name:<24}{old:>20}{new:>20}");
    lines.push(format_row(["", "Old", "New"]));
    let measures = comparison.list_measures();
    lines.extend(
        measures
            .iter()
            .map(|row| format_row(row.each_ref().map(String::as_str))),
    );
    let describe_feature =
        |feature: &UntestedFeature| format!("{} {}", feature.category.get_noun(), feature.name);
    let changes = [
        (
            "No longer tested",
            join_items(comparison.newly_untested.iter().map(describe_feature)),
        ),
        (
            "Untested in the old campaign only",
            join_items(comparison.newly_tested.iter().map(describe_feature)),
        ),
        (
            "Never ran, in the new campaign only",
            join_items(&comparison.newly_unexecuted_functions),
        ),
    ];
    let changes = changes.iter().filter(|(_, names)| !names.is_empty());
    lines.extend(changes.map(|(label, names)| format_line(&format!("{label}: {names}"), "")));
    let label = apply_style(get_status_style(status), comparison.outcome.get_label());
    lines.push(format!("\n{label} {}", comparison.describe_counts()));
    lines.extend(
        comparison
            .warnings
            .iter()
            .map(|warning| format_line(warning, "  ")),
    );
    lines.join("\n")
}

fn format_problem(
    ComparedProblem {
        status, problem, ..
    }: &ComparedProblem,
) -> String {
    let heading = format!("{}: {}", status.get_label(), problem.title);
    let seeds = format_quantity(problem.failure_count, "seed");
    let mut lines = vec![format!(
        "{} ({seeds})",
        apply_style(BOLD, format_line(&heading, ""))
    )];
    match status {
        ProblemStatus::New => {
            lines.push(format_line(&problem.message, "  "));
            let suspects = problem.suspects.iter();
            lines.extend(suspects.map(|suspect| format_line(&format!("Suspect: {suspect}"), "  ")));
        }
        ProblemStatus::Persisting => {}
        _ => lines.push(format_line(status.get_explanation(), "  ")),
    }
    lines.push(format_line(&problem.replay_command, "  ") + "\n");
    lines.join("\n")
}

fn format_line(text: &str, indent: &str) -> String {
    escape_lines(&truncate_text(text, MAX_LINE_CHARACTER_COUNT), indent)
}
