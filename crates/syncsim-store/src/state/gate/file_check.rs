//! The one task of a gate that executes its known failures.

use syncsim_farm::id::{CampaignId, Digest, GateIndex, MachineId};
use syncsim_farm::limits::MAX_PAYLOAD_BYTES;
use syncsim_farm::message::{FileCheckState, Payload};
use syncsim_farm::record::{AttemptRecord, FileCheckRecord, TaskKind};

use super::row::{TaskHistory, describe_exhaustion};
use crate::error::StoreError;
use crate::scheduler::SchedulerEvent;
use crate::state::campaign::Campaign;
use crate::state::key::{self, CampaignData};
use crate::state::rows::Rows;
use crate::state::transaction::Transaction;

fn encode_history_key(campaign: CampaignId, index: GateIndex) -> Vec<u8> {
    key::encode_gate_data(campaign, CampaignData::FileCheckHistory, index)
}

impl Rows {
    pub(super) fn get_file_check_history(
        &self,
        campaign: CampaignId,
        index: GateIndex,
    ) -> Result<TaskHistory, StoreError> {
        let history = self.get(&encode_history_key(campaign, index))?;
        Ok(history.unwrap_or_default())
    }

    pub(in crate::state) fn list_file_check_machines(
        &self,
        campaign: CampaignId,
        index: GateIndex,
    ) -> Result<Vec<MachineId>, StoreError> {
        let history = self.get_file_check_history(campaign, index)?;
        Ok(Vec::from_iter(history.machines))
    }

    pub(super) fn create_file_check_event(
        &self,
        campaign: &Campaign,
        index: GateIndex,
    ) -> Result<SchedulerEvent, StoreError> {
        let history = self.get_file_check_history(campaign.get_id(), index)?;
        Ok(SchedulerEvent::GateTaskPending {
            campaign: campaign.get_id(),
            kind: TaskKind::CheckFiles(index),
            seed: campaign.seeds.first,
            attempts: history.count_attempts(),
        })
    }
}

fn is_check_pending(campaign: &Campaign, index: GateIndex) -> bool {
    let gate = campaign.find_running_gate(index);
    gate.is_some_and(|gate| gate.file_check == FileCheckState::Pending)
}

impl Transaction<'_> {
    /// Returns whether the record is kept.
    pub(in crate::state) fn save_file_check(
        &mut self,
        campaign: &mut Campaign,
        record: &FileCheckRecord,
        machine: MachineId,
    ) -> Result<bool, StoreError> {
        let id = campaign.get_id();
        if !is_check_pending(campaign, record.gate)
            || !self.rows.accepts_helpers(id, &record.helper_machines)?
        {
            return Ok(false);
        }
        let history = TaskHistory::for_record(machine, &record.helper_machines);
        self.rows.put(encode_history_key(id, record.gate), &history);
        let result = match record.file_checks.count_bytes() {
            ..=MAX_PAYLOAD_BYTES => Ok(&record.file_checks),
            size => Err(format!(
                "the file checks have {size} bytes; the limit is {MAX_PAYLOAD_BYTES}"
            )),
        };
        self.end_file_check(campaign, record.gate, result)?;
        Ok(true)
    }

    /// Returns whether the attempt counts.
    pub(in crate::state) fn save_file_check_attempt(
        &mut self,
        campaign: &mut Campaign,
        index: GateIndex,
        attempt: &AttemptRecord,
        machine: MachineId,
    ) -> Result<bool, StoreError> {
        let id = campaign.get_id();
        let mut history = self.rows.get_file_check_history(id, index)?;
        if !is_check_pending(campaign, index) || !history.add_attempt(attempt, machine) {
            return Ok(false);
        }
        self.rows.put(encode_history_key(id, index), &history);
        if history.is_exhausted() {
            self.end_file_check(campaign, index, Err(describe_exhaustion(attempt)))?;
        } else {
            let event = self.rows.create_file_check_event(campaign, index)?;
            self.events.push(event);
        }
        Ok(true)
    }

    fn end_file_check(
        &mut self,
        campaign: &mut Campaign,
        index: GateIndex,
        result: Result<&Payload, String>,
    ) -> Result<(), StoreError> {
        self.events.push(SchedulerEvent::GateTaskEnded {
            campaign: campaign.get_id(),
            kind: TaskKind::CheckFiles(index),
            seed: campaign.seeds.first,
        });
        let key = key::encode_gate_data(campaign.get_id(), CampaignData::FileChecks, index);
        let gate = campaign.get_gate_mut(index);
        let previous_checks = gate.file_checks;
        (gate.file_check, gate.file_checks) = match result {
            Ok(file_checks) => {
                self.rows.put(key, file_checks);
                let digest = Digest::from_content(&file_checks.0);
                (FileCheckState::Saved(digest), Some(digest))
            }
            Err(reason) => {
                self.rows.remove(key);
                (FileCheckState::Failed(reason), None)
            }
        };
        if gate.file_checks != previous_checks {
            self.start_gate_scan(campaign, index, false)?;
        }
        Ok(())
    }

    pub(super) fn repeat_file_check(
        &mut self,
        campaign: &mut Campaign,
        index: GateIndex,
    ) -> Result<(), StoreError> {
        self.rows
            .remove(encode_history_key(campaign.get_id(), index));
        campaign.get_gate_mut(index).file_check = FileCheckState::Pending;
        if self.reopen_gate(campaign, index)? {
            let event = self.rows.create_file_check_event(campaign, index)?;
            self.events.push(event);
        }
        Ok(())
    }
}
