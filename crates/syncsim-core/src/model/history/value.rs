//! The unique values that edits write, and how messages show them.

use crate::id::EditId;
use crate::model::Difference;

/// The number of characters that a message quotes of one value.
const MAX_QUOTED_CHAR_COUNT: usize = 120;

/// Returns a value that only `edit` writes, such as `title-12`.
pub fn format_value(prefix: &str, edit: EditId, non_ascii: bool) -> String {
    let suffix = if non_ascii { "-e\u{301}😀" } else { "" };
    format!("{prefix}-{}{suffix}", edit.0)
}

/// Returns the edit that the first number in `value` names.
pub fn parse_edit_id(value: &str) -> Option<EditId> {
    let mut numbers = value.split(|character: char| !character.is_ascii_digit());
    let number = numbers.find(|digits| !digits.is_empty())?;
    number.parse().ok().map(EditId)
}

/// Quotes `text`, or its beginning if it is long.
pub fn quote_text(text: &str) -> String {
    match text.char_indices().nth(MAX_QUOTED_CHAR_COUNT) {
        Some((end, _)) => format!("{:?}... ({} bytes)", &text[..end], text.len()),
        None => format!("{text:?}"),
    }
}

/// Adds the diff of two versions of a text register to `difference`.
pub fn describe_text_difference(
    difference: &mut Difference,
    field: &str,
    first: &str,
    second: &str,
) {
    if first != second {
        let latest_edit = parse_edit_id(first).max(parse_edit_id(second));
        difference.add_field(field, quote_text(first), quote_text(second), latest_edit);
    }
}

pub fn hash_value(value: &impl serde::Serialize) -> u128 {
    let bytes = postcard::to_allocvec(value).expect("strings, numbers and collections serialize");
    xxhash_rust::xxh3::xxh3_128(&bytes)
}
