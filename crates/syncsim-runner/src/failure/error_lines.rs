//! Finds the lines of a crash's details that continue its message: further lines, causes and members of a group.
//!
//! Stack frames and source excerpts are left out, because a harmless edit changes them.

use syncsim_core::result::Violation;

use crate::error_kind::{
    ABORT_DUMP_PREFIXES, PYTHON_FRAME_PREFIX, find_exception, is_process_kind,
};
use crate::source_path::has_source_location;

/// The process host's kind of a caught panic. Its details end with the program's output.
const CAUGHT_PANIC_PREFIX: &str = "a thread panicked";
const PYTHON_HEADING: &str = "Traceback (most recent call last):";
/// One of these stands two lines above the traceback of an exception that has a cause.
const PYTHON_CHAIN_PREFIXES: [&str; 2] = ["The above exception ", "During handling of "];
/// What Rust and Go print after a panic's message, and the note that the gate appends to a saved failure.
const END_PREFIXES: [&str; 6] = [
    "A known failure has the same symptom",
    "[signal ",
    "note: run with `RUST_BACKTRACE",
    "stack backtrace:",
    "Stack backtrace:",
    "goroutine ",
];
/// The placeholders of omitted frames, and Node's version.
const STACK_LINE_PREFIXES: [&str; 3] = ["... ", "[Previous line repeated ", "Node.js v"];

pub(super) fn list_error_lines(violation: &Violation) -> Vec<&str> {
    let Violation { kind, details, .. } = violation;
    let start_index = if is_process_kind(kind) || kind.starts_with(CAUGHT_PANIC_PREFIX) {
        find_printed_error_start(details)
    } else {
        is_reported_error(&violation.message).then_some(0)
    };
    let end_prefixes = [&END_PREFIXES[..], &ABORT_DUMP_PREFIXES].concat();
    let lines = (details[start_index.unwrap_or(details.len())..].iter())
        .take_while(|line| !end_prefixes.iter().any(|prefix| line.starts_with(prefix)));
    let mut error_lines = Vec::new();
    // The excerpt of a Python frame has the lines after it that are indented further.
    let mut frame_indentation = None;
    for line in lines {
        // Python draws a bar before each line of an exception group.
        let text = line.trim_start_matches([' ', '\t', '|']);
        let indentation = line.len() - text.len();
        if text.starts_with(PYTHON_FRAME_PREFIX) {
            frame_indentation = Some(indentation);
        } else if frame_indentation.is_none_or(|limit| indentation <= limit) {
            frame_indentation = None;
            error_lines.extend(Some(text).filter(|text| !is_stack_line(text)));
        }
    }
    error_lines
}

/// Returns true if `message` starts with `PROCESS at TIME: `. That of a crashed linked engine has all its lines, and its
/// details are a backtrace.
fn is_reported_error(message: &str) -> bool {
    let heading = message.split(": ").next().unwrap_or_default();
    (heading.rsplit_once(" at ")).is_some_and(|(_, time)| {
        let is_number = |word: &str| word.starts_with(|first: char| first.is_ascii_digit());
        time.split(' ').all(is_number)
    })
}

fn is_stack_line(text: &str) -> bool {
    let location = text.rsplit_once(" at ").map(|(_, location)| location);
    // A frame of JavaScript, Java or .NET has parentheses, or ends with a location. Node may open a brace after it.
    let is_frame = |rest: &str| {
        let last_word = rest.trim_end_matches([' ', '{']).rsplit(' ').next();
        rest.contains('(') || last_word.is_some_and(|word| word.contains([':', '<']))
    };
    text.strip_prefix("at ").is_some_and(is_frame)
        || (STACK_LINE_PREFIXES.iter()).any(|prefix| text.starts_with(prefix))
        || location.is_some_and(|location| !location.contains(' ') && has_source_location(location))
}

/// Returns the index of the line with which a process has begun to print its panic or exception.
fn find_printed_error_start(lines: &[String]) -> Option<usize> {
    let is_go_panic = |line: &String| line.starts_with("panic: ") || line.contains("http: panic ");
    (lines.iter().rposition(|it| it.contains(" panicked at ")))
        .map(|index| index + 1)
        .or_else(|| lines.iter().position(is_go_panic))
        .or_else(|| find_traceback_start(lines))
        .or_else(|| {
            let (_, exception_line) = find_exception(lines)?;
            lines.iter().rposition(|line| line == exception_line)
        })
}

