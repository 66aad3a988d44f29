//! Applies the log entries with which a leader of version 4 saves the conclusions of a client's own gate.
//! No request returns these rows any more, but all nodes must apply an entry alike.

use syncsim_farm::id::CampaignId;
use syncsim_farm::identity::TeamName;
use syncsim_farm::limits::MAX_CONCLUSION_BYTES;
use syncsim_farm::message::{ConclusionEntry, FarmError};
use syncsim_farm::verdict::Verdict;

use super::key::{self, CampaignData, get_block_index};
use super::transaction::{RequestError, Transaction};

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
