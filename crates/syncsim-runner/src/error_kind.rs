//! Adds the exception and the function to the kind of an `engine_error`.
//!
//! Builds are compared without line numbers, so a location alone would equate all crashes of one file. This reads only
//! the violation's text. It therefore gives one result for every host, for a build of an earlier release, and for a
//! failure file that such a release has saved.

use std::path::Path;

use syncsim_core::result::{Oracle, Violation};

use crate::hang::HANG_KIND;
use crate::source_path::SourceFrame;
use crate::stack::parse_stack;

/// The kinds of a process that has ended. Their details are the end of its output.
const PROCESS_KIND_PREFIXES: [&str; 2] = ["the process ", "the child process "];
/// The kind of an error that Rust code has returned, before its location.
pub(crate) const RETURNED_ERROR_PREFIX: &str = "error at ";
/// Both hosts precede the output of such a process with a line that has this end.
const OUTPUT_HEADING_SUFFIX: &str = " ends with:";
const ABORT_SIGNAL: &str = "6";
/// The first lines that Python, Go and Node print after `abort`.
pub(crate) const ABORT_DUMP_PREFIXES: [&str; 3] = [
    "Fatal Python error: Aborted",
    "SIGABRT: abort",
    "----- Native stack trace",
];
pub(crate) const PYTHON_FRAME_PREFIX: &str = "File \"";

/// A returned error has no backtrace. This adds the frame of its location, from which the kind gets the function.
pub(crate) fn add_error_frame<E>(
    violation: &mut Violation,
    find_function: impl FnOnce(&str) -> Result<Option<String>, E>,
) -> Result<(), E> {
    if violation.oracle == Oracle::EngineError
        && let Some(location) = violation.kind.strip_prefix(RETURNED_ERROR_PREFIX)
        && let Some(function) = find_function(location)?
    {
        (violation.details).insert(0, format!("{function} at {location}"));
    }
    Ok(())
}

/// Returns `CAUSE (EXCEPTION) at FUNCTION in FILE:LINE` with the parts that `violation` reveals. A kind that has them
/// already, or that the engine has chosen, is returned unchanged.
pub fn refine_error_kind(violation: &Violation) -> String {
    let Violation {
        oracle,
        kind,
        details,
        ..
    } = violation;
    let is_process = is_process_kind(kind);
    let (cause, location) = (kind.rsplit_once(" at "))
        .map_or((kind.as_str(), None), |(cause, rest)| (cause, Some(rest)));
    let is_refined =
        cause.ends_with(')') || location.is_some_and(|location| location.contains(" in "));
    if *oracle != Oracle::EngineError || is_refined || !(is_process || location.is_some()) {
        return kind.clone();
    }
    let mut refined = cause.to_owned();
    if is_process && let Some((exception, _)) = find_exception(details) {
        refined += &format!(" ({exception})");
    }
    let printed_frames = list_printed_frames(details);
    let frame = match location {
        Some(location) => (printed_frames
            .into_iter()
            .chain(list_native_frames(details)))
        .find(|frame| {
            frame.location.as_deref().map(get_file_name) == Some(get_file_name(location))
        }),
        None => printed_frames
            .into_iter()
            .find(|frame| frame.is_engine_code),
    };
    match (
        &frame,
        location.or_else(|| frame.as_ref()?.location.as_deref()),
    ) {
        (Some(frame), Some(location)) => format!("{refined} at {} in {location}", frame.function),
        (None, Some(location)) => format!("{refined} at {location}"),
        (_, None) => refined,
    }
}

pub(crate) fn is_process_kind(kind: &str) -> bool {
    (PROCESS_KIND_PREFIXES.iter()).any(|prefix| kind.starts_with(prefix))
}

/// Returns the message of a crash or a reported error. It is `None` for another oracle, and for a hang.
pub(crate) fn find_error_text(violation: &Violation) -> Option<&str> {
    if violation.oracle != Oracle::EngineError || violation.kind == HANG_KIND {
        None
    } else if is_process_kind(&violation.kind) {
        let text = find_printed_error(&violation.details).or_else(|| find_last_output(violation));
        Some(text.unwrap_or_default())
    } else {
        let text = (violation.message.split_once(": ")).map(|(_, text)| text);
        text.or(violation.kind.contains(" at ").then_some(""))
    }
}

