//! The streaming 128-bit trace hash. Saved failures depend on its output, which must never change.

use crate::id::TraceHash;

/// What a pair of hashed words describes.
#[derive(Clone, Copy)]
pub(crate) enum Tag {
    Handler = 1,
    Input = 2,
    Step = 3,
    Send = 4,
    Connect = 5,
    Close = 6,
    Storage = 7,
    Sync = 8,
    Acknowledgement = 9,
    Rejection = 10,
    Timer = 11,
    Crash = 12,
    Digest = 13,
    Device = 20,
}

/// Each update is a two-round Feistel permutation of the state, so a difference between two traces
/// is never lost by later, equal input. The hash is not cryptographic.
pub(crate) struct TraceHasher {
    low: u64,
    high: u64,
}

impl TraceHasher {
    pub(crate) fn new() -> Self {
        Self {
            low: 0x243f_6a88_85a3_08d3,
            high: 0x1319_8a2e_0370_7344,
        }
    }

    /// Hashes the low 56 bits of `label` and all bits of `value`.
    #[inline]
    pub(crate) fn update(&mut self, tag: Tag, label: u64, value: u64) {
        let low = self.low ^ (label << 8 | tag as u64);
        self.high = (self.high ^ value).wrapping_add(multiply_folded(low, 0x9e37_79b9_7f4a_7c15));
        self.low = low.wrapping_add(multiply_folded(self.high, 0xd6e8_feb8_6659_fd93));
    }

    #[inline]
    pub(crate) fn get_hash(&self) -> TraceHash {
        TraceHash(u128::from(self.high) << 64 | u128::from(self.low))
    }
}

#[inline]
fn multiply_folded(left: u64, right: u64) -> u64 {
    let product = u128::from(left) * u128::from(right);
    product as u64 ^ (product >> 64) as u64
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_input_bit_and_the_order_change_the_hash() {
        let hash_pairs = |pairs: &[(u64, u64)]| {
            let mut hasher = TraceHasher::new();
            pairs
                .iter()
                .for_each(|&(label, value)| hasher.update(Tag::Send, label, value));
            hasher.get_hash()
        };
        let single_bits = (0..56)
            .map(|bit| (1 << bit, 0))
            .chain((0..64).map(|bit| (0, 1 << bit)));
        let hashes: BTreeSet<_> = single_bits
            .flat_map(|pair| [hash_pairs(&[pair, (0, 0)]), hash_pairs(&[(0, 0), pair])])
            .collect();
        assert_eq!(hashes.len(), 2 * (56 + 64));
    }
}
