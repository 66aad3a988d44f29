//! Seeds are stored in blocks of small slots, so that 64 passes take one row and one disk page.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, SeedRange};

use super::campaign::Campaign;
use super::key::BLOCK_SEED_COUNT;
use super::key::{self, CampaignData, get_block_index};
use super::rows::Rows;
use super::slot::Slot;
use crate::error::StoreError;

const INDEX_ROW_BLOCK_COUNT: u64 = 128;

/// Returns the campaign's seeds in a block that has at least one.
pub(super) fn get_block_seeds(campaign: &Campaign, block_index: u64) -> SeedRange {
    let block_first = block_index * BLOCK_SEED_COUNT;
    let campaign_last = campaign.seeds.first.0 + (campaign.seeds.count - 1);
    let first = block_first.max(campaign.seeds.first.0);
    let last = (block_first + (BLOCK_SEED_COUNT - 1)).min(campaign_last);
    SeedRange {
        first: Seed(first),
        count: last - first + 1,
    }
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
        get_block_seeds(campaign, block_index)
            .iter()
            .all(|seed| self.get_slot(seed).verdict.is_some())
    }
}

/// An index of these lets a new leader load its scheduler without reading decided blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum BlockState {
    Absent,
    Open,
    /// Each of the campaign's seeds in the block has a verdict.
    Decided,
}

impl Rows {
    pub(super) fn get_block(
        &self,
        campaign: &Campaign,
        block_index: u64,
    ) -> Result<Block, StoreError> {
        let key = key::encode_block(&campaign.input_digest, block_index, campaign.get_id());
        if campaign.overview.counts.pending_count == 0 {
            return self.get_required(&key);
        }
        Ok(self.get(&key)?.unwrap_or_default())
    }

    pub(super) fn put_block(
        &mut self,
        campaign: &mut Campaign,
        block_index: u64,
        block: &Block,
    ) -> Result<(), StoreError> {
        let id = campaign.get_id();
        self.put(
            key::encode_block(&campaign.input_digest, block_index, id),
            block,
        );
        campaign.block_end = campaign.block_end.max(block_index + 1);
        let state = match block.is_decided(campaign, block_index) {
            true => BlockState::Decided,
            false => BlockState::Open,
        };
        let offset = block_index % INDEX_ROW_BLOCK_COUNT;
        let prefix = key::encode_data(id, CampaignData::BlockStates);
        let key = key::append_number(prefix, block_index - offset);
        let mut states = (self.get(&key)?)
            .unwrap_or_else(|| vec![BlockState::Absent; INDEX_ROW_BLOCK_COUNT as usize]);
        if std::mem::replace(&mut states[offset as usize], state) != state {
            self.put(key, &states);
        }
        Ok(())
    }

    /// Returns the lowest seed from `first` on whose block has a record.
    pub(super) fn find_recorded_seed(
        &self,
        campaign: &Campaign,
        first: Seed,
    ) -> Result<Option<Seed>, StoreError> {
        let first_index = get_block_index(first);
        let prefix = key::encode_data(campaign.get_id(), CampaignData::BlockStates);
        let start = key::append_number(
            prefix.clone(),
            first_index - first_index % INDEX_ROW_BLOCK_COUNT,
        );
        let mut found_index = None;
        self.scan(&prefix, &start, |row| {
            let mut states =
                (key::read_last_number(row.key)..).zip(row.decode::<Vec<BlockState>>()?);
            let found =
                states.find(|&(index, state)| index >= first_index && state != BlockState::Absent);
            found_index = found.map(|(index, _)| index);
            Ok(found.map_or(ControlFlow::Continue(()), |_| ControlFlow::Break(())))
        })?;
        Ok(found_index.map(|index| get_block_seeds(campaign, index).first.max(first)))
    }

    /// Returns the index and state of each block that has a record, in order.
    pub(super) fn list_block_states(
        &self,
        campaign: CampaignId,
    ) -> Result<Vec<(u64, BlockState)>, StoreError> {
        let prefix = key::encode_data(campaign, CampaignData::BlockStates);
        let mut states = Vec::new();
        self.scan(&prefix, &prefix, |row| {
            let indexed = (key::read_last_number(row.key)..).zip(row.decode::<Vec<_>>()?);
            states.extend(indexed.filter(|&(_, state)| state != BlockState::Absent));
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(states)
    }
}
