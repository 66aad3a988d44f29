//! Spreads the last shrink tasks that `max_shrink_count` allows over the symptoms of a campaign's failures.
//!
//! The first failure of a symptom gets one at once. The rest wait for the last verdict, because a rare symptom may
//! still appear, and then go to each symptom in turn.

use syncsim_core::id::Seed;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::Digest;
use syncsim_farm::message::ShrinkState;
use syncsim_farm::verdict::Verdict;

use super::campaign::Campaign;
use super::key::{self, CampaignData, get_block_index};
use super::record::Contribution;
use super::seed::SeedState;
use super::transaction::Transaction;
use crate::error::StoreError;

/// How many shrink tasks are spread. It bounds the work of the command that saves the last verdict.
const RESERVED_SHRINK_COUNT: u64 = 256;

impl Transaction<'_> {
    /// Gives a seed that has just failed a shrink task, or makes it a candidate for a later one.
    pub(super) fn request_or_defer_shrink(
        &mut self,
        campaign: &mut Campaign,
        state: &mut SeedState,
    ) -> Result<(), StoreError> {
        let violation = state.detail.get_violation();
        if let Some(violation) = violation.filter(|_| self.is_spreading_shrinks(campaign)) {
            let symptom = format!("{}\n{}", violation.oracle, violation.kind);
            let digest = Digest::from_content(symptom.as_bytes());
            let key =
                key::encode_group_data(campaign.get_id(), CampaignData::DeferredShrinks, &digest);
            if let Some(mut seeds) = self.rows.get::<Vec<Seed>>(&key)? {
                if (seeds.len() as u64) < campaign.remaining_shrink_count {
                    seeds.push(state.seed);
                    self.rows.put(key, &seeds);
                }
                return Ok(());
            }
            self.rows.put(key, &Vec::<Seed>::new());
        }
        campaign.request_shrink(&mut state.detail);
        Ok(())
    }

    /// Must follow the last verdict, when every block is saved.
    pub(super) fn request_deferred_shrinks(
        &mut self,
        campaign: &mut Campaign,
    ) -> Result<(), StoreError> {
        if !self.is_spreading_shrinks(campaign) {
            return Ok(());
        }
        let id = campaign.get_id();
        let prefix = key::encode_data(id, CampaignData::DeferredShrinks);
        let lists: Vec<Vec<Seed>> = self.rows.list(&prefix)?;
        for key in self.rows.list_keys(&prefix, <[u8]>::to_vec)? {
            self.rows.remove(key);
        }
        let mut candidates = Vec::from_iter(lists.into_iter().flat_map(|seeds| (0..).zip(seeds)));
        candidates.sort_unstable();
        for (_, seed) in candidates {
            if campaign.remaining_shrink_count == 0 {
                break;
            }
            let block = self.rows.get_block(campaign, get_block_index(seed))?;
            let mut state = self
                .rows
                .load_seed(id, seed, block.get_slot(seed).clone())?;
            if matches!(state.slot.verdict, Some(Verdict::Fail(_)))
                && state.detail.shrink == ShrinkState::NotRequested
            {
                let before = Contribution::new(&state, campaign.execution_count);
                campaign.request_shrink(&mut state.detail);
                self.store_seed(campaign, &state, true, before)?;
            }
        }
        Ok(())
    }

    /// A node of an earlier version gives the tasks to the first failures.
    fn is_spreading_shrinks(&self, campaign: &Campaign) -> bool {
        self.rows.enabled_version >= ProtocolVersion(3)
            && (1..=RESERVED_SHRINK_COUNT).contains(&campaign.remaining_shrink_count)
    }
}
