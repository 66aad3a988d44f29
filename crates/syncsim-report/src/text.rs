//! Formatting of numbers, commands and untrusted text.

use std::borrow::Cow;

use syncsim_core::contract::AcknowledgementLevel;
use syncsim_core::plan::Plan;

/// Returns true for characters that control a terminal, reorder text or are illegal in XML.
fn needs_escape(character: char) -> bool {
    character.is_control()
        || matches!(
            character,
            '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}' | '\u{fffe}' | '\u{ffff}'
        )
}

/// Returns true if a CI system would take `text[index..]` for a command in its log: GitHub Actions'
/// `::error::` at the start of a line, or `##[error]`, `##vso[` and `##teamcity[` anywhere.
fn starts_log_command(text: &str, index: usize) -> bool {
    let (head, tail) = text.split_at(index);
    if let Some(command) = tail.strip_prefix("##") {
        return (command.trim_start_matches(|character: char| character.is_ascii_alphabetic()))
            .starts_with('[');
    }
    tail.starts_with("::") && head.trim_start().is_empty()
}

/// Replaces control characters, line breaks included, and the first character of a CI system's log
/// command with visible escapes such as `\u{1b}`.
pub fn escape_control_characters(text: &str) -> Cow<'_, str> {
    if !text.contains(needs_escape) && !text.contains("##") && !text.contains("::") {
        return Cow::Borrowed(text);
    }
    let mut escaped = String::with_capacity(text.len() + 8);
    for (index, character) in text.char_indices() {
        if needs_escape(character) {
            escaped.extend(character.escape_default());
        } else if starts_log_command(text, index) {
            escaped.extend(character.escape_unicode());
        } else {
            escaped.push(character);
        }
    }
    Cow::Owned(escaped)
}

/// Returns the same JSON value without `##`, which starts a CI system's log command anywhere in a line.
pub fn escape_json(json: &str) -> String {
    json.replace("##", r"#\u0023")
}

/// Escapes each line of `text` and prefixes it with `indent`, so that no line of an engine's text
/// can pass for a line of the harness.
pub fn escape_lines(text: &str, indent: &str) -> String {
    let lines: Vec<String> = text
        .lines()
        .map(|line| format!("{indent}{}", escape_control_characters(line)))
        .collect();
    lines.join("\n")
}

/// Shortens `text` to at most `max_character_count` characters, the last of which is an ellipsis.
pub fn truncate_text(text: &str, max_character_count: usize) -> Cow<'_, str> {
    if text.chars().nth(max_character_count).is_none() {
        return Cow::Borrowed(text);
    }
    let prefix = text.chars().take(max_character_count.saturating_sub(1));
    Cow::Owned(prefix.chain(['…']).collect())
}

/// Formats `count` with thousands separators.
pub fn format_count(count: u64) -> String {
    let digits = count.to_string();
    let mut text = String::new();
    for (index, digit) in digits.chars().enumerate() {
        if index > 0 && (digits.len() - index).is_multiple_of(3) {
            text.push(',');
        }
        text.push(digit);
    }
    text
}

/// Formats `count` and the singular or regular plural of `noun`.
pub fn format_quantity(count: u64, noun: &str) -> String {
    let suffix = if count == 1 { "" } else { "s" };
    format!("{} {noun}{suffix}", format_count(count))
}

/// Formats the size of a plan, with its `expanded_step_count` if it has bulk steps.
pub fn format_step_counts(step_count: usize, expanded_step_count: Option<usize>) -> String {
    let steps = format_quantity(step_count as u64, "step");
    match expanded_step_count {
        Some(count) => format!("{steps} ({} expanded)", format_count(count as u64)),
        None => steps,
    }
}

/// Like [`format_step_counts`], for `plan`.
pub fn format_plan_size(plan: &Plan) -> String {
    format_step_counts(plan.steps.len(), plan.find_expanded_step_count())
}

/// Formats a duration with its two most significant units.
pub fn format_seconds(seconds: f64) -> String {
    match seconds.round() as u64 {
        _ if seconds < 0.01 => format!("{:.1}ms", seconds * 1e3),
        _ if seconds < 1.0 => format!("{:.0}ms", seconds * 1e3),
        0..60 => format!("{seconds:.1}s"),
        whole @ 60..3_600 => format!("{}m {}s", whole / 60, whole % 60),
        whole @ 3_600..86_400 => format!("{}h {}m", whole / 3_600, whole / 60 % 60),
        whole => format!("{}d {}h", whole / 86_400, whole / 3_600 % 24),
    }
}

