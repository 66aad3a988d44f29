//! Reads of gates: their status, pages and data, the inputs of their leases, and the scheduler's events.

use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, Digest, GateIndex, MachineId};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{
    BuildKey, FarmError, FileCheckState, GateState, GateStatus, GateTaskInput, JudgementEntry,
    JudgementInput, Page, Payload,
};
use syncsim_farm::record::TaskKind;

use super::judgement::{JudgementId, create_pending_event};
use super::row::Judgement;
use crate::error::StoreError;
use crate::scheduler::{GateDefinition, SchedulerEvent};
use crate::state::build::Build;
use crate::state::campaign::Campaign;
use crate::state::key::{self, CampaignData};
use crate::state::rows::Rows;
use crate::state::seed::SeedDetail;
use crate::state::transaction::RequestError;

/// Each entry reads the names of its machines.
const MAX_PAGE_ENTRY_COUNT: u32 = 2048;

impl Campaign {
    pub fn require_gate(&self, index: GateIndex) -> Result<GateState, FarmError> {
        let gate = self.gates.get(usize::from(index.0));
        gate.map(|gate| gate.state).ok_or_else(|| {
            FarmError::NotFound(format!("gate {index} of campaign {}", self.get_id()))
        })
    }
}

impl Rows {
    pub(in crate::state) fn list_gate_statuses(
        &self,
        campaign: &Campaign,
    ) -> Result<Vec<GateStatus>, StoreError> {
        let create_status = |index| {
            let gate = campaign.get_gate(index);
            let history = self.get_file_check_history(campaign.get_id(), index)?;
            let total_millis = gate
                .ended_at_unix_millis
                .map(|millis| millis.saturating_sub(gate.added_at_unix_millis));
            Ok(GateStatus {
                index,
                spec: gate.spec.clone(),
                is_submitted: gate.is_submitted,
                state: gate.state,
                file_check: gate.file_check.clone(),
                file_check_machines: self.list_machine_names(history.machines.iter())?,
                counts: gate.counts,
                total_seconds: total_millis.map(|millis| millis as f64 / 1e3),
            })
        };
        campaign.list_gate_indexes().map(create_status).collect()
    }

