//! Discards a machine's part in gates, and what clients have derived from its outputs of task queues.
//!
//! The store keeps no output, and a queue names no campaign. So it keeps which machines have worked
//! for each team's queues. Clients save the analysis of failures under a
//! campaign's `revision`, so raising it makes them compute that again.

use std::ops::ControlFlow;

use syncsim_farm::id::{CampaignId, MachineId};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::ConclusionEntry;

use crate::error::StoreError;
use crate::state::campaign::Campaign;
use crate::state::key::{self, CampaignData};
use crate::state::rows::Rows;
use crate::state::transaction::Transaction;

/// One command ends its scan after this many campaigns, so that it does not delay other entries.
const MAX_SCANNED_CAMPAIGN_COUNT: usize = 1024;

impl Rows {
    pub fn has_queue_machine(
        &self,
        team: &TeamName,
        machine: MachineId,
    ) -> Result<bool, StoreError> {
        self.contains(&key::encode_queue_machine(team, machine))
    }

    /// Returns the team of `campaign` if `machine` has no saved name and `AddQueueMachine` is enabled.
    pub fn find_team_to_register(
        &self,
        campaign: CampaignId,
        machine: MachineId,
    ) -> Result<Option<TeamName>, StoreError> {
        if !self.has_version_4()
            || self.contains(&key::encode_machine(key::MACHINE_NAMES, machine))?
        {
            return Ok(None);
        }
        Ok(self
            .get_campaign(campaign)?
            .map(|campaign| campaign.overview.team))
    }

    pub(in crate::state) fn add_queue_machine(
        &mut self,
        team: &TeamName,
        machine: MachineId,
        name: Option<String>,
    ) -> Result<(), StoreError> {
        self.put(key::encode_queue_machine(team, machine), &());
        self.register_machine(machine, name)
    }

    /// Before version 4, the store kept no machines of queues, so any may have given a conclusion.
    fn may_rest_on_outputs(
        &self,
        campaign: &Campaign,
        machine: MachineId,
    ) -> Result<bool, StoreError> {
        let prefix = key::encode_data(campaign.get_id(), CampaignData::Conclusions);
        Ok(campaign.overview.counts.fail_count > 0
            && (self.has_queue_machine(&campaign.overview.team, machine)?
                || (campaign.protocol_version.is_none()
                    && self.get_first::<ConclusionEntry>(&prefix)?.is_some())))
    }
}

impl Transaction<'_> {
    /// Scans campaigns from `first_key` on, and returns the key of the next one if any is left.
    pub(super) fn discard_queue_outputs(
        &mut self,
        machine: MachineId,
        last_campaign: CampaignId,
        first_key: &[u8],
    ) -> Result<Option<Vec<u8>>, StoreError> {
        let mut campaigns = Vec::<Campaign>::new();
        let mut next_key = None;
        self.rows.scan(key::CAMPAIGNS, first_key, |row| {
            if campaigns.len() == MAX_SCANNED_CAMPAIGN_COUNT {
                next_key = Some(row.key.to_vec());
                return Ok(ControlFlow::Break(()));
            }
            campaigns.push(row.decode()?);
            Ok(ControlFlow::Continue(()))
        })?;
        for mut campaign in campaigns {
            let id = campaign.get_id();
            if campaign.overview.is_expired() {
                // A later campaign has the machine's records only as new ones, which count.
                if id <= last_campaign && self.rows.remove_expired_machine(id, machine)? {
                    campaign.overview.revision += 1;
                    self.rows.put_campaign(&campaign)?;
                }
                continue;
            }
            if id <= last_campaign && self.discard_gate_records(&mut campaign, machine)? {
                campaign.overview.revision += 1;
                self.rows.put(key::encode_revised_marker(id, machine), &());
                self.save_campaign(campaign)?;
                // The next command continues with this campaign, which may have further records.
                return Ok(Some(key::encode_campaign(id)));
            }
            let marker_key = key::encode_revised_marker(id, machine);
            if self.rows.contains(&marker_key)? {
                self.rows.remove(marker_key);
            } else if id <= last_campaign && self.rows.may_rest_on_outputs(&campaign, machine)? {
                campaign.overview.revision += 1;
                self.rows.put_campaign(&campaign)?;
            }
        }
        Ok(next_key)
    }
}
