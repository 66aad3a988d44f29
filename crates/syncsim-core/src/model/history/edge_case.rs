//! The values of the edit kinds `write_edge_case` and `write_nul`: those that encodings, schemas and
//! input cleaning damage.

use super::format_value;
use crate::id::EditId;

/// Line ends, quotes, the separators of keys and lists, and the metacharacters of SQL, URLs and HTML.
const SPECIAL_CHARACTERS: &str = "A\r\n\t\"'\\,;:|/%_<&{ ";
/// Text that a loosely typed store turns into another type.
const LITERALS: [&str; 6] = ["0", "null", "false", "007", "1e3", "[]"];
/// One more than common limits of columns and of length prefixes.
const LONG_VALUE_BYTES: [usize; 4] = [256, 257, 1_025, 4_097];

/// Returns true if `size_bytes` is that of a large insertion, and so is the length of the value.
pub fn is_large_size(size_bytes: u32) -> bool {
    LONG_VALUE_BYTES
        .iter()
        .all(|&length| size_bytes as usize > length)
}

/// Returns a value that only `edit` writes, with whitespace at both ends and special characters.
pub fn format_special_value(prefix: &str, edit: EditId) -> String {
    format!(" {}{SPECIAL_CHARACTERS}", format_value(prefix, edit, false))
}

/// Returns a value that only `edit` writes, with a NUL inside.
pub fn format_nul_value(prefix: &str, edit: EditId) -> String {
    format!("{}\0end", format_value(prefix, edit, false))
}

/// Returns the value that replaces `seen` in a text register, and differs from it.
pub fn select_edge_case(
    prefix: &str,
    edit: EditId,
    seen: &str,
    selector: u32,
    size_bytes: u32,
) -> String {
    if is_large_size(size_bytes) {
        return format_long_value(prefix, edit, size_bytes as usize);
    }
    let index = selector as usize / 5;
    let value = match selector % 5 {
        0 => String::new(),
        1 => format_special_value(prefix, edit),
        2 => LITERALS[index % LITERALS.len()].into(),
        3 => format_long_value(
            prefix,
            edit,
            LONG_VALUE_BYTES[index % LONG_VALUE_BYTES.len()],
        ),
        _ => format_similar_value(seen, index),
    };
    if value == seen {
        format_special_value(prefix, edit)
    } else {
        value
    }
}

/// Returns a value of `length` bytes that only `edit` writes.
fn format_long_value(prefix: &str, edit: EditId, length: usize) -> String {
    let value = format_value(prefix, edit, false);
    let padding = ".".repeat(length.saturating_sub(value.len()));
    value + &padding
}

/// Returns a value that a collation or a check for changes may consider equal to `seen`.
fn format_similar_value(seen: &str, index: usize) -> String {
    match index % 3 {
        0 => seen.to_ascii_uppercase(),
        1 => format!("{seen} "),
        _ => format!("{seen}\u{301}"),
    }
}
