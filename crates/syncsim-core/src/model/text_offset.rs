//! Positions in a text.

use serde::{Deserialize, Serialize};

/// One offset into a text, in each unit that text libraries use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TextOffset {
    /// UTF-8 bytes.
    pub bytes: usize,
    /// Unicode scalar values.
    pub chars: usize,
    /// UTF-16 code units.
    pub utf16: usize,
}

impl TextOffset {
    /// Returns the offset at the end of `text`, if `text` starts at `self`.
    pub fn advance_over(self, text: &str) -> Self {
        let mut continuation_count = 0;
        let mut surrogate_pair_count = 0;
        // The 8-bit sums of one chunk cannot overflow, and they compile to vector instructions.
        for chunk in text.as_bytes().chunks(224) {
            let (continuations, pairs) = chunk.iter().fold((0_u8, 0_u8), |sums, &byte| {
                (
                    sums.0.wrapping_add(u8::from(byte & 0xc0 == 0x80)),
                    sums.1.wrapping_add(u8::from(byte >= 0xf0)),
                )
            });
            continuation_count += usize::from(continuations);
            surrogate_pair_count += usize::from(pairs);
        }
        let char_count = text.len() - continuation_count;
        Self {
            bytes: self.bytes + text.len(),
            chars: self.chars + char_count,
            utf16: self.utf16 + char_count + surrogate_pair_count,
        }
    }
}
