//! Appends seeds to the campaigns that run for a duration.
//!
//! The scheduler leases only committed seeds, and a range never shrinks. So the final range has every seed
//! that any leader has leased, without a record of the leases (journal/duration.md).

use syncsim_farm::message::CampaignState;

use super::campaign::Campaign;
use super::key::get_block_index;
use super::transaction::Transaction;
use crate::error::StoreError;
use crate::scheduler::{RangeExtension, SchedulerEvent};

impl Transaction<'_> {
    /// Has no effect on a final range. Its values are absolute, so a repetition has none either.
    pub(super) fn extend_range(&mut self, extension: RangeExtension) -> Result<(), StoreError> {
        let id = extension.campaign;
        let campaign = self.rows.get_campaign(id)?;
        let Some(mut campaign) = campaign.filter(|campaign| campaign.remaining_millis > 0) else {
            return Ok(());
        };
        debug_assert!(!campaign.overview.state.has_ended());
        let max_count = campaign.seeds.extend_to_limit().count;
        let seed_count = extension.seed_count.clamp(campaign.seeds.count, max_count);
        self.append_seeds(&mut campaign, seed_count)?;
        campaign.remaining_millis = if seed_count == max_count {
            0
        } else {
            campaign.remaining_millis.min(extension.remaining_millis)
        };
        self.events
            .push(SchedulerEvent::RangeExtended(RangeExtension {
                campaign: id,
                seed_count,
                remaining_millis: campaign.remaining_millis,
            }));
        if campaign.overview.state == CampaignState::Queued {
            self.rows.put_campaign(&campaign)?;
            return Ok(());
        }
        self.save_campaign(campaign)
    }

    fn append_seeds(&mut self, campaign: &mut Campaign, seed_count: u64) -> Result<(), StoreError> {
        let added_count = seed_count - campaign.seeds.count;
        let last_seed = campaign.seeds.get_last();
        let block_index = get_block_index(last_seed.expect("the range was validated"));
        campaign.seeds.count = seed_count;
        campaign.overview.counts.seed_count = seed_count;
        campaign.overview.counts.pending_count += added_count;
        if added_count > 0 && block_index < campaign.block_end {
            // The index may list the last block as decided, and a new leader would skip its new seeds.
            let block = self.rows.get_block(campaign, block_index)?;
            self.rows.put_block(campaign, block_index, &block)?;
        }
        Ok(())
    }
}
