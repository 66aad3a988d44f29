//! The values of the edit kind `write_edge_case`: those that encodings, schemas and input cleaning damage.

use super::format_value;
use crate::id::EditId;

/// Line ends, quotes, the separators of keys and lists, and the metacharacters of SQL, URLs and HTML.
const SPECIAL_CHARACTERS: &str = "A\r\n\t\"'\\,;:|/%_<&{ ";
/// Text that a loosely typed store turns into another type.
const LITERALS: [&str; 6] = ["0", "null", "false", "007", "1e3", "[]"];
/// One more than common limits of columns and of length prefixes.
const LONG_VALUE_BYTES: [usize; 4] = [256, 257, 1_025, 4_097];

/// Returns a value that only `edit` writes, with whitespace at both ends and special characters.
pub fn format_special_value(prefix: &str, edit: EditId) -> String {
    format!(" {}{SPECIAL_CHARACTERS}", format_value(prefix, edit, false))
}

/// Returns the value that replaces `seen` in a text register, and differs from it.
pub fn select_edge_case(prefix: &str, edit: EditId, seen: &str, selector: u32) -> String {
    let index = selector as usize / 4;
    let value = match selector % 4 {
        0 => String::new(),
        1 => format_special_value(prefix, edit),
        2 => LITERALS[index % LITERALS.len()].into(),
        _ => {
            let length = LONG_VALUE_BYTES[index % LONG_VALUE_BYTES.len()];
            format!("{:.<length$}", format_value(prefix, edit, false))
        }
    };
    if value == seen {
        format_special_value(prefix, edit)
    } else {
        value
    }
}