/// Returns the last line that a process has printed before it exited or aborted, as `log.Fatal` and `assert` do. Before
/// another signal, that line is unrelated.
fn find_last_output(violation: &Violation) -> Option<&str> {
    let Violation {
        kind,
        message,
        details,
        ..
    } = violation;
    let signal = (kind.split_once(" died of signal ")).and_then(|(_, rest)| rest.split(' ').next());
    let mut lines = std::iter::once(message).chain(details);
    lines.find(|line| line.ends_with(OUTPUT_HEADING_SUFFIX))?;
    let lines = lines.take_while(|line| !ABORT_DUMP_PREFIXES.iter().any(|it| line.starts_with(it)));
    let line = lines.filter(|line| !line.trim().is_empty()).last()?;
    signal
        .is_none_or(|signal| signal == ABORT_SIGNAL)
        .then_some(line)
}

/// Returns the `FILE:LINE` of each frame in the details, from that of the kind outwards.
pub(crate) fn list_stack_locations(violation: &Violation) -> Vec<String> {
    let mut frames = list_printed_frames(&violation.details);
    if frames.is_empty() {
        frames.extend(list_native_frames(&violation.details));
    }
    let mut locations = Vec::from_iter(frames.into_iter().filter_map(|frame| frame.location));
    let index = (locations.iter()).position(|it| violation.kind.ends_with(get_file_name(it)));
    locations.split_off(index.unwrap_or(0))
}

/// Returns the words of the first line of a crash's message. Locations, numbers and formatted values are left out.
pub(crate) fn list_error_words(violation: &Violation) -> Vec<&str> {
    let text = find_error_text(violation).unwrap_or_default();
    let line = text.lines().next().unwrap_or_default();
    let is_variable = |character: char| character.is_ascii_digit() || character == '/';
    list_undelimited_words(line)
        .filter(|word| !word.contains(is_variable))
        .collect()
}

/// Returns the words of `line` outside double quotes, brackets and braces. An unclosed span ends with `line`.
fn list_undelimited_words(line: &str) -> impl Iterator<Item = &str> {
    let (mut depth, mut is_quoted, mut is_escaped) = (0_usize, false, false);
    let is_separator = move |character: char| {
        let was_delimited = is_quoted || depth > 0;
        match character {
            _ if is_escaped => is_escaped = false,
            '\\' if is_quoted => is_escaped = true,
            '"' => is_quoted = !is_quoted,
            '[' | '{' if !is_quoted => depth += 1,
            ']' | '}' if !is_quoted => depth = depth.saturating_sub(1),
            _ => {}
        }
        was_delimited || is_quoted || depth > 0 || character.is_whitespace()
    };
    line.split(is_separator).filter(|word| !word.is_empty())
}

/// Returns the line of a process's output that has the message of its exception, or of its panic in Rust or Go.
fn find_printed_error(details: &[String]) -> Option<&str> {
    let find_panic = || match details
        .iter()
        .rposition(|line| line.contains(" panicked at "))
    {
        Some(index) => details.get(index + 1),
        None => details.iter().find(|line| line.starts_with("panic: ")),
    };
    (find_panic().map(String::as_str)).or_else(|| {
        let (exception, line) = find_exception(details)?;
        let (_, rest) = line.split_once(exception)?;
        Some(rest.split_once(": ")?.1)
    })
}

/// Returns the frames that a runtime has printed, the innermost first.
fn list_printed_frames(details: &[String]) -> Vec<SourceFrame> {
    let text = details.join("\n");
    let mut frames = parse_stack(&text, Path::new(""));
    if text.contains(PYTHON_FRAME_PREFIX) && !text.contains("most recent call first") {
        frames.reverse();
    }
    frames
}

