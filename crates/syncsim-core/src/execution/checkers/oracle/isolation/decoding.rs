//! Decodes the parts of a message that look like a common text encoding of bytes.
//!
//! A part may begin or end within a unit of its encoding, as in a segment of a stream, so no strict
//! decoder applies. A part that only looks encoded yields bytes that contain no value.

use super::suffix::{MIN_VALUE_BYTES, find_hyphen};

/// Encodings may be nested this deeply, as with base64 in a JSON document that is itself in base64.
const MAX_DEPTH: u32 = 2;
/// The most bytes that one decoded byte takes in a message.
pub(super) const MAX_EXPANSION: usize = 10;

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
    if depth == 0 {
        return;
    }
    let mut visit_part = |part: Vec<u8>| {
        if part.len() >= MIN_VALUE_BYTES {
            visit_nested_decodings(&part, depth - 1, visit);
        }
    };
    let get_base64_digit = |byte: u8| BASE64_DIGITS[usize::from(byte)];
    let is_base64 = |byte| get_base64_digit(byte) != NO_DIGIT;
    for run in list_runs(bytes, (8 * MIN_VALUE_BYTES).div_ceil(6), is_base64) {
        (0..4).for_each(|start| visit_part(join_digits(&run[start..], 6, get_base64_digit)));
        for run in list_runs(run, 2 * MIN_VALUE_BYTES, |byte| byte.is_ascii_hexdigit()) {
            (0..2).for_each(|start| visit_part(join_digits(&run[start..], 4, get_hex_digit)));
        }
    }
    let is_decimal_list = |byte: u8| byte.is_ascii_digit() || matches!(byte, b',' | b' ');
    for run in list_runs(bytes, 3 * MIN_VALUE_BYTES - 1, is_decimal_list) {
        visit_part(decode_decimal_list(run));
    }
    if has_utf16_suffix(bytes) {
        (0..2).for_each(|start| visit_part(bytes[start..].iter().copied().step_by(2).collect()));
    }
}

/// Lists the maximal runs of at least `min_length` bytes that satisfy `is_in_run`. It tests each
/// candidate from its end, so it skips most bytes of a binary message.
fn list_runs(
    mut bytes: &[u8],
    min_length: usize,
    is_in_run: impl Fn(u8) -> bool,
) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let is_separator = |&byte: &u8| !is_in_run(byte);
        while let Some(index) = bytes.get(..min_length)?.iter().rposition(is_separator) {
            bytes = &bytes[index + 1..];
        }
        let length = bytes.iter().position(is_separator).unwrap_or(bytes.len());
        bytes.split_off(..length)
    })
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

/// Decodes a JSON array of bytes, without its brackets.
fn decode_decimal_list(run: &[u8]) -> Vec<u8> {
    let parse_byte = |number: &[u8]| str::from_utf8(number.trim_ascii()).ok()?.parse::<u8>().ok();
    let numbers = run.split(|&byte| byte == b',');
    numbers
        .map(|number| parse_byte(number).unwrap_or_default())
        .collect()
}

/// Returns true if `bytes` has a hyphen and a digit in UTF-16, in either byte order.
fn has_utf16_suffix(mut bytes: &[u8]) -> bool {
    while let Some(index) = find_hyphen(bytes) {
        bytes = &bytes[index + 1..];
        if matches!(bytes, [0, b'0'..=b'9', ..]) {
            return true;
        }
    }
    false
}
