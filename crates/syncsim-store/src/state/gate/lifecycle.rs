//! The addition, start, completion and cancellation of gates.

use syncsim_farm::config::AdmissionConfig;
use syncsim_farm::id::{CampaignId, GateIndex};
use syncsim_farm::identity::TeamName;
use syncsim_farm::limits::MAX_GATE_COUNT;
use syncsim_farm::message::{
    CampaignState, FarmError, FileCheckState, GateCounts, GateSpec, GateState, GateSubmission,
};

use super::row::Gate;
use crate::error::StoreError;
use crate::scheduler::SchedulerEvent;
use crate::state::campaign::Campaign;
use crate::state::key::{self, CampaignData};
use crate::state::transaction::{RequestError, Transaction};

impl Transaction<'_> {
    /// Adds a gate to a campaign that exists already. If it has that gate, the unfinished work starts again.
    pub(in crate::state) fn add_later_gate(
        &mut self,
        team: &TeamName,
        id: CampaignId,
        submission: GateSubmission,
        limits: &AdmissionConfig,
    ) -> Result<(), RequestError> {
        let mut campaign = self.rows.get_team_campaign(team, id)?;
        let has_spec = |&index: &GateIndex| campaign.get_gate(index).spec == submission.spec;
        let known_index = campaign.list_gate_indexes().find(has_spec);
        campaign.overview.require_results()?;
        self.check_gate_admission(&campaign, limits)?;
        if let Some(index) = known_index {
            self.resume_gate(&mut campaign, index)?;
        } else if campaign.gates.len() < MAX_GATE_COUNT {
            self.check_gate_builds(team, &submission.spec)?;
            self.insert_gate(&mut campaign, submission, false)?;
        } else {
            let message = format!(
                "campaign {id} has {MAX_GATE_COUNT} gates, which is its limit; submit a new campaign"
            );
            return Err(FarmError::Refused(message).into());
        }
        if campaign.overview.state == CampaignState::Queued {
            self.rows.put_campaign(&campaign)?;
            return Ok(());
        }
        Ok(self.save_campaign(campaign)?)
    }

    /// Gates on campaigns that have ended would otherwise bypass the bound of the team's queue.
    fn check_gate_admission(
        &self,
        campaign: &Campaign,
        limits: &AdmissionConfig,
    ) -> Result<(), RequestError> {
        let team = &campaign.overview.team;
        let prefix = key::encode_gated_campaigns(team);
        let ids = self.rows.list_keys(&prefix, key::read_last_number)?;
        let limit = limits.max_campaign_count_per_team;
        if ids.len() as u64 >= limit && !ids.contains(&campaign.get_id().0) {
            let message = format!(
                "team {team} has {limit} campaigns with a running gate, which is its limit; wait for \
                 one to end, or cancel one"
            );
            return Err(FarmError::Refused(message).into());
        }
        Ok(())
    }

    pub(in crate::state) fn check_gate_builds(
        &self,
        team: &TeamName,
        spec: &GateSpec,
    ) -> Result<(), RequestError> {
        for build in spec.list_builds() {
            self.rows.require_usable_build(team, build.digest)?;
        }
        Ok(())
    }

    /// The caller has checked the gate's builds, and saves the campaign's row.
    pub(in crate::state) fn insert_gate(
        &mut self,
        campaign: &mut Campaign,
        submission: GateSubmission,
        is_submitted: bool,
    ) -> Result<(), StoreError> {
        let GateSubmission { spec, inputs } = submission;
        for build in spec.list_builds() {
            self.use_build(&campaign.overview.team, build.digest)?;
        }
        let index = GateIndex(campaign.gates.len() as u8);
        let key = key::encode_gate_data(campaign.get_id(), CampaignData::GateInputs, index);
        self.rows.put(key, &inputs);
        campaign.gates.push(Gate {
            spec,
            is_submitted,
            state: GateState::Running,
            file_check: FileCheckState::Pending,
            file_checks: None,
            counts: GateCounts::default(),
            scan: None,
            added_at_unix_millis: self.unix_millis,
            ended_at_unix_millis: None,
        });
        self.start_gate(campaign, index)
    }

    fn resume_gate(&mut self, campaign: &mut Campaign, index: GateIndex) -> Result<(), StoreError> {
        let gate = campaign.get_gate(index);
        let was_canceled = gate.state == GateState::Canceled;
        let has_unjudged_seeds = gate.counts.unjudged_count > 0;
        if was_canceled {
            self.start_gate(campaign, index)?;
        }
        if matches!(
            campaign.get_gate(index).file_check,
            FileCheckState::Failed(_)
        ) {
            self.repeat_file_check(campaign, index)?;
        }
        // The scan also tells the scheduler of the pending judgements that the cancellation has removed.
        if was_canceled || has_unjudged_seeds {
            self.start_gate_scan(campaign, index, true)?;
        }
        Ok(())
    }

    /// Makes the gate run, and gives it to the scheduler without its judgements.
    fn start_gate(&mut self, campaign: &mut Campaign, index: GateIndex) -> Result<(), StoreError> {
        let gate = campaign.get_gate_mut(index);
        gate.state = GateState::Running;
        gate.ended_at_unix_millis = None;
        if gate.is_submitted {
            self.reopen_campaign(campaign)?;
        }
        if campaign.overview.state.has_ended() {
            let events = self.rows.create_decided_campaign_events(campaign)?;
            self.events.extend(events);
        }
        self.rows.put(encode_gated_campaign(campaign), &());
        self.rows
            .push_gate_start_events(campaign, index, &mut self.events)
    }

    /// Makes a complete gate run again, because it has work. Returns false for a canceled gate, whose
    /// tasks the scheduler must not get.
    pub(super) fn reopen_gate(
        &mut self,
        campaign: &mut Campaign,
        index: GateIndex,
    ) -> Result<bool, StoreError> {
        let state = campaign.get_gate(index).state;
        if state == GateState::Complete {
            self.start_gate(campaign, index)?;
        }
        Ok(state != GateState::Canceled)
    }

    /// Completes the gates that have no work left, and reopens the others.
    pub(in crate::state) fn update_gate_states(
        &mut self,
        campaign: &mut Campaign,
    ) -> Result<(), StoreError> {
        let may_get_failures =
            campaign.overview.state != CampaignState::Canceled && campaign.has_pending_seed_work();
        for index in campaign.list_gate_indexes() {
            let gate = campaign.get_gate(index);
            if may_get_failures || gate.has_pending_work() {
                self.reopen_gate(campaign, index)?;
            } else if gate.state == GateState::Running {
                self.end_gate(campaign, index, GateState::Complete);
            }
        }
        Ok(())
    }

    /// The caller saves or removes the campaign's row.
    pub(in crate::state) fn cancel_gates(&mut self, campaign: &mut Campaign) {
        for index in campaign.list_gate_indexes() {
            if campaign.get_gate(index).state == GateState::Running {
                self.end_gate(campaign, index, GateState::Canceled);
            }
        }
    }

    fn end_gate(&mut self, campaign: &mut Campaign, index: GateIndex, state: GateState) {
        let id = campaign.get_id();
        let gate = campaign.get_gate_mut(index);
        gate.state = state;
        gate.ended_at_unix_millis = Some(self.unix_millis);
        self.events.push(SchedulerEvent::GateRemoved {
            campaign: id,
            gate: index,
        });
        if campaign.has_running_gate() {
            return;
        }
        self.rows.remove(encode_gated_campaign(campaign));
        if campaign.overview.state.has_ended() {
            self.events
                .push(SchedulerEvent::CampaignRemoved { campaign: id });
        }
    }

    /// Ends all work of the gates of a campaign whose data rows will be removed.
    pub(in crate::state) fn stop_gates(&mut self, campaign: &mut Campaign) {
        self.cancel_gates(campaign);
        for index in campaign.list_gate_indexes() {
            campaign.get_gate_mut(index).scan = None;
            self.rows
                .remove(key::encode_gate_scan(campaign.get_id(), index));
        }
    }
}

fn encode_gated_campaign(campaign: &Campaign) -> Vec<u8> {
    let prefix = key::encode_gated_campaigns(&campaign.overview.team);
    key::append_number(prefix, campaign.get_id().0)
}
