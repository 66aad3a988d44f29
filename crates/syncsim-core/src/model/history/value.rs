//! The values that edits write, and how messages show them.

use crate::id::{EditId, ItemId};

const REPEATED_VALUES: [&str; 2] = ["open", "done"];
/// The number of characters that a message quotes of one value.
const MAX_QUOTED_CHAR_COUNT: usize = 120;

/// Returns a value that only `edit` writes, such as `title-12`.
pub fn format_value(prefix: &str, edit: EditId, non_ascii: bool) -> String {
    let suffix = if non_ascii { "-e\u{301}😀" } else { "" };
    format!("{prefix}-{}{suffix}", edit.0)
}

/// Returns the value that replaces `seen` in a text register of `item`, unless it is a unique one.
///
/// The registers of every fourth item alternate among a few values, as a checkbox or a status does.
/// Such values identify no edit, but only they show what an engine does with equal concurrent writes
/// and with a value that returns.
pub fn select_repeated_value(item: ItemId, seen: &str, selector: u32) -> Option<String> {
    if item.0 % 4 != 2 {
        return None;
    }
    let candidates = REPEATED_VALUES.iter().cycle();
    let mut candidates = candidates.skip(selector as usize % REPEATED_VALUES.len());
    candidates
        .find(|&&value| value != seen)
        .map(|&value| value.into())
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

/// The initial capacity of the buffer of [`hash_value`]. Most items then need no reallocation.
const HASH_BUFFER_BYTES: usize = 512;

pub fn hash_value(value: &impl serde::Serialize) -> u128 {
    let output = Vec::with_capacity(HASH_BUFFER_BYTES);
    let bytes = postcard::to_io(value, output).expect("strings, numbers and collections serialize");
    xxhash_rust::xxh3::xxh3_128(&bytes)
}

pub fn combine_hashes(first: u128, second: u128) -> u128 {
    xxhash_rust::xxh3::xxh3_128([first, second].map(u128::to_le_bytes).as_flattened())
}
