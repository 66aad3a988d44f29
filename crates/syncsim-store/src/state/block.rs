//! Seeds are stored in blocks of small slots, so that 64 passes take one row and one disk page.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use syncsim_core::id::Seed;
use syncsim_core::runner::Checkpoints;
use syncsim_farm_protocol::id::{ExecutionId, MachineId};
use syncsim_farm_protocol::verdict::{Fingerprint, Verdict};

use super::campaign::Campaign;
use super::key;
use super::rows::Rows;
use crate::error::StoreError;

const BLOCK_SEED_COUNT: u64 = 64;

pub(super) fn get_block_index(seed: Seed) -> u64 {
    seed.0 / BLOCK_SEED_COUNT
}

/// Returns the campaign's seeds in a block.
pub(super) fn list_block_seeds(
    campaign: &Campaign,
    block_index: u64,
) -> impl Iterator<Item = Seed> + use<> {
    let seeds = campaign.seeds;
    (0..BLOCK_SEED_COUNT)
        .filter_map(move |offset| {
            block_index
                .checked_mul(BLOCK_SEED_COUNT)
                .map(|first| Seed(first + offset))
        })
        .filter(move |&seed| seeds.get_index(seed).is_some())
}

/// All that is stored of a pass. Any other seed also has a [`super::seed::SeedDetail`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Slot {
    pub verdict: Option<Verdict>,
    pub first_result: Option<FirstResult>,
    /// Those of this campaign's results.
    pub execution_ids: SmallVec<[ExecutionId; 2]>,
    pub has_detail: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct FirstResult {
    pub fingerprint: Fingerprint,
    pub client_count: u32,
    pub edit_count: u32,
    pub event_count: u64,
    /// Dropped once a second result agrees.
    pub origin: Option<(MachineId, Checkpoints)>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Block(Vec<Slot>);

impl Default for Block {
    fn default() -> Self {
        Self(vec![Slot::default(); BLOCK_SEED_COUNT as usize])
    }
}

impl Block {
    pub fn get_slot(&self, seed: Seed) -> &Slot {
        &self.0[(seed.0 % BLOCK_SEED_COUNT) as usize]
    }

    pub fn get_slot_mut(&mut self, seed: Seed) -> &mut Slot {
        &mut self.0[(seed.0 % BLOCK_SEED_COUNT) as usize]
    }

    fn is_decided(&self, campaign: &Campaign, block_index: u64) -> bool {
        list_block_seeds(campaign, block_index).all(|seed| self.get_slot(seed).verdict.is_some())
    }
}

impl Rows {
    pub(super) fn get_block(
        &self,
        campaign: &Campaign,
        block_index: u64,
    ) -> Result<Block, StoreError> {
        let key = key::encode_block(&campaign.input_digest, block_index, campaign.get_id());
        if block_index < campaign.open_blocks.start {
            return self.get_required(&key);
        }
        Ok(self.get(&key)?.unwrap_or_default())
    }

    /// Writes a block and updates the campaign's `open_blocks`.
    pub(super) fn put_block(
        &mut self,
        campaign: &mut Campaign,
        block_index: u64,
        block: &Block,
    ) -> Result<(), StoreError> {
        let key = key::encode_block(&campaign.input_digest, block_index, campaign.get_id());
        self.put(key, block);
        campaign.open_blocks.end = campaign.open_blocks.end.max(block_index + 1);
        if block_index != campaign.open_blocks.start || !block.is_decided(campaign, block_index) {
            return Ok(());
        }
        campaign.open_blocks.start += 1;
        for index in campaign.open_blocks.clone() {
            if !self.get_block(campaign, index)?.is_decided(campaign, index) {
                break;
            }
            campaign.open_blocks.start += 1;
        }
        Ok(())
    }
}
