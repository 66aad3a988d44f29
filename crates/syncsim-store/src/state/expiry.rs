//! Reduces a campaign to its summary, and later removes that. The leader decides when.
//!
//! The commands check again all that may have changed since the leader's decision (journal/retention.md).

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use syncsim_farm::id::{CampaignId, Digest, MachineId};
use syncsim_farm::identity::TeamName;

use super::block::{Block, get_block_seeds};
use super::campaign::Campaign;
use super::key::{self, CampaignData, get_block_index};
use super::rows::Rows;
use super::transaction::Transaction;
use crate::error::StoreError;

/// Entries are not applied while a page is read, and each seed of a block may have a row of its own.
const PAGE_BLOCK_COUNT: u64 = 16;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Expiry {
    pub campaign: CampaignId,
    /// The campaign's summary source when the leader read `machines`. Every new record changes it.
    pub source: Digest,
    /// All machines whose records the campaign has.
    pub machines: BTreeSet<MachineId>,
}

impl Rows {
    /// Returns the first team after `previous` that has a campaign.
    pub fn find_next_team(
        &self,
        previous: Option<&TeamName>,
    ) -> Result<Option<TeamName>, StoreError> {
        let start = previous.map_or(key::TEAM_CAMPAIGNS.to_vec(), |team| {
            key::append_number(key::encode_team_campaigns(team), u64::MAX)
        });
        let mut team = None;
        self.scan(key::TEAM_CAMPAIGNS, &start, |row| {
            team = key::decode_team(key::remove_last_number(row.key));
            Ok(ControlFlow::Break(()))
        })?;
        Ok(team)
    }

    pub fn find_expired_campaign(&self, id: CampaignId) -> Result<Option<Campaign>, StoreError> {
        let campaign = self.get_campaign(id)?;
        Ok(campaign.filter(|campaign| campaign.overview.is_expired()))
    }

    /// Returns the campaign unless it must stay in full, or has expired already.
    pub fn find_expirable_campaign(&self, id: CampaignId) -> Result<Option<Campaign>, StoreError> {
        let Some(campaign) = self.get_campaign(id)? else {
            return Ok(None);
        };
        // An unfinished discard may have changed only some of the campaign's blocks.
        let is_expirable = campaign.can_be_summarized()
            && self.has_current_summary(&campaign)?
            && self.find_accepted_campaign(&campaign.overview.team)? != Some(id)
            && !self.has_pending_discard()?;
        Ok(is_expirable.then_some(campaign))
    }

    /// Returns the machines of the page at `page_index`, and whether a further page follows.
    pub fn list_participating_machines(
        &self,
        campaign: &Campaign,
        page_index: u64,
    ) -> Result<(BTreeSet<MachineId>, bool), StoreError> {
        let id = campaign.get_id();
        let first_index = get_block_index(campaign.seeds.first) + page_index * PAGE_BLOCK_COUNT;
        if first_index >= campaign.block_end {
            return Ok((self.list_gate_machines(campaign)?, false));
        }
        let mut machines = BTreeSet::new();
        for index in first_index..campaign.block_end.min(first_index + PAGE_BLOCK_COUNT) {
            let key = key::encode_block(&campaign.input_digest, index, id);
            let Some(block) = self.get::<Block>(&key)? else {
                continue;
            };
            for seed in get_block_seeds(campaign, index).iter() {
                let state = self.load_seed(id, seed, block.get_slot(seed).clone())?;
                machines.extend(state.list_machines());
            }
        }
        Ok((machines, true))
    }

    fn list_gate_machines(&self, campaign: &Campaign) -> Result<BTreeSet<MachineId>, StoreError> {
        let id = campaign.get_id();
        let mut machines = BTreeSet::new();
        for index in campaign.list_gate_indexes() {
            machines.extend(self.list_file_check_machines(id, index)?);
        }
        // One seek for each machine skips its judgements.
        let prefix = key::encode_data(id, CampaignData::MachineJudgements);
        let mut next = Some(0);
        while let Some(first) = next.take() {
            let start = key::encode_machine_judgements(id, MachineId(first));
            self.scan(&prefix, &start, |row| {
                let machine = key::read_last_number(&row.key[..start.len()]);
                machines.insert(MachineId(machine));
                next = machine.checked_add(1);
                Ok(ControlFlow::Break(()))
            })?;
        }
        Ok(machines)
    }

    /// Returns whether `machine` has taken part in the expired campaign `id`, and forgets that, so that a
    /// repeated discard revises nothing.
    pub(super) fn remove_expired_machine(
        &mut self,
        id: CampaignId,
        machine: MachineId,
    ) -> Result<bool, StoreError> {
        let key = key::encode_data(id, CampaignData::ExpiredMachines);
        let mut machines: BTreeSet<MachineId> = self.get_required(&key)?;
        let has_taken_part = machines.remove(&machine);
        if has_taken_part {
            self.put(key, &machines);
        }
        Ok(has_taken_part)
    }
}

impl Transaction<'_> {
    /// Has no effect if the campaign has changed, or must stay in full.
    pub(super) fn expire_campaign(&mut self, expiry: Expiry) -> Result<(), StoreError> {
        let id = expiry.campaign;
        let campaign = self.rows.find_expirable_campaign(id)?;
        let Some(mut campaign) = campaign.filter(|it| it.compute_summary_source() == expiry.source)
        else {
            return Ok(());
        };
        let has_example = self
            .rows
            .find_summary(id)?
            .is_some_and(|it| !it.problems.is_empty());
        // Its own build is the first.
        for build in campaign.list_builds().skip(has_example.into()) {
            self.change_reference_count(&campaign.overview.team, build, -1)?;
        }
        self.stop_gates(&mut campaign);
        campaign.has_released_build = !has_example;
        campaign.overview.expired_at_revision = Some(campaign.overview.revision);
        let machines_key = key::encode_data(id, CampaignData::ExpiredMachines);
        self.rows.put(machines_key, &expiry.machines);
        self.rows.put_campaign(&campaign)?;
        self.remove_results(&campaign)
    }

    /// Unlike a team's deletion it leaves no row, because those of a year would add up.
    pub(super) fn remove_expired_campaign(&mut self, id: CampaignId) -> Result<(), StoreError> {
        let campaign = self.rows.find_expired_campaign(id)?;
        campaign.map_or(Ok(()), |campaign| self.remove_campaign(campaign))
    }
}
