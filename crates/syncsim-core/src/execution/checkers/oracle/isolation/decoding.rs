//! Decodes the parts of a message that look like a common text encoding of bytes.
//!
//! A part may begin or end within a unit of its encoding, as in a segment of a stream, so no strict
//! decoder applies. A part that only looks encoded yields bytes that contain no value.

use super::suffix::MIN_VALUE_BYTES;

/// Encodings may be nested this deeply, as with base64 in a JSON document that is itself in base64.
const MAX_DEPTH: u32 = 2;
/// The most bytes that one decoded byte takes in a message.
pub(super) const MAX_EXPANSION: usize = 10;

const MIN_BASE64_LENGTH: usize = (8 * MIN_VALUE_BYTES).div_ceil(6);
const WINDOW_BYTES: usize = u64::BITS as usize;
const NO_DIGIT: u8 = u8::MAX;

/// The digit of each byte in standard or URL-safe base64.
const BASE64_DIGITS: [u8; 256] = {
    let alphabet = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    let mut digits = [NO_DIGIT; 256];
    let mut digit = 0;
    while digit < alphabet.len() {
        digits[alphabet[digit] as usize] = digit as u8;
        digit += 1;
    }
    digits[b'-' as usize] = 62;
    digits[b'_' as usize] = 63;
    digits
};

/// Calls `visit` with `bytes`, and with each decoding of a part of them.
pub(super) fn visit_decodings(bytes: &[u8], visit: &mut impl FnMut(&[u8])) {
    visit_nested_decodings(bytes, MAX_DEPTH, visit);
}

fn visit_nested_decodings(bytes: &[u8], depth: u32, visit: &mut impl FnMut(&[u8])) {
    visit(bytes);
    if depth == 0 || bytes.len() < MIN_BASE64_LENGTH {
        return;
    }
    let mut visit_part = |part: Vec<u8>| {
        if part.len() >= MIN_VALUE_BYTES {
            visit_nested_decodings(&part, depth - 1, visit);
        }
    };
    let get_base64_digit = |byte: u8| BASE64_DIGITS[usize::from(byte)];
    for run in list_runs::<MIN_BASE64_LENGTH>(bytes, is_base64) {
        for start in 0..=(run.len() - MIN_BASE64_LENGTH).min(3) {
            visit_part(join_digits(&run[start..], 6, get_base64_digit));
        }
        for run in list_runs::<{ 2 * MIN_VALUE_BYTES }>(run, |byte| byte.is_ascii_hexdigit()) {
            (0..2).for_each(|start| visit_part(join_digits(&run[start..], 4, get_hex_digit)));
        }
    }
    let is_number = |byte: u8| byte.is_ascii_digit() | (byte == b' ');
    if has_triple(bytes, |first, second, third| {
        is_number(first) & (second == b',') & is_number(third)
    }) {
        let is_decimal_list = |byte: u8| is_number(byte) | (byte == b',');
        for run in list_runs::<{ 3 * MIN_VALUE_BYTES - 1 }>(bytes, is_decimal_list) {
            visit_part(decode_decimal_list(run));
        }
    }
    // A hyphen and a digit in UTF-16, in either byte order.
    if has_triple(bytes, |first, second, third| {
        (first == b'-') & (second == 0) & third.is_ascii_digit()
    }) {
        (0..2).for_each(|start| visit_part(select_even_bytes(&bytes[start..])));
    }
}

/// It has no branch and no table, so that it compiles to vector instructions.
#[inline(always)]
fn is_base64(byte: u8) -> bool {
    (byte | 0x20).is_ascii_lowercase()
        | (byte.wrapping_sub(b'/') <= 10)
        | (byte == b'+')
        | (byte == b'-')
        | (byte == b'_')
}

/// Lists the maximal runs of at least `MIN_LENGTH` bytes that satisfy `is_in_run`, which must reject 0.
#[inline(always)]
fn list_runs<const MIN_LENGTH: usize>(
    mut bytes: &[u8],
    is_in_run: impl Fn(u8) -> bool,
) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        while bytes.len() >= MIN_LENGTH {
            // Each bit remains set only if `length` bits from it on are.
            let mut starts = classify_window(bytes, &is_in_run);
            let mut length = 1;
            while length < MIN_LENGTH {
                let shift = length.min(MIN_LENGTH - length);
                starts &= starts >> shift;
                length += shift;
            }
            if starts == 0 {
                bytes = bytes.get(WINDOW_BYTES + 1 - MIN_LENGTH..)?;
                continue;
            }
            bytes = &bytes[starts.trailing_zeros() as usize..];
            let rest = bytes[MIN_LENGTH..].iter();
            return bytes
                .split_off(..MIN_LENGTH + rest.take_while(|&&byte| is_in_run(byte)).count());
        }
        None
    })
}

