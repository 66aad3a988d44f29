//! Saves the records of judgements, and derives counts, indexes and scheduler events from each changed row.

use std::collections::BTreeSet;

use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, Digest, GateIndex, MachineId};
use syncsim_farm::limits::{MAX_JUDGEMENT_BYTES, MAX_SAMPLE_KEY_COUNT};
use syncsim_farm::message::JudgementInput;
use syncsim_farm::record::{AttemptRecord, JudgementOutcome, JudgementRecord, TaskKind};

use super::row::{Judgement, JudgementTask, TaskHistory, describe_exhaustion, truncate_reason};
use crate::error::StoreError;
use crate::scheduler::SchedulerEvent;
use crate::state::campaign::Campaign;
use crate::state::key::{self, CampaignData};
use crate::state::rows::Rows;
use crate::state::seed::SeedDetail;
use crate::state::transaction::Transaction;

/// Names a judgement's row within its campaign.
#[derive(Clone, Copy)]
pub(super) struct JudgementId {
    pub gate: GateIndex,
    pub seed: Seed,
}

impl JudgementId {
    pub fn encode_key(self, campaign: CampaignId, data: CampaignData) -> Vec<u8> {
        key::append_number(
            key::encode_gate_data(campaign, data, self.gate),
            self.seed.0,
        )
    }
}

/// Returns the row with which a judgement starts, or `None` if the seed cannot be judged.
fn create_judgement(file_checks: Option<Digest>, detail: &SeedDetail) -> Option<Judgement> {
    let file_checks = file_checks?;
    let (result, shrunk_failure) = detail.find_shrunk_failure()?;
    let token = JudgementInput::compute_token(file_checks, result, shrunk_failure);
    Some(Judgement::new(token, file_checks))
}

/// A refusal would make the worker resend the record forever, so one beyond a limit ends its task.
fn apply_limits(record: &JudgementRecord) -> JudgementOutcome {
    let key_count = record.sample_keys.len();
    JudgementOutcome::Unjudged(match &record.outcome {
        JudgementOutcome::Unjudged(reason) => truncate_reason(reason),
        JudgementOutcome::Concluded { conclusion, .. }
            if conclusion.as_str().len() > MAX_JUDGEMENT_BYTES =>
        {
            let size = conclusion.as_str().len();
            format!("the conclusion has {size} bytes; the limit is {MAX_JUDGEMENT_BYTES}")
        }
        _ if key_count > MAX_SAMPLE_KEY_COUNT => {
            format!(
                "the judgement has {key_count} sample keys; the limit is {MAX_SAMPLE_KEY_COUNT}"
            )
        }
        outcome => return outcome.clone(),
    })
}

impl Rows {
    pub(super) fn get_judgement(
        &self,
        campaign: CampaignId,
        id: JudgementId,
    ) -> Result<Option<Judgement>, StoreError> {
        self.get(&id.encode_key(campaign, CampaignData::Judgements))
    }

    /// Returns the row if its gate is running and its pending task is of `kind`.
    pub(super) fn find_pending_judgement(
        &self,
        campaign: &Campaign,
        id: JudgementId,
        kind: TaskKind,
    ) -> Result<Option<Judgement>, StoreError> {
        if campaign.find_running_gate(id.gate).is_none() {
            return Ok(None);
        }
        let judgement = self.get_judgement(campaign.get_id(), id)?;
        Ok(judgement.filter(|judgement| {
            let task = judgement.find_pending_task(id.gate);
            task.is_some_and(|(pending_kind, _)| pending_kind == kind)
        }))
    }
}

