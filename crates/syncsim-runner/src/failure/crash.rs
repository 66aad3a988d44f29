//! What tells two crashes with one kind apart: the message, and the calls that led to it.

use syncsim_core::result::Violation;

use super::error_lines::list_error_lines;
use crate::error_kind::{find_error_text, list_error_words, list_stack_locations};
use crate::source_path::has_source_location;

/// Two levels of assertion helpers, and the line that has called them.
const CALL_SITE_DEPTH: usize = 3;
/// A hexadecimal number of more digits is a memory address, which every rebuild changes.
const MAX_ERROR_CODE_DIGIT_COUNT: usize = 8;
const TIMESTAMP_SHAPES: [&str; 3] = ["0000-00-00", "0000/00/00", "00:00:00"];
const POSITION_LABELS: [&str; 4] = ["line", "lineno", "col", "column"];

/// The line of an `engine_error` and those of its nearest callers. It is comparable only within one build.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallSite(String, Vec<String>);

impl From<&Violation> for CallSite {
    fn from(violation: &Violation) -> Self {
        let mut locations = list_stack_locations(violation);
        locations.truncate(CALL_SITE_DEPTH);
        Self(violation.kind.clone(), locations)
    }
}

/// The message of a crash, without its source locations, memory addresses and timestamps.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CrashMessage {
    /// For each line, each run of letters and digits, and each other character that is not whitespace.
    pub lines: Vec<Vec<String>>,
    /// The words of the first line that have no digit and are outside double quotes, brackets and braces.
    pub words: Vec<String>,
}

impl CrashMessage {
    /// Returns `None` unless `violation` is a crash with a message.
    pub fn from_violation(violation: &Violation) -> Option<Self> {
        let lines = (find_error_text(violation)?.lines()).chain(list_error_lines(violation));
        Some(Self {
            lines: Vec::from_iter(lines.map(list_line_tokens).filter(|it| !it.is_empty())),
            words: Vec::from_iter(list_error_words(violation).into_iter().map(str::to_owned)),
        })
    }

    pub fn list_tokens(&self) -> impl Iterator<Item = &String> {
        self.lines.iter().flatten()
    }
}

fn list_line_tokens(line: &str) -> Vec<String> {
    let is_address = |token: &String| {
        (token.strip_prefix("0x")).is_some_and(|it| it.len() > MAX_ERROR_CODE_DIGIT_COUNT)
    };
    let mut tokens = Vec::new();
    for word in (line.split_whitespace()).filter(|word| !has_source_location(word)) {
        let characters = remove_timestamps(word);
        let runs = characters.chunk_by(|a, b| a.is_alphanumeric() && b.is_alphanumeric());
        for token in runs.map(String::from_iter) {
            if !is_address(&token) && !is_source_position(&tokens, &token) {
                tokens.push(token);
            }
        }
    }
    tokens
}

/// Returns the characters of `word` without dates and times of day. A stdio engine may log the real time, whose date
/// varies only between campaigns.
fn remove_timestamps(word: &str) -> Vec<char> {
    let is_part = |character: &char| character.is_ascii_digit() || "-/:.,+TZ".contains(*character);
    let is_timestamp = |run: &&[char]| {
        let mask_digit = |&character: &char| {
            if character.is_ascii_digit() {
                '0'
            } else {
                character
            }
        };
        let shape = String::from_iter(run.iter().map(mask_digit));
        TIMESTAMP_SHAPES.iter().any(|it| shape.contains(it))
    };
    let characters = Vec::from_iter(word.chars());
    let runs = characters.chunk_by(|a, b| is_part(a) && is_part(b));
    Vec::from_iter(runs.filter(|run| !is_timestamp(run)).flatten().copied())
}

/// Returns true if `token` is the number in text such as `line: 12`, which `previous_tokens` end with.
fn is_source_position(previous_tokens: &[String], token: &str) -> bool {
    let mut labels = previous_tokens.iter().rev().take(3);
    let label = labels.find(|it| !matches!(it.as_str(), ":" | "=" | "\""));
    token.parse::<u32>().is_ok()
        && label.is_some_and(|label| {
            POSITION_LABELS
                .iter()
                .any(|it| label.eq_ignore_ascii_case(it))
        })
}

#[cfg(test)]
mod tests {
    use syncsim_core::result::Oracle;

    use super::*;

    #[test]
    fn message_keeps_its_values_but_no_line_number_address_or_timestamp() {
        let parse_message = |text: &str| {
            let message = format!("backend at 1s: {text}");
            CrashMessage::from_violation(&Violation::new(
                Oracle::EngineError,
                "Error at a.ts:7",
                message,
            ))
        };
        for (first, second, is_equal) in [
            ("no row at src/a.rs:3:5", "no row at src/a.rs:4:5", true),
            ("<Row at 0x7f3a5c001230>", "<Row at 0x7f3a5c004560>", true),
            ("code 0x80004005", "code 0x80004001", false),
            ("{ line: 3, col: 5 }", "{ line: 4, col: 9 }", true),
            ("line 3: code 7", "line 3: code 8", false),
            ("HTTP 404", "HTTP 500", false),
            ("2027/01/10 04:31:52,1 a", "2027/02/11 05:32:00,20 a", true),
            (
                "[2027-01-10T04:31:52Z] a",
                "[2027-01-10T04:31:52Z] b",
                false,
            ),
            ("[log] is full", "[queue] is full", false),
            ("cannot open /data/a", "cannot open /data/b", false),
            (
                "assertion failed\n left: 1",
                "assertion failed\n left: 2",
                false,
            ),
        ] {
            assert_eq!(
                parse_message(first) == parse_message(second),
                is_equal,
                "{first}"
            );
        }
    }
}