/// Returns one bit for each of the first [`WINDOW_BYTES`] bytes: whether it satisfies `is_selected`.
#[inline(always)]
fn classify_window(bytes: &[u8], is_selected: impl Fn(u8) -> bool) -> u64 {
    let window = bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; WINDOW_BYTES];
        padded[..bytes.len()].copy_from_slice(bytes);
        padded
    });
    let mut flags = [0; WINDOW_BYTES];
    for (flag, byte) in flags.iter_mut().zip(window) {
        *flag = u8::from(is_selected(byte));
    }
    // The multiplication gathers the lowest bit of each byte in the highest byte.
    let gather_bits = |word| u64::from_le_bytes(word).wrapping_mul(0x0102_0408_1020_4080) >> 56;
    (flags.as_chunks::<8>().0.iter().rev()).fold(0, |mask, &word| mask << 8 | gather_bits(word))
}

fn get_hex_digit(byte: u8) -> u8 {
    char::from(byte).to_digit(16).unwrap_or_default() as u8
}

/// Concatenates the digits of `run`, which have `digit_bits` bits each.
fn join_digits(run: &[u8], digit_bits: u32, get_digit: impl Fn(u8) -> u8) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(run.len());
    let mut bits = 0_u32;
    let mut bit_count = 0;
    for &byte in run {
        bits = bits << digit_bits | u32::from(get_digit(byte));
        bit_count += digit_bits;
        if bit_count >= 8 {
            bit_count -= 8;
            bytes.push((bits >> bit_count) as u8);
        }
    }
    bytes
}

/// Returns the bytes at even indexes. Unlike `step_by`, it compiles to vector instructions.
fn select_even_bytes(bytes: &[u8]) -> Vec<u8> {
    let (pairs, last) = bytes.as_chunks::<2>();
    let mut selected = Vec::with_capacity(pairs.len() + last.len());
    selected.extend(pairs.iter().map(|&pair| u16::from_le_bytes(pair) as u8));
    selected.extend(last);
    selected
}

/// Decodes a JSON array of bytes, without its brackets.
fn decode_decimal_list(run: &[u8]) -> Vec<u8> {
    let parse_byte = |number: &[u8]| str::from_utf8(number.trim_ascii()).ok()?.parse::<u8>().ok();
    let numbers = run.split(|&byte| byte == b',');
    numbers
        .map(|number| parse_byte(number).unwrap_or_default())
        .collect()
}

/// Returns true if any three consecutive bytes satisfy `is_match`. Without an early exit, it compiles to
/// vector instructions.
#[inline(always)]
fn has_triple(bytes: &[u8], is_match: impl Fn(u8, u8, u8) -> bool) -> bool {
    let [_, _, thirds @ ..] = bytes else {
        return false;
    };
    let triples = bytes.iter().zip(&bytes[1..]).zip(thirds);
    let flags = triples.map(|((&first, &second), &third)| u8::from(is_match(first, second, third)));
    flags.fold(0, |union, flag| union | flag) != 0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::RandomKey;

    #[test]
    fn base64_test_matches_the_table() {
        for byte in 0..=u8::MAX {
            assert_eq!(
                is_base64(byte),
                BASE64_DIGITS[usize::from(byte)] != NO_DIGIT
            );
        }
    }

    #[test]
    fn runs_equal_those_of_a_split() {
        let mut run_count = 0;
        for seed in 0..2_000 {
            let key = RandomKey(0).derive(seed);
            let is_separator = |index| key.derive(index).draw_below(2 + seed % 40) == 0;
            let bytes: Vec<u8> = (0..key.draw_below(300))
                .map(|index| {
                    if is_separator(index) {
                        b'.'
                    } else {
                        b'a' + index as u8 % 26
                    }
                })
                .collect();
            let expected: Vec<_> = bytes
                .split(|&byte| byte == b'.')
                .filter(|run| run.len() >= 10)
                .collect();
            assert_eq!(Vec::from_iter(list_runs::<10>(&bytes, is_base64)), expected);
            run_count += expected.len();
        }
        assert!(run_count > 1_000);
    }
}
