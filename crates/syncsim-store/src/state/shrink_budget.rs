//! Spreads the last shrink tasks that `max_shrink_count` allows over the symptoms of a campaign's failures.
//!
//! The first failure of a symptom gets one at once. The rest wait for the last verdict, because a rare symptom may
//! still appear, and then go to each symptom in turn.

use std::ops::ControlFlow;

use syncsim_core::id::Seed;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::Digest;
use syncsim_farm::message::{CampaignState, ShrinkState};
use syncsim_farm::verdict::Verdict;

use super::campaign::Campaign;
use super::key::{self, CampaignData, get_block_index};
use super::record::Contribution;
use super::seed::{SeedDetail, SeedState};
use super::transaction::Transaction;
use crate::error::StoreError;

/// How many shrink tasks are spread. It bounds the work of the command that saves the last verdict.
const RESERVED_SHRINK_COUNT: u64 = 256;

fn is_shrink_missing(detail: &SeedDetail) -> bool {
    matches!(detail.verdict, Some(Verdict::Fail(_))) && detail.shrink == ShrinkState::NotRequested
}

impl Transaction<'_> {
    /// Follows the seed's verdict, once. Every failure and the first hangs of each location compete for the tasks.
    pub(super) fn offer_shrink(
        &mut self,
        campaign: &mut Campaign,
        state: &mut SeedState,
    ) -> Result<(), StoreError> {
        if matches!(state.slot.verdict, Some(Verdict::Fail(_))) {
            self.request_or_defer_shrink(campaign, state)?;
        } else if let Some(location) = state.detail.get_hang_location()
            && self.rows.count_hang(campaign.get_id(), location)?
        {
            campaign.request_shrink(&mut state.detail);
        }
        Ok(())
    }

    /// Gives a failing seed a shrink task, or makes it a candidate for a later one.
    fn request_or_defer_shrink(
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
            self.request_missing_shrink(campaign, seed)?;
        }
        Ok(())
    }

    /// Gives the tasks that revised verdicts have returned to `remaining_shrink_count` to the first failures
    /// without one. It waits until nothing is pending, and every block must be saved.
    pub(super) fn request_returned_shrinks(
        &mut self,
        campaign: &mut Campaign,
    ) -> Result<(), StoreError> {
        self.request_returned_hang_shrinks(campaign)?;
        let id = campaign.get_id();
        let counts = campaign.overview.counts;
        let may_lack_shrinks = self.rows.keeps_provenance()
            && campaign.overview.state != CampaignState::Canceled
            && campaign.remaining_shrink_count > 0
            && campaign.has_offered_all_shrinks()
            && counts.pending_shrink_count == 0
            && counts.shrunk_count < counts.fail_count;
        if !may_lack_shrinks || self.rows.get_spec(id)?.max_shrink_count.is_none() {
            return Ok(());
        }
        let prefix = key::encode_data(id, CampaignData::SeedDetails);
        let mut seeds = Vec::new();
        self.rows.scan(&prefix, &prefix, |row| {
            if is_shrink_missing(&row.decode()?) {
                seeds.push(Seed(key::read_last_number(row.key)));
            }
            let max_count = campaign.remaining_shrink_count.min(RESERVED_SHRINK_COUNT);
            Ok(match (seeds.len() as u64) < max_count {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            })
        })?;
        for seed in seeds {
            self.reopen_campaign(campaign)?;
            self.request_missing_shrink(campaign, seed)?;
        }
        Ok(())
    }

    /// Gives the tasks of seeds that no longer hang to the first other hangs at their locations.
    fn request_returned_hang_shrinks(&mut self, campaign: &mut Campaign) -> Result<(), StoreError> {
        let id = campaign.get_id();
        let marker_key = key::encode_data(id, CampaignData::ReturnedHangShrinks);
        if campaign.overview.state == CampaignState::Canceled
            || !campaign.has_offered_all_shrinks()
            || !self.rows.contains(&marker_key)?
        {
            return Ok(());
        }
        self.rows.remove(marker_key);
        let prefix = key::encode_data(id, CampaignData::SeedDetails);
        let mut hangs = Vec::new();
        self.rows.scan(&prefix, &prefix, |row| {
            let detail: SeedDetail = row.decode()?;
            if let Some(location) = detail.get_hang_location()
                && detail.shrink == ShrinkState::NotRequested
            {
                hangs.push((Seed(key::read_last_number(row.key)), location.to_owned()));
            }
            Ok(ControlFlow::Continue(()))
        })?;
        for (seed, location) in hangs {
            if campaign.remaining_shrink_count > 0 && self.rows.count_hang(id, &location)? {
                self.reopen_campaign(campaign)?;
                self.request_missing_shrink(campaign, seed)?;
            }
        }
        Ok(())
    }

    fn request_missing_shrink(
        &mut self,
        campaign: &mut Campaign,
        seed: Seed,
    ) -> Result<(), StoreError> {
        let block = self.rows.get_block(campaign, get_block_index(seed))?;
        let mut state =
            (self.rows).load_seed(campaign.get_id(), seed, block.get_slot(seed).clone())?;
        let is_hang = state.detail.get_hang_location().is_some();
        if is_shrink_missing(&state.detail)
            || (is_hang && self.rows.has_version_4() && !state.detail.has_shrink_task())
        {
            let before = Contribution::new(&state, campaign.execution_count);
            campaign.request_shrink(&mut state.detail);
            self.store_seed(campaign, &state, true, before)?;
        }
        Ok(())
    }

    /// A node of an earlier version gives the tasks to the first failures.
    fn is_spreading_shrinks(&self, campaign: &Campaign) -> bool {
        self.rows.enabled_version >= ProtocolVersion(3)
            && (1..=RESERVED_SHRINK_COUNT).contains(&campaign.remaining_shrink_count)
    }
}
