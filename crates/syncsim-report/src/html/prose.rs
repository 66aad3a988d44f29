//! Prepares text for the templates, which escape its markup.

use askama::Template;

use crate::text::{escape_lines, truncate_text};

const MAX_PROSE_CHARACTER_COUNT: usize = 4_000;
const MAX_LISTED_RANGE_COUNT: usize = 200;

/// Makes control characters visible.
pub(super) fn escape_text(text: impl AsRef<str>) -> String {
    escape_lines(text.as_ref(), "")
}

/// A message whose names in backticks display as code.
#[derive(Template)]
#[template(
    source = "{% for part in parts %}{% if loop.index0 % 2 == 1 %}<code>{{ part }}</code>{% else %}{{ part }}{% endif %}{% endfor %}",
    ext = "html"
)]
pub(super) struct Prose {
    /// Alternately text and code.
    parts: Vec<String>,
}

impl askama::filters::HtmlSafe for Prose {}

pub(super) fn format_prose(text: impl AsRef<str>) -> Prose {
    let text = escape_text(truncate_text(
        text.as_ref().trim(),
        MAX_PROSE_CHARACTER_COUNT,
    ));
    let parts = match text.matches('`').count() % 2 {
        0 => text.split('`').map(str::to_owned).collect(),
        _ => vec![text],
    };
    Prose { parts }
}

/// Formats `lines` as ranges, such as `3–9, 14`. A range ends only at one of `other_lines`. Both ascend.
pub(super) fn format_line_ranges(lines: &[u32], other_lines: &[u32]) -> String {
    let get_gap = |line: &u32| other_lines.partition_point(|other| other < line);
    let ranges = lines.chunk_by(|first, second| get_gap(first) == get_gap(second));
    let format_range = |range: &[u32]| match range {
        [first, .., last] => format!("{first}–{last}"),
        _ => range[0].to_string(),
    };
    let mut texts: Vec<_> = ranges.map(format_range).collect();
    if texts.len() > MAX_LISTED_RANGE_COUNT {
        texts.splice(MAX_LISTED_RANGE_COUNT.., ["…".to_owned()]);
    }
    texts.join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_paired_backticks_become_code() {
        let format = |text| format_prose(text).to_string();
        assert_eq!(format("is `<b>` set"), "is <code>&#60;b&#62;</code> set");
        assert_eq!(format("\n a ` b\n"), "a ` b");
    }

    #[test]
    fn ranges_span_lines_without_code() {
        assert_eq!(format_line_ranges(&[3, 4, 9, 14], &[1, 12]), "3–9, 14");
    }
}