    fn list_machine_names<'a>(
        &self,
        machines: impl Iterator<Item = &'a MachineId>,
    ) -> Result<Vec<String>, StoreError> {
        let names = machines.map(|&machine| self.get_machine_name(machine));
        let mut names = names.collect::<Result<Vec<_>, _>>()?;
        names.sort();
        Ok(names)
    }

    pub fn list_judgements(
        &self,
        campaign: &Campaign,
        index: GateIndex,
        first: Seed,
    ) -> Result<Page<JudgementEntry>, RequestError> {
        campaign.require_gate(index)?;
        let file_check = &campaign.get_gate(index).file_check;
        let create_entry = |seed, judgement: Judgement| {
            // While the file check is repeated, every conclusion rests on a discarded machine.
            let is_current = *file_check == FileCheckState::Saved(judgement.file_checks);
            let outcome = judgement.get_final_task().outcome.clone();
            let Some(outcome) = outcome.filter(|_| is_current) else {
                return Ok(None);
            };
            Ok(Some(JudgementEntry {
                seed,
                outcome,
                is_thorough: judgement.is_sampled(),
                machines: self.list_machine_names(judgement.list_machines())?,
            }))
        };
        let prefix = key::encode_gate_data(campaign.get_id(), CampaignData::Judgements, index);
        Ok(self.list_seed_rows(campaign, prefix, first, MAX_PAGE_ENTRY_COUNT, create_entry)?)
    }

    /// Returns a gate's inputs or file checks. A worker has no `team`, and may read those of any campaign.
    pub fn get_gate_data(
        &self,
        team: Option<&TeamName>,
        id: CampaignId,
        digest: Digest,
    ) -> Result<Payload, RequestError> {
        let campaign = match team {
            Some(team) => Some(self.get_full_campaign(team, id)?),
            None => self.find_full_campaign(id)?,
        };
        let key = campaign.and_then(|campaign| {
            campaign.list_gate_indexes().find_map(|index| {
                let gate = campaign.get_gate(index);
                let data = (gate.spec.inputs == digest)
                    .then_some(CampaignData::GateInputs)
                    .or((gate.file_checks == Some(digest)).then_some(CampaignData::FileChecks))?;
                Some(key::encode_gate_data(id, data, index))
            })
        });
        let key = key.ok_or_else(|| {
            FarmError::NotFound(format!("the data {digest} of a gate of campaign {id}"))
        })?;
        Ok(self.get_required(&key)?)
    }

    /// Returns `None` if the task is no longer pending, or if a scan has yet to update its row.
    pub fn find_gate_task_input(
        &self,
        campaign_id: CampaignId,
        kind: TaskKind,
        seed: Seed,
    ) -> Result<Option<GateTaskInput>, StoreError> {
        let (Some(campaign), Some(index)) =
            (self.find_full_campaign(campaign_id)?, kind.get_gate())
        else {
            return Ok(None);
        };
        let Some(gate) = campaign.find_running_gate(index) else {
            return Ok(None);
        };
        let mut input = GateTaskInput {
            spec: gate.spec.clone(),
            judgement: None,
            precomputed_results: Vec::new(),
        };
        if kind.is_precomputation() {
            return Ok(Some(input));
        }
        if kind == TaskKind::CheckFiles(index) {
            return Ok((gate.file_check == FileCheckState::Pending).then_some(input));
        }
        let id = JudgementId { gate: index, seed };
        let judgement = self.find_pending_judgement(&campaign, id, kind)?;
        let Some(judgement) = judgement.filter(|row| gate.file_checks == Some(row.file_checks))
        else {
            return Ok(None);
        };
        let detail_key = key::encode_seed_data(campaign_id, CampaignData::SeedDetails, seed);
        let detail: SeedDetail = self.get_required(&detail_key)?;
        let (result, shrunk_failure) = detail.find_shrunk_failure().ok_or_else(|| {
            StoreError::Corrupt(format!(
                "seed {seed} of campaign {campaign_id} has a judgement but no shrunk failure"
            ))
        })?;
        input.judgement = Some(JudgementInput {
            token: judgement.token,
            file_checks: judgement.file_checks,
            result: result.clone(),
            shrunk_failure: shrunk_failure.clone(),
        });
        Ok(Some(input))
    }

    /// Adds the events of a running gate and of its file check.
    pub(super) fn push_gate_start_events(
        &self,
        campaign: &Campaign,
        index: GateIndex,
        events: &mut Vec<SchedulerEvent>,
    ) -> Result<(), StoreError> {
        let gate = campaign.get_gate(index);
        let own_build = BuildKey::from(&self.get_spec(campaign.get_id())?);
        let mut build_keys =
            Vec::from_iter(gate.spec.list_builds().filter(|&key| *key != own_build));
        build_keys.dedup();
        let mut builds = Vec::new();
        for build_key in build_keys {
            let build: Build = self.get_required(&key::encode_build(build_key.digest))?;
            builds.push((build.manifest, build_key.environment.clone()));
        }
        events.push(SchedulerEvent::GateAdded {
            campaign: campaign.get_id(),
            gate: index,
            definition: Box::new(GateDefinition {
                triage_version: gate.spec.triage_version,
                builds,
            }),
        });
        if gate.file_check == FileCheckState::Pending {
            events.push(self.create_file_check_event(campaign, index)?);
        }
        Ok(())
    }

    /// Adds the events of all running gates. It reads only the pending judgements.
    pub(in crate::state) fn push_running_gate_events(
        &self,
        events: &mut Vec<SchedulerEvent>,
    ) -> Result<(), StoreError> {
        let mut ids = self.list_keys(key::GATED_CAMPAIGNS, key::read_last_number)?;
        ids.sort_unstable();
        for id in ids.into_iter().map(CampaignId) {
            let campaign: Campaign = self.get_required(&key::encode_campaign(id))?;
            if campaign.overview.state.has_ended() {
                events.extend(self.create_decided_campaign_events(&campaign)?);
            }
            let indexes = campaign.list_gate_indexes();
            for gate in indexes.filter(|&index| campaign.find_running_gate(index).is_some()) {
                self.push_gate_start_events(&campaign, gate, events)?;
                let prefix = key::encode_gate_data(id, CampaignData::PendingJudgements, gate);
                for seed in self.list_keys(&prefix, |key| Seed(key::read_last_number(key)))? {
                    let judgement_id = JudgementId { gate, seed };
                    let key = judgement_id.encode_key(id, CampaignData::Judgements);
                    let judgement = self.get_required(&key)?;
                    events.extend(create_pending_event(id, judgement_id, &judgement));
                }
            }
        }
        Ok(())
    }
}
