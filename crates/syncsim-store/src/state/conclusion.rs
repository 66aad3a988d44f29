//! The conclusions of a client's gate, so that a client on any machine continues where another has stopped.

use std::ops::ControlFlow;

use syncsim_core::id::Seed;
use syncsim_farm::id::CampaignId;
use syncsim_farm::identity::TeamName;
use syncsim_farm::limits::MAX_CONCLUSION_BYTES;
use syncsim_farm::message::{ConclusionEntry, FarmError, Page};
use syncsim_farm::verdict::Verdict;

use super::campaign::Campaign;
use super::key::{self, CampaignData, get_block_index};
use super::rows::Rows;
use super::transaction::{RequestError, Transaction};
use crate::error::StoreError;

impl Transaction<'_> {
    /// Only failing seeds have a row, which bounds what a team can store.
    pub(super) fn save_conclusions(
        &mut self,
        team: &TeamName,
        id: CampaignId,
        mut entries: Vec<ConclusionEntry>,
    ) -> Result<(), RequestError> {
        let campaign = self.rows.get_team_campaign(team, id)?;
        let sizes = entries.iter().map(|entry| entry.conclusion.as_str().len());
        if let Some(size) = sizes.max().filter(|&size| size > MAX_CONCLUSION_BYTES) {
            let message =
                format!("a conclusion has {size} bytes; the limit is {MAX_CONCLUSION_BYTES}");
            return Err(FarmError::InvalidRequest(message).into());
        }
        // A seed outside the campaign has no block.
        entries.retain(|entry| campaign.seeds.get_index(entry.seed).is_some());
        for entry in entries {
            let block = self
                .rows
                .get_block(&campaign, get_block_index(entry.seed))?;
            if matches!(block.get_slot(entry.seed).verdict, Some(Verdict::Fail(_))) {
                let key = key::encode_seed_data(id, CampaignData::Conclusions, entry.seed);
                self.rows.put(key, &entry);
            }
        }
        Ok(())
    }
}

impl Rows {
    pub fn list_conclusions(
        &self,
        campaign: &Campaign,
        first: Seed,
    ) -> Result<Page<ConclusionEntry>, StoreError> {
        let prefix = key::encode_data(campaign.get_id(), CampaignData::Conclusions);
        let mut page = Page {
            revision: campaign.overview.revision,
            entries: Vec::new(),
            next: None,
        };
        let mut page_bytes = 0;
        self.scan(
            &prefix,
            &key::append_number(prefix.clone(), first.0),
            |row| {
                if page_bytes >= MAX_CONCLUSION_BYTES {
                    page.next = Some(Seed(key::read_last_number(row.key)));
                    return Ok(ControlFlow::Break(()));
                }
                page_bytes += row.value.len();
                page.entries.push(row.decode()?);
                Ok(ControlFlow::Continue(()))
            },
        )?;
        Ok(page)
    }
}
