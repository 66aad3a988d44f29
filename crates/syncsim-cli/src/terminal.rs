//! Standard output and standard error. Color is used only on a terminal and without `NO_COLOR`.

use std::fmt::Display;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anstyle::{AnsiColor, Style};
use serde::Serialize;
use syncsim_report::text::{escape_json, escape_lines, quote_argument};

use crate::error::{CliError, CliResult, ExitStatus};

pub const BOLD: Style = Style::new().bold();
pub const DIM: Style = Style::new().dimmed();
pub const GREEN: Style = AnsiColor::Green.on_default();
pub const RED: Style = AnsiColor::Red.on_default();
pub const YELLOW: Style = AnsiColor::Yellow.on_default();
pub const MAGENTA: Style = AnsiColor::Magenta.on_default();

pub fn apply_style(style: Style, text: impl Display) -> String {
    format!("{style}{text}{style:#}")
}

pub fn get_status_style(status: ExitStatus) -> Style {
    match status {
        ExitStatus::Success => GREEN.bold(),
        ExitStatus::Failure => RED.bold(),
        _ => YELLOW.bold(),
    }
}

/// Prints a line on stdout. Engine text in it must already be escaped.
pub fn print_line(text: impl Display) -> CliResult<()> {
    check_stdout_result(writeln!(anstream::stdout().lock(), "{text}"))
}

pub fn print_json(value: &impl Serialize) -> CliResult<()> {
    let text = format_json(value).map_err(io::Error::from);
    check_stdout_result(text.and_then(|text| writeln!(io::stdout().lock(), "{text}")))
}

fn format_json(value: &impl Serialize) -> serde_json::Result<String> {
    Ok(escape_json(&serde_json::to_string_pretty(value)?))
}

/// Prints `value` if `is_json`, and otherwise the result of `format_text`.
pub fn print_result(
    is_json: bool,
    value: &impl Serialize,
    format_text: impl FnOnce() -> String,
) -> CliResult<()> {
    if is_json {
        print_json(value)
    } else {
        print_line(format_text())
    }
}

/// A reader that has gone away, such as `head`, is not an error and leaves the exit status as it is.
pub fn check_stdout_result(result: io::Result<()>) -> CliResult<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.map_err(CliError::from_io("write", Path::new("standard output"))),
    }
}

/// Prints a line on stderr. There is nowhere to report that this failed.
pub fn print_diagnostic(text: impl Display) {
    _ = writeln!(anstream::stderr().lock(), "{text}");
}

pub fn print_warning(message: impl Display) {
    print_labeled_message(YELLOW, "warning:", &message.to_string());
}

pub fn print_error(error: &CliError) {
    print_labeled_message(RED, "error:", &error.to_string());
}

fn print_labeled_message(style: Style, label: &str, message: &str) {
    let message = escape_lines(message, "  ");
    print_diagnostic(format_args!(
        "{} {}",
        apply_style(style.bold(), label),
        message.trim_start()
    ));
}

/// Formats `path` as one argument of a command that a user can paste into a shell.
pub fn quote_path(path: &Path) -> String {
    quote_argument(&disambiguate_path(path).to_string_lossy()).into_owned()
}

/// Returns `path` in a form that no program takes for an option.
pub fn disambiguate_path(path: &Path) -> PathBuf {
    match path.as_os_str().as_encoded_bytes().starts_with(b"-") {
        true => Path::new(".").join(path),
        false => path.to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_keeps_its_value_but_has_no_log_command() {
        let message = "a ##[error]b ###vso[c] ####teamcity[d]";
        let text = format_json(&message).unwrap();
        assert!(
            ["##[", "##vso[", "##teamcity["]
                .iter()
                .all(|it| !text.contains(it)),
            "{text}"
        );
        assert_eq!(serde_json::from_str::<String>(&text).unwrap(), message);
    }
}
