//! Changes that concern many judgements, in commands that each do a bounded amount of work.

use std::ops::ControlFlow;

use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, GateIndex, MachineId};

use super::judgement::JudgementId;
use super::row::{GateScan, Judgement};
use crate::error::StoreError;
use crate::state::campaign::Campaign;
use crate::state::key::{self, CampaignData};
use crate::state::rows::Rows;
use crate::state::seed::SeedDetail;
use crate::state::transaction::Transaction;

/// One command ends its scan after this many seeds or bytes, so that it does not delay other entries.
const MAX_SCANNED_SEED_COUNT: usize = if cfg!(test) { 3 } else { 512 };
const MAX_SCANNED_BYTES: usize = 4 << 20;

impl Rows {
    pub fn has_gate_scan(&self) -> Result<bool, StoreError> {
        let first = self.get_first::<(CampaignId, GateIndex)>(key::GATE_SCANS)?;
        Ok(first.is_some())
    }

    fn count_judgement_bytes(
        &self,
        campaign: CampaignId,
        id: JudgementId,
    ) -> Result<usize, StoreError> {
        self.count_row_bytes(&id.encode_key(campaign, CampaignData::Judgements))
    }
}

impl Transaction<'_> {
    /// Starts at the first seed, also during an earlier scan. The first step is part of this command.
    pub(super) fn start_gate_scan(
        &mut self,
        campaign: &mut Campaign,
        index: GateIndex,
        retries_unjudged_seeds: bool,
    ) -> Result<(), StoreError> {
        let earlier_scan = campaign.get_gate(index).scan;
        let scan = GateScan {
            next_seed: campaign.seeds.first,
            retries_unjudged_seeds: retries_unjudged_seeds
                || earlier_scan.is_some_and(|scan| scan.retries_unjudged_seeds),
        };
        self.scan_next_seeds(campaign, index, scan)
    }

    /// Continues the first unfinished scan, if there is any.
    pub(in crate::state) fn continue_gate_scan(&mut self) -> Result<(), StoreError> {
        let Some((_, (id, index))) = self.rows.get_first(key::GATE_SCANS)? else {
            return Ok(());
        };
        let mut campaign: Campaign = self.rows.get_required(&key::encode_campaign(id))?;
        let scan = campaign.get_gate(index).scan.ok_or_else(|| {
            StoreError::Corrupt(format!("gate {index} of campaign {id} has no scan"))
        })?;
        self.scan_next_seeds(&mut campaign, index, scan)?;
        self.save_campaign(campaign)
    }

    fn scan_next_seeds(
        &mut self,
        campaign: &mut Campaign,
        gate: GateIndex,
        scan: GateScan,
    ) -> Result<(), StoreError> {
        let id = campaign.get_id();
        // Only a shrunk failure has a judgement, and each has this row.
        let prefix = key::encode_data(id, CampaignData::SeedDetails);
        let start = key::append_number(prefix.clone(), scan.next_seed.0);
        let mut details = Vec::<(Seed, SeedDetail)>::new();
        let mut scanned_bytes = 0;
        let mut next_scan = None;
        self.rows.scan(&prefix, &start, |row| {
            let next_seed = Seed(key::read_last_number(row.key));
            if details.len() == MAX_SCANNED_SEED_COUNT || scanned_bytes > MAX_SCANNED_BYTES {
                next_scan = Some(GateScan { next_seed, ..scan });
                return Ok(ControlFlow::Break(()));
            }
            let judgement_id = JudgementId {
                gate,
                seed: next_seed,
            };
            scanned_bytes += row.value.len() + self.rows.count_judgement_bytes(id, judgement_id)?;
            details.push((next_seed, row.decode()?));
            Ok(ControlFlow::Continue(()))
        })?;
        for (seed, detail) in details {
            let id = JudgementId { gate, seed };
            self.update_judgement(campaign, id, &detail, scan.retries_unjudged_seeds)?;
        }
        campaign.get_gate_mut(gate).scan = next_scan;
        match next_scan {
            Some(_) => self.rows.put(key::encode_gate_scan(id, gate), &(id, gate)),
            None => self.rows.remove(key::encode_gate_scan(id, gate)),
        }
        Ok(())
    }

    /// Repeats the file checks, and a bounded number of the judgements, in which `machine` took part.
    /// Returns false if the campaign has none.
    pub(in crate::state) fn discard_gate_records(
        &mut self,
        campaign: &mut Campaign,
        machine: MachineId,
    ) -> Result<bool, StoreError> {
        let id = campaign.get_id();
        let mut has_changed = false;
        for index in campaign.list_gate_indexes() {
            let history = self.rows.get_file_check_history(id, index)?;
            if history.machines.contains(&machine) {
                self.repeat_file_check(campaign, index)?;
                has_changed = true;
            }
        }
        let prefix = key::encode_machine_judgements(id, machine);
        let mut judgement_ids = Vec::new();
        let mut scanned_bytes = 0;
        self.rows.scan(&prefix, &prefix, |row| {
            let (gate, seed) = row.decode()?;
            let judgement_id = JudgementId { gate, seed };
            scanned_bytes += self.rows.count_judgement_bytes(id, judgement_id)?;
            judgement_ids.push(judgement_id);
            Ok(
                if judgement_ids.len() < MAX_SCANNED_SEED_COUNT
                    && scanned_bytes <= MAX_SCANNED_BYTES
                {
                    ControlFlow::Continue(())
                } else {
                    ControlFlow::Break(())
                },
            )
        })?;
        for judgement_id in judgement_ids {
            let key = judgement_id.encode_key(id, CampaignData::Judgements);
            let saved: Judgement = self.rows.get_required(&key)?;
            let initial = Judgement::new(saved.token, saved.file_checks);
            self.reset_judgement(campaign, judgement_id, Some(saved), Some(initial))?;
            has_changed = true;
        }
        Ok(has_changed)
    }
}