/// Returns the frames that [`SourceFrame`] has formatted.
fn list_native_frames(details: &[String]) -> impl Iterator<Item = SourceFrame> {
    details.iter().filter_map(|line| {
        let (function, location) = line.trim().rsplit_once(" at ")?;
        Some(SourceFrame {
            function: function.to_owned(),
            location: Some(location.to_owned()),
            is_engine_code: true,
        })
    })
}

pub(crate) fn get_file_name(location: &str) -> &str {
    location.rsplit('/').next().unwrap_or(location)
}

/// Returns the type that follows Python's last frame, or else the one that precedes another runtime's first frame,
/// with its line.
pub(crate) fn find_exception(details: &[String]) -> Option<(&str, &str)> {
    let is_frame = |line: &String, prefix| line.trim_start().starts_with(prefix);
    if let Some(index) = details
        .iter()
        .rposition(|line| is_frame(line, PYTHON_FRAME_PREFIX))
    {
        let line = (details[index + 1..].iter()).find(|line| !line.starts_with(' '))?;
        return Some((list_names(line).next()?, line));
    }
    let index = details.iter().position(|line| is_frame(line, "at "))?;
    (details[..index].iter().rev()).find_map(|line| {
        let name = list_names(line)
            .skip(usize::from(line.starts_with("Exception in ")))
            .find(|name| name.ends_with("Error") || name.ends_with("Exception"))?;
        Some((name, line.as_str()))
    })
}

fn list_names(line: &str) -> impl Iterator<Item = &str> {
    line.split(|character: char| !(character.is_alphanumeric() || "._".contains(character)))
        .filter(|name| name.starts_with(char::is_alphabetic))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRACEBACK: &str = "Traceback (most recent call last):\n  File \"server.py\", line 3, in <module>\n    main()\n  \
                             File \"store.py\", line 9, in find_note\n    notes[7]\nKeyError: 7";

    #[test]
    fn kind_gains_the_exception_and_the_function_once() {
        for (kind, details, expected) in [
            (
                "panic at src/log.rs:12",
                "core::option::unwrap at core/src/option.rs:9\nnotes::log::append at src/log.rs:12",
                "panic at notes::log::append in src/log.rs:12",
            ),
            (
                "TypeError at src/a.ts:7",
                "at merge (src/a.ts:7)\nat run (src/a.ts:2)",
                "TypeError at merge in src/a.ts:7",
            ),
            (
                "the process exited with status 1 at app/store.py:9",
                TRACEBACK,
                "the process exited with status 1 (KeyError) at find_note in app/store.py:9",
            ),
            (
                "the child process exited with status 1",
                TRACEBACK,
                "the child process exited with status 1 (KeyError) at find_note in store.py:9",
            ),
            (
                "the child process exited with status 1",
                "throw new Error(text);\nRangeError [ERR_OUT_OF_RANGE]: 12\n    at read (node:buffer:5:1)\n    at decode (a.mjs:7:11)",
                "the child process exited with status 1 (RangeError) at decode in a.mjs:7",
            ),
            (
                "the process exited with status 2 at notes/main.go:41",
                "panic: no note\n\ngoroutine 1 [running]:\nmain.push(0x1)\n\tmain.go:41 +0x1d",
                "the process exited with status 2 at main.push in notes/main.go:41",
            ),
            (
                "the process exited with status 1",
                "Exception in thread \"main\" java.lang.IllegalStateException: 7\n\tat Server.push(Server.java:4)",
                "the process exited with status 1 (java.lang.IllegalStateException)",
            ),
            (
                "the process exited with status 3",
                "listening at :8080",
                "the process exited with status 3",
            ),
            ("error at src/log.rs:12", "", "error at src/log.rs:12"),
            (
                "stack overflow",
                "notes::visit at src/a.rs:1",
                "stack overflow",
            ),
            ("cursor_is_monotonic", TRACEBACK, "cursor_is_monotonic"),
        ] {
            let mut violation = Violation::new(Oracle::EngineError, kind, "");
            violation.details = details.lines().map(str::to_owned).collect();
            for _ in 0..2 {
                violation.kind = refine_error_kind(&violation);
                assert_eq!(violation.kind, expected);
            }
        }
    }
}
