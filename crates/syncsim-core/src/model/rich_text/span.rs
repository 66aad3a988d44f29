//! A text with marks, as a sequence of spans.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The name of each mark. The first always has the value [`BOLD_VALUE`], and each value of the second is unique.
pub const MARK_NAMES: [&str; 2] = ["bold", "link"];
/// The only value of the mark `bold`.
pub const BOLD_VALUE: &str = "on";

/// The value of each mark that some text has, by name.
pub type Marks = BTreeMap<String, String>;

/// Consecutive characters with equal marks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Span {
    /// Its characters.
    pub text: String,
    /// Empty for plain text.
    #[serde(default)]
    pub marks: Marks,
}

/// Appends `text` so that no span is empty and adjacent spans differ. Equal texts then have equal spans.
pub(in crate::model) fn append_span(spans: &mut Vec<Span>, text: &str, marks: &Marks) {
    match spans.last_mut() {
        _ if text.is_empty() => {}
        Some(last) if last.marks == *marks => last.text.push_str(text),
        _ => spans.push(Span {
            text: text.into(),
            marks: marks.clone(),
        }),
    }
}

/// Returns each span with its range of bytes.
pub(in crate::model) fn list_ranges(spans: &[Span]) -> impl Iterator<Item = (Range<usize>, &Span)> {
    spans.iter().scan(0, |end, span| {
        let start = std::mem::replace(end, *end + span.text.len());
        Some((start..*end, span))
    })
}

/// Returns the text and the marks of the bytes `range`, which may extend beyond the text.
pub(in crate::model) fn slice_spans(
    spans: &[Span],
    range: Range<usize>,
) -> impl Iterator<Item = (&str, &Marks)> {
    list_ranges(spans).filter_map(move |(own_range, span)| {
        let start = range.start.max(own_range.start);
        let end = range.end.min(own_range.end);
        (start < end).then(|| {
            let text = &span.text[start - own_range.start..end - own_range.start];
            (text, &span.marks)
        })
    })
}

/// Returns `spans` with `replacement` in place of the bytes `range`.
pub(in crate::model) fn replace_range(
    spans: &[Span],
    range: Range<usize>,
    replacement: &[Span],
) -> Vec<Span> {
    let parts = slice_spans(spans, 0..range.start)
        .chain(slice_spans(replacement, 0..usize::MAX))
        .chain(slice_spans(spans, range.end..usize::MAX));
    let mut result = Vec::new();
    parts.for_each(|(text, marks)| append_span(&mut result, text, marks));
    result
}

/// Returns `spans` after `change` of the marks of the bytes `range`.
pub(in crate::model) fn change_marks(
    spans: &[Span],
    range: Range<usize>,
    change: impl Fn(&mut Marks),
) -> Vec<Span> {
    let mut replacement = Vec::new();
    for (text, marks) in slice_spans(spans, range.clone()) {
        let mut marks = marks.clone();
        change(&mut marks);
        append_span(&mut replacement, text, &marks);
    }
    replace_range(spans, range, &replacement)
}

/// Describes both texts from the first span that differs, or returns `None` if they are equal.
pub(in crate::model) fn describe_first_difference(texts: [&[Span]; 2]) -> Option<[String; 2]> {
    const SHOWN_SPAN_COUNT: usize = 3;
    /// Only the ends of a longer span tell where its marks begin and end.
    const MAX_SHOWN_CHAR_COUNT: usize = 48;
    let pairs = texts[0].iter().zip(texts[1]);
    let start = pairs.take_while(|(first, second)| first == second).count();
    let describe_span = |span: &Span| {
        let mut chars: Vec<char> = span.text.chars().collect();
        if chars.len() > MAX_SHOWN_CHAR_COUNT {
            let hidden = MAX_SHOWN_CHAR_COUNT / 2..chars.len() - MAX_SHOWN_CHAR_COUNT / 2;
            chars.splice(hidden, "...".chars());
        }
        let text = String::from_iter(chars);
        if span.marks.is_empty() {
            format!("{text:?}")
        } else {
            format!("{text:?} {:.120}", format!("{:?}", span.marks))
        }
    };
    (texts[0] != texts[1]).then(|| {
        texts.map(|spans| {
            let shown = spans[start..].iter().take(SHOWN_SPAN_COUNT);
            format!("[{}]", Vec::from_iter(shown.map(describe_span)).join(", "))
        })
    })
}