/// Formats microseconds of virtual time as `[DAYSd ]HH:MM:SS.mmm`.
pub fn format_timestamp(microseconds: u64) -> String {
    let seconds = microseconds / 1_000_000;
    let milliseconds = microseconds / 1_000 % 1_000;
    let hours = seconds / 3_600 % 24;
    let minutes = seconds / 60 % 60;
    let clock = format!(
        "{hours:02}:{minutes:02}:{:02}.{milliseconds:03}",
        seconds % 60
    );
    match seconds / 86_400 {
        0 => clock,
        days => format!("{days}d {clock}"),
    }
}

/// Formats a time of the form `2025-01-31T23:59:00Z` for a reader.
pub(crate) fn format_date(time: &str) -> String {
    escape_control_characters(&time.replacen('T', " ", 1).replacen('Z', " UTC", 1)).into_owned()
}

/// Quotes `argument` so that a POSIX shell passes it unchanged.
pub fn quote_argument(argument: &str) -> Cow<'_, str> {
    // Quoting fails only for a NUL byte, which no path or argument can contain.
    shlex::try_quote(argument).unwrap_or(Cow::Borrowed(argument))
}

/// Joins the `Display` forms of `items` with commas.
pub fn join_items<T: ToString>(items: impl IntoIterator<Item = T>) -> String {
    let items: Vec<String> = items.into_iter().map(|item| item.to_string()).collect();
    items.join(", ")
}

pub fn get_level_name(level: AcknowledgementLevel) -> &'static str {
    match level {
        AcknowledgementLevel::Local => "local",
        AcknowledgementLevel::Backend => "backend",
    }
}

/// Returns a clause with a leading semicolon, or an empty string if `count` is 0.
pub(crate) fn describe_excused_edits(count: u64) -> String {
    match count {
        0 => String::new(),
        _ => format!(
            "; {} excused by restores or revocations",
            format_quantity(count, "acknowledged edit")
        ),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn escapes_terminal_sequences_and_keeps_other_text() {
        let escaped = escape_control_characters("\x1b[2Jné 😀\u{202e}\r\n");
        assert_eq!(escaped, r"\u{1b}[2Jné 😀\u{202e}\r\n");
        assert_eq!(escape_lines("a\x07\nb", "  "), "  a\\u{7}\n  b");
    }

    #[test]
    fn escapes_log_commands_of_ci_systems() {
        assert_eq!(
            escape_lines("a::b\n ::error::c\nd ###vso[e] ##[f] ## g", ""),
            "a::b\n \\u{3a}:error::c\nd #\\u{23}#vso[e] \\u{23}#[f] ## g"
        );
    }

    #[test]
    fn formats_numbers_and_times() {
        assert_eq!(format_count(999), "999");
        assert_eq!(format_count(10_000_000), "10,000,000");
        assert_eq!(format_quantity(1, "seed"), "1 seed");
        assert_eq!(format_quantity(0, "seed"), "0 seeds");
        assert_eq!(format_seconds(0.25), "250ms");
        assert_eq!(format_seconds(59.7), "1m 0s");
        assert_eq!(format_seconds(7_260.0), "2h 1m");
        assert_eq!(format_timestamp(90_061_002_003), "1d 01:01:01.002");
    }

    proptest! {
        #[test]
        fn escaped_text_has_no_control_character(text in any::<Vec<char>>()) {
            let text: String = text.into_iter().collect();
            prop_assert!(!escape_control_characters(&text).contains(needs_escape));
        }

        #[test]
        fn truncated_text_is_within_its_limit(text in ".*", limit in 1_usize..20) {
            prop_assert!(truncate_text(&text, limit).chars().count() <= limit);
        }

        #[test]
        fn quoted_argument_round_trips(argument in "[^\0]*") {
            prop_assert_eq!(shlex::split(&quote_argument(&argument)), Some(vec![argument.clone()]));
        }
    }
}
