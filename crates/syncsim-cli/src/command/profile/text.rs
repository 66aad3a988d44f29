//! The text form of a profile.

use syncsim_executor::CauseKind;
use syncsim_report::text::{
    escape_lines, format_count, format_quantity, format_seconds, truncate_text,
};
use syncsim_runner::source_path::find_unqualified_name;

use super::report::{CauseKey, FunctionRow, NodeKey, ProfileReport, UsageRow};

const MAX_ROW_COUNT: usize = 12;
const MAX_SEED_COUNT: usize = 5;
const MAX_NAME_LENGTH: usize = 160;
/// A longer name of a Rust function is shown without its path and type arguments.
const MAX_QUALIFIED_NAME_LENGTH: usize = 80;
const MIN_ROW_SECONDS: f64 = 1e-6;

/// The CPU seconds, a second column, and the name.
type Row = (f64, String, String);

pub fn format_report(report: &ProfileReport) -> String {
    let mut sections = Vec::new();
    if !report.seeds.is_empty() {
        sections.extend(format_tables(report));
    }
    let errors = report.errors.iter().take(MAX_SEED_COUNT).map(|row| {
        let text = format!("{}: {}", row.error.reason, row.error.message);
        format!(
            "Seed {} has no profile:\n{}",
            row.seed,
            escape_lines(&text, "  ")
        )
    });
    sections.extend(errors);
    if report.errors.len() > MAX_SEED_COUNT {
        let seeds = format_quantity(report.errors.len() as u64, "seed");
        sections.push(format!("In all, {seeds} have no profile."));
    }
    sections.join("\n\n")
}

fn format_tables(report: &ProfileReport) -> Vec<String> {
    let format_table = |header: [&str; 2], rows: Vec<Row>, max_row_count: usize| {
        format_rows(header, rows, max_row_count, report.cpu_seconds)
    };
    let mut sections = vec![format!(
        "{}: {} of CPU time for one execution of each, {}.",
        format_quantity(report.seeds.len() as u64, "seed"),
        format_seconds(report.cpu_seconds),
        format_quantity(report.sample_count, "sample"),
    )];
    let nodes = list_usage_rows(report, &report.nodes, describe_node);
    sections.push(format_table(["Events", "Node"], nodes, MAX_ROW_COUNT));
    let causes = list_usage_rows(report, &report.causes, describe_cause);
    sections.push(format_table(["Events", "Cause"], causes, MAX_ROW_COUNT));
    if !report.functions.is_empty() {
        let create_row = |row: &FunctionRow, seconds, other_seconds| {
            let other = format_percentage(other_seconds, report.cpu_seconds);
            (seconds, other, describe_function(row))
        };
        let functions = report.functions.iter();
        let rows = functions
            .clone()
            .map(|row| create_row(row, row.self_seconds, row.total_seconds));
        let header = ["With calls", "Function, by its own time"];
        sections.push(format_table(header, rows.collect(), MAX_ROW_COUNT));
        let rows = functions
            .filter(|row| row.key.is_engine_code)
            .map(|row| create_row(row, row.total_seconds, row.self_seconds));
        let header = ["Own time", "Function of the engine, with its calls"];
        sections.push(format_table(header, rows.collect(), MAX_ROW_COUNT));
        let function_seconds = report.functions.iter().map(|row| row.self_seconds).sum();
        sections.push(format!(
            "Functions have {} of the time. The rest is the simulator's, the host's and the runtime's, or unresolved.",
            format_percentage(function_seconds, report.cpu_seconds)
        ));
    }
    sections.extend(report.function_notes.iter().map(ToString::to_string));
    let seeds = report.seeds.iter().map(|row| {
        let edits = format_quantity(row.edit_count, "edit");
        let suffix = if row.is_passing { "" } else { ", fails" };
        let name = format!("{} ({edits}{suffix})", row.seed);
        (row.cpu_seconds, format_count(row.event_count), name)
    });
    sections.push(format_table(
        ["Events", "Seed"],
        seeds.collect(),
        MAX_SEED_COUNT,
    ));
    sections
}

/// Adds the time outside handlers, so that the rows sum to the whole.
fn list_usage_rows<Key>(
    report: &ProfileReport,
    rows: &[UsageRow<Key>],
    describe_key: fn(&Key) -> String,
) -> Vec<Row> {
    let other_rows = [
        (report.simulator_seconds, "(simulator and oracles)"),
        (report.setup_seconds, "(setup before the first event)"),
        (report.unsampled_seconds, "(not sampled)"),
    ];
    let other_rows = other_rows
        .into_iter()
        .filter(|(seconds, _)| *seconds >= MIN_ROW_SECONDS)
        .map(|(seconds, name)| (seconds, String::new(), name.to_owned()));
    rows.iter()
        .map(|row| {
            (
                row.cpu_seconds,
                format_count(row.event_count),
                describe_key(&row.key),
            )
        })
        .chain(other_rows)
        .collect()
}

fn format_percentage(seconds: f64, total_seconds: f64) -> String {
    format!(
        "{:.1}%",
        100.0 * seconds / total_seconds.max(f64::MIN_POSITIVE)
    )
}

fn format_rows(
    [column_name, title]: [&str; 2],
    mut rows: Vec<Row>,
    max_row_count: usize,
    total_seconds: f64,
) -> String {
    let format_line = |share: &str, time: &str, column: &str, name: &str| {
        format!("{share:>6} {time:>8} {column:>12}  {name}")
    };
    rows.sort_by(|left, right| right.0.total_cmp(&left.0));
    let mut lines = vec![format_line("Share", "CPU", column_name, title)];
    for (seconds, column, name) in rows.iter().take(max_row_count) {
        let share = format_percentage(*seconds, total_seconds);
        // The engine chooses the names of timers and functions.
        let name = escape_lines(
            &truncate_text(&name.replace('\n', " "), MAX_NAME_LENGTH),
            "",
        );
        lines.push(format_line(
            &share,
            &format_seconds(*seconds),
            column,
            &name,
        ));
    }
    if rows.len() > max_row_count {
        let count = format_count((rows.len() - max_row_count) as u64);
        lines.push(format_line(
            "",
            "",
            "",
            &format!("and {count} more in --json"),
        ));
    }
    lines.join("\n")
}

fn describe_node(key: &NodeKey) -> String {
    match &key.process {
        Some(process) => format!("{}: {process}", key.node),
        None => key.node.to_owned(),
    }
}

fn describe_cause(key: &CauseKey) -> String {
    let description = match key.cause {
        CauseKind::Edit => "edit",
        CauseKind::Read => "read by the harness",
        CauseKind::Start => "start",
        CauseKind::Stop => "stop",
        CauseKind::Reconnect => "reconnect",
        CauseKind::AccessChange => "access change",
        CauseKind::DeviceEvent => "device event",
        CauseKind::IdleTimer => "idle timer",
        CauseKind::DataTimer => "timer that moves data",
        CauseKind::Unknown => "unknown",
    };
    match &key.timer {
        Some(timer) => format!("{description}: {timer}"),
        None => description.to_owned(),
    }
}

fn describe_function(row: &FunctionRow) -> String {
    let function = &row.key.function;
    match &row.key.location {
        Some(location) => {
            let short_name = find_unqualified_name(function)
                .filter(|_| function.len() > MAX_QUALIFIED_NAME_LENGTH);
            format!("{} ({location})", short_name.as_ref().unwrap_or(function))
        }
        None => function.clone(),
    }
}
