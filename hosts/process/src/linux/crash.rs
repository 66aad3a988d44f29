//! The failure of a node whose main process has ended, whose child has crashed or whose thread has panicked,
//! with the source line that caused it.

use syncsim::runner::SourceFrame;
use syncsim_core::engine::EngineError;

use syncsim_runner::source_path::{join_location, shorten_path, split_location};

use crate::linux::kernel::state::Ending;
use crate::manifest::PROJECT_DIRECTORY;

const PANIC_KIND: &str = "a thread panicked";

/// `report` is the output from the first line of a panic's report on.
pub fn describe_panic(report: &str) -> EngineError {
    let first_line = report.lines().next().unwrap_or_default();
    let mut kind = String::from(PANIC_KIND);
    if let Some(location) =
        find_printed_location(first_line).or_else(|| find_printed_location(report))
    {
        kind += &format!(" at {location}");
    }
    let message = format!("{kind}\nIts output is:\n{}", report.trim_end());
    EngineError::with_kind(kind, message)
}

/// Describes a panic whose hook has printed no report.
pub fn describe_silent_panic(backtrace: &[SourceFrame], output_tail: &str) -> EngineError {
    create_error(PANIC_KIND.into(), None, backtrace, output_tail)
}

/// `subject` names the process, and `output_tail` is the end of what its node has written.
pub fn describe_ending(subject: &str, ending: &Ending, output_tail: &str) -> EngineError {
    let kind = match libc::WIFSIGNALED(ending.status) {
        true => format!("{subject} died of signal {}", libc::WTERMSIG(ending.status)),
        false => format!(
            "{subject} exited with status {}",
            libc::WEXITSTATUS(ending.status)
        ),
    };
    let location = find_printed_location(output_tail).filter(|_| ending.status != 0);
    create_error(kind, location, &ending.backtrace, output_tail)
}

/// Without a `location`, the kind gets that of the engine's innermost frame.
fn create_error(
    mut kind: String,
    location: Option<String>,
    backtrace: &[SourceFrame],
    output_tail: &str,
) -> EngineError {
    let frame = backtrace.iter().find(|frame| frame.is_engine_code);
    if let Some(location) = location.or_else(|| frame?.location.clone()) {
        kind += &format!(" at {location}");
    }
    let mut message = kind.clone();
    message.extend(backtrace.iter().map(|frame| format!("\n  {frame}")));
    if !output_tail.is_empty() {
        message += &format!("\nIts output ends with:\n{output_tail}");
    }
    EngineError::with_kind(kind, message)
}

/// Returns the project's innermost line in the last report of Rust, Python, Node or Go.
fn find_printed_location(output: &str) -> Option<String> {
    let lines = Vec::from_iter(output.lines().map(str::trim));
    let is_dependency =
        |line: &str| line.contains("node_modules/") || line.contains("site-packages/");
    let find_project_path = |line: &'_ str| {
        let (_, path) = line.split_once(&format!("{PROJECT_DIRECTORY}/"))?;
        (!is_dependency(path)).then(|| path.to_owned())
    };
    let parse_python = |line: &&str| {
        let path = find_project_path(line.strip_prefix("File ")?)?;
        take_location(&path.replacen("\", line ", ":", 1))
    };
    let parse_rust = |line: &&str| {
        let text = line.split_once("panicked at ")?.1;
        // Before Rust 1.73, the quoted message precedes the location.
        let location = text.rsplit_once("', ").map_or(text, |parts| parts.1);
        take_location(&shorten_path(location))
    };
    let parse_node = |line: &&str| take_location(&find_project_path(line.strip_prefix("at ")?)?);
    let parse_go = |pair: &[&str]| {
        take_location(&shorten_path(
            pair[0].starts_with("main.").then_some(pair[1])?,
        ))
    };
    (lines
        .iter()
        .rev()
        .find_map(|line| parse_rust(line).or_else(|| parse_python(line))))
    .or_else(|| lines.iter().find_map(parse_node))
    .or_else(|| lines.windows(2).find_map(parse_go))
}

/// Returns the prefix `FILE:LINE` of `text`, with the column of minified code.
fn take_location(text: &str) -> Option<String> {
    let (file, rest) = text.split_once(':')?;
    let numbers = rest
        .split(|character: char| !character.is_ascii_digit() && character != ':')
        .next()?;
    let location = format!("{file}:{}", numbers.trim_end_matches(':'));
    let (file, line, column) = split_location(&location)?;
    Some(join_location(file, line, column))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_projects_line_in_each_runtimes_report() {
        for (output, expected) in [
            (
                "thread 'main' (7) panicked at src/sync.rs:12:5:\nno cursor",
                Some("src/sync.rs:12"),
            ),
            (
                "  File \"/app/a.py\", line 3, in <module>\n  File \"/app/b.py\", line 9, in run\n  File \"/usr/lib/json.py\", line 1, in loads",
                Some("b.py:9"),
            ),
            (
                "Error: x\n    at f (/app/node_modules/a/b.js:1:2)\n    at g (file:///app/server.mjs:7:11)",
                Some("server.mjs:7"),
            ),
            (
                "goroutine 1 [running]:\nmain.push(0x1)\n\t/work/notes/main.go:41 +0x1d",
                Some("main.go:41"),
            ),
            (
                "    at e (/app/dist/server.js:1:4711)",
                Some("dist/server.js:1:4711"),
            ),
            ("listening at :8080", None),
        ] {
            assert_eq!(
                find_printed_location(output).as_deref(),
                expected,
                "{output}"
            );
        }
    }
}
