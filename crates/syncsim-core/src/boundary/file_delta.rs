//! The change of a file since a remote engine last read it.
//!
//! `read_file` returns a whole file, and engines call it for each record or page.

use serde::{Deserialize, Serialize};

use super::bytes::Bytes;

/// Contents are compared in blocks of this size.
const BLOCK_BYTES: usize = 1024;

#[derive(Serialize, Deserialize)]
pub(super) struct FileDelta<'a> {
    length: usize,
    /// The index and the content of each block that differs.
    #[serde(borrow)]
    blocks: Vec<(usize, Bytes<'a>)>,
}

impl<'a> FileDelta<'a> {
    pub(super) fn between(old_content: &[u8], new_content: &'a [u8]) -> Self {
        let mut old_blocks = old_content.chunks(BLOCK_BYTES);
        let blocks = new_content.chunks(BLOCK_BYTES).enumerate();
        Self {
            length: new_content.len(),
            blocks: (blocks.filter(|&(_, block)| old_blocks.next() != Some(block)))
                .map(|(index, block)| (index, Bytes(block)))
                .collect(),
        }
    }

    pub(super) fn apply_to(&self, content: &mut Vec<u8>) {
        content.resize(self.length, 0);
        for &(index, Bytes(block)) in &self.blocks {
            content[index * BLOCK_BYTES..][..block.len()].copy_from_slice(block);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 64,
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn delta_turns_the_old_content_into_the_new_one(
            old_length in 0..5_000_usize,
            new_length in 0..5_000_usize,
            changed_offset in 0..5_000_usize,
        ) {
            let mut content = vec![1; old_length];
            let mut new_content = vec![1; new_length];
            new_content.iter_mut().skip(changed_offset).take(1).for_each(|byte| *byte = 2);
            let delta = FileDelta::between(&content, &new_content);
            prop_assert!(new_length > old_length || delta.blocks.len() <= 2);
            delta.apply_to(&mut content);
            prop_assert_eq!(content, new_content);
        }
    }
}