/// Returns the index of Python's last traceback, or of the first of its causes.
fn find_traceback_start(lines: &[String]) -> Option<usize> {
    let is_heading = |line: &String| line.ends_with(PYTHON_HEADING) && !line.contains('|');
    let index = lines.iter().rposition(is_heading)?;
    let has_cause = (index.checked_sub(2)).is_some_and(|index| {
        (PYTHON_CHAIN_PREFIXES.iter()).any(|prefix| lines[index].starts_with(prefix))
    });
    let cause_index = has_cause.then(|| find_traceback_start(&lines[..index]));
    cause_index.flatten().or(Some(index))
}

#[cfg(test)]
mod tests {
    use syncsim_core::result::Oracle;

    use super::*;
    use crate::failure::CrashMessage;

    const EXIT: &str = "the process exited with status 1";
    /// Kinds and details. `MESSAGE` belongs to the error, and `OTHER` does not.
    const CRASHES: [(&str, &str); 14] = [
        (
            "Error",
            "at least one MESSAGE\n    at async OTHER.mjs:1:2 {",
        ),
        (
            "Error",
            "MESSAGE\nA known failure has the same symptom, OTHER",
        ),
        (EXIT, "panic: MESSAGE\n[signal SIGSEGV: OTHER]"),
        ("Error at a.ts:7", "MESSAGE\nat OTHER (a.ts:7)"),
        ("error at a.rs:7", "OTHER at a.rs:7\nMESSAGE"),
        (
            "ValueError",
            "Traceback (most recent call last):\n  File \"a.py\", line 1, in f\n    OTHER\nValueError: failed\nMESSAGE",
        ),
        (
            EXIT,
            "OTHER\n  + Exception Group Traceback (most recent call last):\n  |   File \"a.py\", line 1, in f\n  |     OTHER\n  \
             | ExceptionGroup: errors\n  +-+--- 1 ---\n    | Traceback (most recent call last):\n    \
             |   File \"a.py\", line 2, in g\n    |     OTHER\n    | OSError: MESSAGE\n    +---",
        ),
        (
            EXIT,
            "OTHER\nTraceback (most recent call last):\n  File \"a.py\", line 1, in f\n    OTHER\nOSError: MESSAGE\n\n\
             The above exception was the direct cause of the following exception:\n\n\
             Traceback (most recent call last):\n  File \"a.py\", line 3, in f\n    OTHER\nRuntimeError: failed",
        ),
        (
            EXIT,
            "Traceback (most recent call last):\n  File \"a.py\", line 1, in f\n    OTHER\nKeyError: 'cache'\nMESSAGE",
        ),
        (
            EXIT,
            "throw OTHER;\n^\nError: failed\n    at OTHER (a.mjs:1:1) {\n  [cause]: Error: MESSAGE\n      at f (a.mjs:2:1)\n}",
        ),
        (
            EXIT,
            "OTHER\nException in thread \"main\" java.lang.RuntimeException: failed\n\tat A.OTHER(A.java:4)\n\
             Caused by: java.io.IOException: MESSAGE\n\t... 1 more",
        ),
        (
            EXIT,
            "OTHER\npanic: failed\n\tMESSAGE\n\ngoroutine 1 [running]:\nmain.OTHER()",
        ),
        (
            "a thread panicked at a.rs:9",
            "Its output is:\nthread 'OTHER' panicked at a.rs:9:1:\nassertion failed\n  left: MESSAGE\n\
             note: run with `RUST_BACKTRACE=1` environment variable to display a backtrace\nOTHER",
        ),
        (
            "a thread panicked",
            "Its output is:\nhttp: panic serving 10.0.0.1:80: MESSAGE\ngoroutine 7 [running]:\nmain.OTHER()",
        ),
    ];

    fn parse_crash(kind: &str, message: &str, details: &str) -> Option<CrashMessage> {
        let mut violation = Violation::new(Oracle::EngineError, kind, message);
        violation.details = details.lines().map(str::to_owned).collect();
        CrashMessage::from_violation(&violation)
    }

    #[test]
    fn message_has_every_line_of_its_error_and_no_frame_or_earlier_output() {
        for (kind, details) in CRASHES {
            let parse_details = |text: &str| parse_crash(kind, "backend at 1s 5ms: failed", text);
            for (word, is_part) in [("MESSAGE", true), ("OTHER", false)] {
                let changed = parse_details(&details.replace(word, "changed"));
                assert_eq!(
                    changed != parse_details(details),
                    is_part,
                    "{word}: {details}"
                );
            }
        }
    }

    #[test]
    fn backtrace_of_a_linked_engine_is_no_message() {
        let message =
            "panic at a.rs:9 in the start handler of backend (event 0, virtual time 0s): failed";
        let [first, second] =
            ["inlined", "other"].map(|it| parse_crash("panic at a.rs:9", message, it));
        assert_eq!(first, second);
    }
}
