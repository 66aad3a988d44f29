//! Offers a campaign's failures to its `max_shrink_count` in the order of their seeds, so that the order in
//! which verdicts arrive does not decide which ones are shrunk.
//!
//! A cursor follows the first pending seed. A failure that a discard makes pending again keeps its task.

use syncsim_core::id::Seed;
use syncsim_farm::id::CampaignId;
use syncsim_farm::verdict::Verdict;

use super::campaign::{Campaign, ShrinkOrder};
use super::key::{self, CampaignData, get_block_index};
use super::record::Contribution;
use super::rows::Rows;
use super::seed::SeedState;
use super::transaction::Transaction;
use crate::error::StoreError;

/// A batch of records moves the cursor over at most this many blocks, so that it does not delay other entries.
const MAX_BLOCK_COUNT: usize = if cfg!(test) { 1 } else { 16 };

impl Rows {
    pub fn has_lagging_cursor(&self) -> Result<bool, StoreError> {
        let first = self.get_first::<CampaignId>(key::LAGGING_CURSORS)?;
        Ok(first.is_some())
    }

    /// Makes the leader save the campaign again, which moves its cursors.
    pub(super) fn add_lagging_cursor(&mut self, id: CampaignId) {
        self.put(key::append_number(key::LAGGING_CURSORS.to_vec(), id.0), &id);
    }
}

impl Transaction<'_> {
    /// Every block must be saved.
    pub(super) fn advance_shrink_cursor(
        &mut self,
        campaign: &mut Campaign,
    ) -> Result<(), StoreError> {
        let id = campaign.get_id();
        for _ in 0..MAX_BLOCK_COUNT {
            let ShrinkOrder::BySeed(Some(first_seed)) = campaign.shrink_order else {
                return Ok(());
            };
            if campaign.seeds.get_index(first_seed).is_none() {
                // The cursor has overtaken a range that was still growing.
                if campaign.remaining_millis == 0 {
                    campaign.shrink_order = ShrinkOrder::BySeed(None);
                }
                return Ok(());
            }
            let block_index = get_block_index(first_seed);
            let block = self.rows.get_block(campaign, block_index)?;
            while let ShrinkOrder::BySeed(Some(seed)) = campaign.shrink_order
                && get_block_index(seed) == block_index
                && campaign.seeds.get_index(seed).is_some()
            {
                let slot = block.get_slot(seed);
                match slot.verdict {
                    None => return Ok(()),
                    Some(Verdict::Pass) => {}
                    Some(_) => {
                        let mut state = self.rows.load_seed(id, seed, slot.clone())?;
                        let before = Contribution::new(&state, campaign.execution_count);
                        self.offer_shrink(campaign, &mut state)?;
                        if state.detail.has_shrink_task() {
                            self.store_seed(campaign, &state, true, before)?;
                        }
                    }
                }
                let is_last = campaign.remaining_shrink_count == 0
                    || (campaign.seeds.get_last() == Some(seed) && campaign.remaining_millis == 0);
                let next_seed = seed.0.checked_add(1).filter(|_| !is_last);
                campaign.shrink_order = ShrinkOrder::BySeed(next_seed.map(Seed));
            }
        }
        if campaign.has_shrink_cursor() {
            self.rows.add_lagging_cursor(id);
        }
        Ok(())
    }

    /// Moves the cursors of the first campaign that a command has left unfinished, if there is any.
    pub(super) fn continue_cursors(&mut self) -> Result<(), StoreError> {
        let Some((key, id)) = self.rows.get_first(key::LAGGING_CURSORS)? else {
            return Ok(());
        };
        self.rows.remove(key);
        match self.rows.find_full_campaign(id)? {
            Some(campaign) => self.save_campaign(campaign),
            None => Ok(()),
        }
    }

    /// Keeps the task of a failure that runs again, which would otherwise go to a later seed.
    pub(super) fn reserve_shrink(&mut self, campaign: &Campaign, seed: Seed) {
        let key = key::encode_seed_data(campaign.get_id(), CampaignData::ReservedShrinks, seed);
        self.rows.put(key, &());
    }

    /// Follows a new verdict. A reserved task goes to the seed if that fails again, and else to the budget.
    pub(super) fn use_reserved_shrink(
        &mut self,
        campaign: &mut Campaign,
        state: &mut SeedState,
    ) -> Result<(), StoreError> {
        let key =
            key::encode_seed_data(campaign.get_id(), CampaignData::ReservedShrinks, state.seed);
        // Only a discard reserves a task, and it raises the revision.
        if campaign.overview.revision == 0 || !self.rows.contains(&key)? {
            return Ok(());
        }
        self.rows.remove(key);
        campaign.remaining_shrink_count += 1;
        if matches!(state.slot.verdict, Some(Verdict::Fail(_))) {
            campaign.request_shrink(&mut state.detail);
        }
        Ok(())
    }
}
