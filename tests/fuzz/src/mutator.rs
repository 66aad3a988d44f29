//! Byte mutations rarely turn a decimal number or a varint into a boundary value, so this mutator does.

use syncsim_core::id::Seed;
use syncsim_core::random::RandomKey;

/// Limits of integer types, and limits of scenarios and plans.
const BOUNDARY_VALUES: [u64; 14] = [
    0,
    1,
    400,
    1_000,
    3_650,
    9_999,
    500_000,
    1_000_000_000,
    1 << 20,
    (1 << 24) - 1,
    i32::MAX as u64,
    u32::MAX as u64,
    i64::MAX as u64,
    u64::MAX,
];

/// Mutates `buffer[..size]` and returns the new size, which is at most `max_size`.
pub fn mutate_input(buffer: &mut [u8], size: usize, max_size: usize, seed: u32) -> usize {
    let key = RandomKey::from_seed(Seed(seed.into()));
    let mutated = match key.draw_below(8) {
        0 | 1 => replace_number(&buffer[..size], key),
        2 => replace_varint(&buffer[..size], key),
        _ => None,
    };
    if let Some(input) = mutated
        && input.len() <= max_size
    {
        buffer[..input.len()].copy_from_slice(&input);
        return input.len();
    }
    libfuzzer_sys::fuzzer_mutate(buffer, size, max_size)
}

fn draw_index(key: RandomKey, name: &str, length: usize) -> usize {
    key.derive_named(name).draw_below(length as u64) as usize
}

fn draw_boundary_value(key: RandomKey) -> u64 {
    BOUNDARY_VALUES[draw_index(key, "value", BOUNDARY_VALUES.len())]
}

/// Replaces the postcard varint at a random offset with a boundary value.
fn replace_varint(input: &[u8], key: RandomKey) -> Option<Vec<u8>> {
    let (prefix, rest) = input.split_at(draw_index(key, "offset", input.len() + 1));
    let (_, suffix) = postcard::take_from_bytes::<u64>(rest).ok()?;
    let varint = postcard::to_stdvec(&draw_boundary_value(key)).ok()?;
    Some([prefix, &varint, suffix].concat())
}

/// Replaces the first decimal digits after a random offset with a boundary value.
fn replace_number(input: &[u8], key: RandomKey) -> Option<Vec<u8>> {
    let offset = draw_index(key, "offset", input.len() + 1);
    let start = offset + input[offset..].iter().position(u8::is_ascii_digit)?;
    let digit_count = input[start..]
        .iter()
        .take_while(|byte| byte.is_ascii_digit())
        .count();
    let number = draw_boundary_value(key).to_string();
    Some(
        [
            &input[..start],
            number.as_bytes(),
            &input[start + digit_count..],
        ]
        .concat(),
    )
}
