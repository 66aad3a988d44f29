//! Finds the ends of values that name their edit, such as the `-12` of `title-12`.

use std::ops::Range;

use crate::id::EditId;

/// A shorter value could occur in binary data by chance.
pub(crate) const MIN_VALUE_BYTES: usize = 7;
/// Only the end of a longer value is compared.
pub(super) const MAX_VALUE_BYTES: usize = 32;

/// A hyphen and the digits that follow it.
pub(super) struct Suffix {
    pub edit: EditId,
    pub start: usize,
    pub end: usize,
}

impl Suffix {
    /// Lists this suffix and its prefixes, the longest first. In a binary message, the bytes after a
    /// value may be digits by chance.
    pub fn list_prefixes(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), |suffix| {
            (suffix.end > suffix.start + 2).then(|| Self {
                edit: EditId(suffix.edit.0 / 10),
                start: suffix.start,
                end: suffix.end - 1,
            })
        })
    }
}

/// Returns the index of the first hyphen. It tests eight bytes at a time.
#[inline]
fn find_hyphen(bytes: &[u8]) -> Option<usize> {
    const LOW_BITS: u64 = u64::from_le_bytes([1; 8]);
    let (words, tail) = bytes.as_chunks::<8>();
    for (index, &word) in words.iter().enumerate() {
        let difference = u64::from_le_bytes(word) ^ u64::from_le_bytes([b'-'; 8]);
        // The lowest set bit is in the first byte of `difference` that is 0.
        let matches = difference.wrapping_sub(LOW_BITS) & !difference & (LOW_BITS << 7);
        if matches != 0 {
            return Some(8 * index + matches.trailing_zeros() as usize / 8);
        }
    }
    Some(8 * words.len() + tail.iter().position(|&byte| byte == b'-')?)
}

pub(super) fn list_suffixes(bytes: &[u8]) -> impl Iterator<Item = Suffix> {
    let mut end = 0;
    std::iter::from_fn(move || {
        loop {
            let start = end + find_hyphen(&bytes[end..])?;
            end = start + 1;
            let mut number = 0_u32;
            while let Some(digit) = bytes.get(end).filter(|byte| byte.is_ascii_digit()) {
                number = (number.saturating_mul(10)).saturating_add(u32::from(digit - b'0'));
                end += 1;
            }
            if end > start + 1 {
                let edit = EditId(number);
                return Some(Suffix { edit, start, end });
            }
        }
    })
}

/// Lists the values in `json`, the encoding of `edit`, that end with its ID.
pub(super) fn list_values(json: &[u8], edit: EditId) -> impl Iterator<Item = &[u8]> {
    let suffixes = list_suffixes(json).filter(move |suffix| suffix.edit == edit);
    suffixes.filter_map(|suffix| {
        let word = json[..suffix.start].iter().rev();
        let word_length = word.take_while(|byte| byte.is_ascii_alphabetic()).count();
        let length = (word_length + suffix.end - suffix.start).min(MAX_VALUE_BYTES);
        (length >= MIN_VALUE_BYTES).then(|| &json[suffix.end - length..suffix.end])
    })
}

pub(super) fn is_quoted(bytes: &[u8], range: Range<usize>) -> bool {
    bytes[..range.start].last() == Some(&b'"') && bytes.get(range.end) == Some(&b'"')
}

/// Returns true if quotes or a length prefix show that `range` of `bytes` is a whole string.
pub(super) fn is_delimited(bytes: &[u8], range: Range<usize>) -> bool {
    const MESSAGE_PACK_STRING_TAG: u8 = 0xa0;
    let length = range.len() as u8;
    let is_length = |&prefix: &u8| prefix == length || prefix == MESSAGE_PACK_STRING_TAG | length;
    bytes[..range.start].last().is_some_and(is_length) || is_quoted(bytes, range)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_hyphen_is_found_at_any_index_among_any_bytes() {
        for filler in (0..=u8::MAX).filter(|&byte| byte != b'-') {
            let mut bytes = [filler; 21];
            assert_eq!(find_hyphen(&bytes), None);
            for index in (0..bytes.len()).rev() {
                bytes[index] = b'-';
                assert_eq!(find_hyphen(&bytes), Some(index));
            }
        }
    }
}
