//! Recognizes bytes that are compressed or encrypted, so that no search can find a value in them.

const WINDOW_BYTES: usize = 64;
/// Random bytes have 57 different values in a window on average. Text and its encodings have up to about 45.
const MIN_DISTINCT_COUNT: u32 = 50;
/// Half of all random bytes are not ASCII.
const MIN_NON_ASCII_COUNT: usize = WINDOW_BYTES / 4;

/// Returns true if a part of `bytes` looks random.
pub(super) fn is_opaque(bytes: &[u8]) -> bool {
    let mut windows = bytes.windows(WINDOW_BYTES).step_by(WINDOW_BYTES / 4);
    !bytes.is_ascii()
        && windows.any(|window| {
            let mut values = [0_u64; 4];
            for &byte in window {
                values[usize::from(byte / 64)] |= 1 << (byte % 64);
            }
            values.map(u64::count_ones).iter().sum::<u32>() >= MIN_DISTINCT_COUNT
                && window.iter().filter(|byte| !byte.is_ascii()).count() >= MIN_NON_ASCII_COUNT
        })
}
