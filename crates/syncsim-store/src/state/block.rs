//! Seeds are stored in blocks of small slots, so that 64 passes take one row and one disk page.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use syncsim_core::id::Seed;
use syncsim_core::trace::Checkpoints;
use syncsim_farm::encoding::since_version_3;
use syncsim_farm::id::{CampaignId, ExecutionId, MachineId, SeedRange};
use syncsim_farm::verdict::{Fingerprint, Verdict};

use super::campaign::Campaign;
use super::key::BLOCK_SEED_COUNT;
use super::key::{self, CampaignData};
use super::provenance::UNKNOWN_MACHINE;
use super::rows::Rows;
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

/// All that is stored of a pass. Any other seed also has a [`super::seed::SeedDetail`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Slot {
    pub verdict: Option<Verdict>,
    pub first_result: Option<FirstResult>,
    /// Those of this campaign's results.
    pub execution_ids: SmallVec<[ExecutionId; 2]>,
    pub has_detail: bool,
    /// One for each of the last `execution_ids`. Results from before version 3 have none.
    #[serde(default, with = "since_version_3")]
    pub origins: SmallVec<[Origin; 2]>,
    /// How many results were left when a discard took the verdict. The next one needs two more.
    #[serde(default, with = "since_version_3")]
    pub rerun_start: Option<u8>,
}

/// Says that a machine gave one of a seed's distinct results.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Origin {
    pub machine: MachineId,
    pub record_index: u8,
}

impl Slot {
    /// Returns one origin for each of `execution_ids`.
    pub fn list_origins(&self) -> SmallVec<[Origin; 2]> {
        let unknown = Origin {
            machine: UNKNOWN_MACHINE,
            record_index: 0,
        };
        let unknown_count = self.execution_ids.len() - self.origins.len();
        (std::iter::repeat_n(unknown, unknown_count).chain(self.origins.iter().copied())).collect()
    }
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
