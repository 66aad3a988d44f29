//! Deletes a campaign, and removes the rows of deleted and expired ones in commands of bounded work.

use std::ops::{ControlFlow, Range};

use serde::{Deserialize, Serialize};
use syncsim_farm::encoding::since_version_5;
use syncsim_farm::id::{CampaignId, Digest};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::FarmError;

use super::campaign::Campaign;
use super::key::{self, CampaignData, get_block_index};
use super::rows::Rows;
use super::transaction::{RequestError, Transaction};
use crate::error::StoreError;

/// The data rows that an expired campaign keeps.
const SUMMARY_DATA: [CampaignData; 5] = [
    CampaignData::Spec,
    CampaignData::Coverage,
    CampaignData::Summary,
    CampaignData::ProblemExamples,
    CampaignData::ExpiredMachines,
];

/// The rows of a deleted or expired campaign that are still stored.
#[derive(Serialize, Deserialize)]
struct Garbage {
    campaign: CampaignId,
    input_digest: Digest,
    blocks: Range<u64>,
    /// The data rows before this key are removed.
    next_key: Vec<u8>,
    /// Whether the rows of `SUMMARY_DATA` stay.
    #[serde(default, with = "since_version_5")]
    keeps_summary: bool,
}

impl Garbage {
    fn new(campaign: &Campaign, keeps_summary: bool) -> Self {
        Self {
            campaign: campaign.get_id(),
            input_digest: campaign.input_digest,
            blocks: get_block_index(campaign.seeds.first)..campaign.block_end,
            next_key: key::encode_data_prefix(campaign.get_id()),
            keeps_summary,
        }
    }
}

impl Rows {
    /// Before version 4, a deletion leaves no row, and every ID up to the newest counts as assigned.
    fn is_deleted(&self, team: &TeamName, id: CampaignId) -> Result<bool, StoreError> {
        if self.has_version_4() {
            return self.contains(&key::encode_deleted_campaign(team, id));
        }
        let was_assigned = (1..=self.get_totals()?.last_campaign_id).contains(&id.0);
        Ok(was_assigned && !self.contains(&key::encode_campaign(id))?)
    }

    pub fn has_garbage(&self) -> Result<bool, StoreError> {
        Ok(self.get_first::<Garbage>(key::GARBAGE)?.is_some())
    }
}

impl Transaction<'_> {
    pub(super) fn delete_campaign(
        &mut self,
        team: &TeamName,
        id: CampaignId,
    ) -> Result<(), RequestError> {
        if self.rows.is_deleted(team, id)? {
            return Ok(());
        }
        let campaign = self.rows.get_team_campaign(team, id)?;
        if !campaign.overview.state.has_ended() {
            let message = format!("campaign {id} has not ended; cancel it before deleting it");
            return Err(FarmError::InvalidRequest(message).into());
        }
        if self.rows.find_accepted_campaign(team)? == Some(id) {
            let message = format!(
                "campaign {id} has the team's accepted baseline; accept another one before deleting it"
            );
            return Err(FarmError::InvalidRequest(message).into());
        }
        if self.rows.has_version_4() {
            self.rows.put(key::encode_deleted_campaign(team, id), &());
        }
        Ok(self.remove_campaign(campaign)?)
    }

    /// The campaign must have ended.
    pub(super) fn remove_campaign(&mut self, mut campaign: Campaign) -> Result<(), StoreError> {
        debug_assert!(campaign.overview.state.has_ended());
        self.stop_gates(&mut campaign);
        let (id, team) = (campaign.get_id(), &campaign.overview.team);
        for build in campaign.list_builds() {
            self.change_reference_count(team, build, -1)?;
        }
        let rows = &mut *self.rows;
        rows.remove_history_rows(&campaign);
        rows.remove(key::encode_campaign(id));
        rows.remove(key::append_number(key::encode_team_campaigns(team), id.0));
        rows.remove(key::encode_idempotency_key(team, &campaign.idempotency_key));
        let mut garbage = Garbage::new(&campaign, false);
        if campaign.overview.is_expired() {
            // Its expiry has removed the blocks, or has yet to remove these.
            let unfinished = rows.get::<Garbage>(&key::encode_garbage(id))?;
            garbage.blocks = unfinished.map_or(0..0, |garbage| garbage.blocks);
        }
        self.remove_garbage_rows(garbage)
    }

    /// Begins to remove all rows of the campaign but those of its summary.
    pub(super) fn remove_results(&mut self, campaign: &Campaign) -> Result<(), StoreError> {
        self.remove_garbage_rows(Garbage::new(campaign, true))
    }

    pub(super) fn collect_garbage(&mut self) -> Result<(), StoreError> {
        match self.rows.get_first(key::GARBAGE)? {
            Some((_, garbage)) => self.remove_garbage_rows(garbage),
            None => Ok(()),
        }
    }

    fn remove_garbage_rows(&mut self, mut garbage: Garbage) -> Result<(), StoreError> {
        let id = garbage.campaign;
        let max_count = self.settings.max_removal_count;
        let mut keys: Vec<Vec<u8>> = (garbage.blocks.by_ref().take(max_count))
            .map(|block_index| key::encode_block(&garbage.input_digest, block_index, id))
            .collect();
        let kept_prefixes = SUMMARY_DATA.map(|data| key::encode_data(id, data));
        let is_kept = |key: &[u8]| {
            garbage.keeps_summary && kept_prefixes.iter().any(|prefix| key.starts_with(prefix))
        };
        let mut next_key = None;
        (self.rows).scan(&key::encode_data_prefix(id), &garbage.next_key, |row| {
            if keys.len() == max_count {
                next_key = Some(row.key.to_vec());
                return Ok(ControlFlow::Break(()));
            }
            if !is_kept(row.key) {
                keys.push(row.key.to_vec());
            }
            Ok(ControlFlow::Continue(()))
        })?;
        keys.into_iter().for_each(|key| self.rows.remove(key));
        // The specification is a data row, so one is left for as long as a block is.
        match next_key {
            Some(next_key) => (self.rows).put(
                key::encode_garbage(id),
                &Garbage {
                    next_key,
                    ..garbage
                },
            ),
            None => self.rows.remove(key::encode_garbage(id)),
        }
        Ok(())
    }
}