impl Transaction<'_> {
    /// Returns whether the record is kept.
    pub(in crate::state) fn save_judgement(
        &mut self,
        campaign: &mut Campaign,
        record: &JudgementRecord,
        machine: MachineId,
    ) -> Result<bool, StoreError> {
        let id = JudgementId {
            gate: record.gate,
            seed: record.seed,
        };
        let kind = TaskKind::for_judgement(id.gate, record.is_thorough);
        let pending = self.rows.find_pending_judgement(campaign, id, kind)?;
        let Some(before) = pending.filter(|judgement| judgement.token == record.token) else {
            return Ok(false);
        };
        let helpers = &record.helper_machines;
        if !self.rows.accepts_helpers(campaign.get_id(), helpers)? {
            return Ok(false);
        }
        let mut after = before.clone();
        let outcome = apply_limits(record);
        if !record.is_thorough && matches!(outcome, JudgementOutcome::Concluded { .. }) {
            after.sample_keys = BTreeSet::from_iter(record.sample_keys.iter().copied());
        }
        *after.get_final_task_mut() = JudgementTask {
            history: TaskHistory::for_record(machine, helpers),
            outcome: Some(outcome),
        };
        if !record.is_thorough {
            after.sampled_key_count = self.add_samples(campaign, id, &after.sample_keys)?;
        }
        self.write_judgement(campaign, id, Some(&before), Some(&after))?;
        Ok(true)
    }

    /// Returns whether the attempt counts.
    pub(in crate::state) fn save_judgement_attempt(
        &mut self,
        campaign: &mut Campaign,
        gate: GateIndex,
        attempt: &AttemptRecord,
        machine: MachineId,
    ) -> Result<bool, StoreError> {
        let seed = attempt.seed;
        let id = JudgementId { gate, seed };
        let Some(before) = self
            .rows
            .find_pending_judgement(campaign, id, attempt.task)?
        else {
            return Ok(false);
        };
        let mut after = before.clone();
        let task = after.get_final_task_mut();
        if !task.history.add_attempt(attempt, machine) {
            return Ok(false);
        }
        if task.history.is_exhausted() {
            task.outcome = Some(JudgementOutcome::Unjudged(describe_exhaustion(attempt)));
        }
        self.write_judgement(campaign, id, Some(&before), Some(&after))?;
        Ok(true)
    }

    /// Follows each change of whether the seed is a shrunk failure.
    pub(in crate::state) fn update_seed_judgements(
        &mut self,
        campaign: &mut Campaign,
        seed: Seed,
        detail: &SeedDetail,
    ) -> Result<(), StoreError> {
        for gate in campaign.list_gate_indexes() {
            self.update_judgement(campaign, JudgementId { gate, seed }, detail, false)?;
        }
        Ok(())
    }

    /// Creates, resets or removes the row, so that it is about `detail` and the gate's file checks.
    pub(super) fn update_judgement(
        &mut self,
        campaign: &mut Campaign,
        id: JudgementId,
        detail: &SeedDetail,
        retries_unjudged_seed: bool,
    ) -> Result<(), StoreError> {
        let saved = self.rows.get_judgement(campaign.get_id(), id)?;
        let initial = create_judgement(campaign.get_gate(id.gate).file_checks, detail);
        match (saved, initial) {
            (None, None) => Ok(()),
            (Some(saved), Some(initial))
                if saved.token == initial.token
                    && !(retries_unjudged_seed && saved.is_unjudged()) =>
            {
                self.announce_pending_judgement(campaign, id, &saved)
            }
            (saved, initial) => self.reset_judgement(campaign, id, saved, initial),
        }
    }

    /// Replaces `saved` with `initial`, which has no record.
    pub(super) fn reset_judgement(
        &mut self,
        campaign: &mut Campaign,
        id: JudgementId,
        saved: Option<Judgement>,
        initial: Option<Judgement>,
    ) -> Result<(), StoreError> {
        if let Some(saved) = &saved {
            self.remove_samples(campaign, id, &saved.sample_keys)?;
        }
        self.write_judgement(campaign, id, saved.as_ref(), initial.as_ref())
    }

    /// Updates all that depends on a row but the samples.
    pub(super) fn write_judgement(
        &mut self,
        campaign: &mut Campaign,
        id: JudgementId,
        before: Option<&Judgement>,
        after: Option<&Judgement>,
    ) -> Result<(), StoreError> {
        let campaign_id = campaign.get_id();
        for (judgement, difference) in [(before, -1), (after, 1)] {
            let Some(judgement) = judgement else {
                continue;
            };
            judgement.add_to_counts(&mut campaign.get_gate_mut(id.gate).counts, difference);
            for &machine in judgement.list_machines() {
                let key = key::encode_machine_judgement(campaign_id, machine, id.gate, id.seed);
                match difference {
                    1 => self.rows.put(key, &(id.gate, id.seed)),
                    _ => self.rows.remove(key),
                }
            }
        }
        let find_kind =
            |judgement: Option<&Judgement>| Some(judgement?.find_pending_task(id.gate)?.0);
        let pending_key = id.encode_key(campaign_id, CampaignData::PendingJudgements);
        match find_kind(after) {
            Some(_) => self.rows.put(pending_key, &()),
            None => self.rows.remove(pending_key),
        }
        // A new token also ends the task, which revokes its outdated lease.
        let has_same_token = before.map(|row| row.token) == after.map(|row| row.token);
        if let Some(kind) = find_kind(before)
            && (find_kind(after) != Some(kind) || !has_same_token)
        {
            self.events.push(SchedulerEvent::GateTaskEnded {
                campaign: campaign_id,
                kind,
                seed: id.seed,
            });
        }
        let key = id.encode_key(campaign_id, CampaignData::Judgements);
        let Some(after) = after else {
            self.rows.remove(key);
            return Ok(());
        };
        self.rows.put(key, after);
        self.announce_pending_judgement(campaign, id, after)
    }

    fn announce_pending_judgement(
        &mut self,
        campaign: &mut Campaign,
        id: JudgementId,
        judgement: &Judgement,
    ) -> Result<(), StoreError> {
        if let Some(event) = create_pending_event(campaign.get_id(), id, judgement)
            && self.reopen_gate(campaign, id.gate)?
        {
            self.events.push(event);
        }
        Ok(())
    }
}

pub(super) fn create_pending_event(
    campaign: CampaignId,
    id: JudgementId,
    judgement: &Judgement,
) -> Option<SchedulerEvent> {
    let (kind, attempts) = judgement.find_pending_task(id.gate)?;
    Some(SchedulerEvent::GateTaskPending {
        campaign,
        kind,
        seed: id.seed,
        attempts,
    })
}
