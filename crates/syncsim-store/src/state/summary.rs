//! The summaries of campaigns, the registry of each team's problems, and its accepted baseline.
//!
//! The leader computes a summary outside the state machine. These rows say which one is due, and keep the result only
//! if its campaign has not changed meanwhile.

use std::cmp::Reverse;
use std::ops::ControlFlow;

use syncsim_farm::document::Document;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{CampaignId, Digest, GateIndex};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{
    Acceptance, CampaignSummary, FarmError, GateState, HistoryEntry, ProblemId,
};
use syncsim_history::{GateData, Registry, RegistryQuery, SummaryRecord};

use super::campaign::Campaign;
use super::key::{self, CampaignData};
use super::rows::Rows;
use super::transaction::RequestError;
use crate::error::StoreError;

/// The representatives with one symptom, and with all of a campaign's, that its failures are compared with.
const MAX_SYMPTOM_REPRESENTATIVE_COUNT: usize = 32;
const MAX_REPRESENTATIVE_COUNT: usize = 256;

impl Campaign {
    pub fn can_be_summarized(&self) -> bool {
        self.overview.state.has_ended() && !self.has_running_gate() && !self.overview.is_expired()
    }

    /// Returns the gate that the summary reports. A canceled gate replaces no complete one.
    pub fn find_summarized_gate(&self) -> Option<GateIndex> {
        let is_reported = |&index: &GateIndex| {
            let gate = self.get_gate(index);
            gate.state == GateState::Complete || gate.is_submitted
        };
        self.list_gate_indexes().filter(is_reported).last()
    }

    /// Returns the digest of all that a summary depends on.
    pub fn compute_summary_source(&self) -> Digest {
        let overview = &self.overview;
        let gate = self.find_summarized_gate().map(|index| {
            let gate = self.get_gate(index);
            (index, gate.state, gate.counts, gate.file_checks)
        });
        let source = (overview.state, overview.revision, overview.counts, gate);
        // Stored summaries have this digest, so a later version must not change its encoding.
        let bytes = ProtocolVersion(5).encode(&source);
        Digest::from_content(&bytes.expect("version 5 has every variant of the source"))
    }
}

fn encode_example_key(campaign: CampaignId, problem: ProblemId) -> Vec<u8> {
    let prefix = key::encode_data(campaign, CampaignData::ProblemExamples);
    key::append_number(prefix, problem.0.into())
}

impl Rows {
    /// Returns whether every node keeps summaries and the index of labels.
    pub(super) fn keeps_history(&self) -> bool {
        self.enabled_version >= ProtocolVersion(5)
    }

    /// Writes the campaign's row, and requests a summary if it has no current one.
    pub(super) fn put_campaign(&mut self, campaign: &Campaign) -> Result<(), StoreError> {
        self.put(key::encode_campaign(campaign.get_id()), campaign);
        self.update_pending_summary(campaign)
    }

    pub(super) fn update_pending_summary(&mut self, campaign: &Campaign) -> Result<(), StoreError> {
        if !self.keeps_history() {
            return Ok(());
        }
        let key = key::encode_pending_summary(&campaign.overview.team, campaign.get_id());
        if campaign.can_be_summarized() && !self.has_current_summary(campaign)? {
            self.put(key, &());
        } else if self.contains(&key)? {
            self.remove(key);
        }
        Ok(())
    }

    /// Returns each team's newest campaign whose summary is due, the newest first. Somebody may wait for that one, and
    /// nobody for the backlog of an upgrade.
    pub fn list_unsummarized_campaigns(&self) -> Result<Vec<Campaign>, StoreError> {
        let mut campaigns = Vec::new();
        let mut start = key::PENDING_SUMMARIES.to_vec();
        loop {
            let mut id = None;
            self.scan(key::PENDING_SUMMARIES, &start, |row| {
                id = Some(CampaignId(!key::read_last_number(row.key)));
                Ok(ControlFlow::Break(()))
            })?;
            let Some(id) = id else { break };
            let campaign: Campaign = self.get_required(&key::encode_campaign(id))?;
            // No campaign has the ID 0, so this key follows all of the team's.
            start = key::encode_pending_summary(&campaign.overview.team, CampaignId(0));
            campaigns.push(campaign);
        }
        campaigns.sort_by_key(|campaign| Reverse(campaign.get_id()));
        Ok(campaigns)
    }

    pub fn find_summary(&self, id: CampaignId) -> Result<Option<CampaignSummary>, StoreError> {
        self.get(&key::encode_data(id, CampaignData::Summary))
    }

    pub fn has_current_summary(&self, campaign: &Campaign) -> Result<bool, StoreError> {
        let summary = self.find_summary(campaign.get_id())?;
        Ok(summary.is_some_and(|summary| summary.source == campaign.compute_summary_source()))
    }

    pub fn get_history_entry(&self, campaign: Campaign) -> Result<HistoryEntry, StoreError> {
        let summary = self.find_summary(campaign.get_id())?;
        let source = campaign.compute_summary_source();
        let is_current = summary.as_ref().is_some_and(|it| it.source == source);
        Ok(HistoryEntry {
            is_current,
            is_pending: !is_current && campaign.can_be_summarized(),
            has_client_gate: campaign.has_client_gate,
            overview: campaign.overview,
            summary,
        })
    }

    /// Returns `None` if the campaign is deleted, or no longer has `source`.
    pub fn find_summarized_campaign(
        &self,
        id: CampaignId,
        source: Digest,
    ) -> Result<Option<Campaign>, StoreError> {
        let campaign = self.get_campaign(id)?;
        Ok(campaign.filter(|it| it.can_be_summarized() && it.compute_summary_source() == source))
    }

    pub fn read_summarizer_input(
        &self,
        campaign: &Campaign,
        index: GateIndex,
    ) -> Result<GateData, StoreError> {
        let encode_key = |data| key::encode_gate_data(campaign.get_id(), data, index);
        Ok(GateData {
            triage_version: campaign.get_gate(index).spec.triage_version,
            inputs: self.get_required(&encode_key(CampaignData::GateInputs))?,
            file_checks: self.get(&encode_key(CampaignData::FileChecks))?,
        })
    }

    pub fn read_registry(
        &self,
        team: &TeamName,
        query: &RegistryQuery,
    ) -> Result<Registry, StoreError> {
        let mut registry = Registry::default();
        for signature in &query.signatures {
            let problem = self.get(&key::encode_team_digest(key::SIGNATURES, team, signature))?;
            registry.problems.extend(problem.map(|it| (*signature, it)));
        }
        let representatives = &mut registry.representatives;
        for symptom in &query.symptoms {
            let prefix = key::encode_team_digest(key::REPRESENTATIVES, team, symptom);
            let max_count = MAX_REPRESENTATIVE_COUNT
                .min(representatives.len() + MAX_SYMPTOM_REPRESENTATIVE_COUNT);
            self.scan(&prefix, &prefix, |row| {
                if representatives.len() == max_count {
                    return Ok(ControlFlow::Break(()));
                }
                representatives.push(row.decode()?);
                Ok(ControlFlow::Continue(()))
            })?;
        }
        Ok(registry)
    }

    /// Has no effect if the campaign has changed since the leader read it.
    pub(super) fn save_summary(
        &mut self,
        id: CampaignId,
        record: SummaryRecord,
    ) -> Result<(), StoreError> {
        let Some(campaign) = self.find_summarized_campaign(id, record.summary.source)? else {
            return Ok(());
        };
        for problem in self.find_summary(id)?.iter().flat_map(|it| &it.problems) {
            self.remove(encode_example_key(id, problem.id));
        }
        for (problem, example) in &record.examples {
            self.put(encode_example_key(id, *problem), example);
        }
        self.put(key::encode_data(id, CampaignData::Summary), &record.summary);
        let team = &campaign.overview.team;
        self.remove(key::encode_pending_summary(team, id));
        for (signature, problem) in &record.registry_additions.problems {
            self.put(
                key::encode_team_digest(key::SIGNATURES, team, signature),
                problem,
            );
        }
        for representative in &record.registry_additions.representatives {
            let prefix =
                key::encode_team_digest(key::REPRESENTATIVES, team, &representative.symptom);
            // The inverted ID puts the newest first, which the limits of `read_registry` prefer.
            let prefix = key::append_number(prefix, !id.0);
            let key = key::append_number(prefix, representative.problem.id.0.into());
            self.put(key, representative);
        }
        Ok(())
    }

    pub fn get_problem_example(
        &self,
        team: &TeamName,
        id: CampaignId,
        problem: ProblemId,
    ) -> Result<Document, RequestError> {
        self.get_team_campaign(team, id)?;
        let example = self.get(&encode_example_key(id, problem))?;
        let describe_absence =
            || FarmError::NotFound(format!("problem {problem} of campaign {id}"));
        Ok(example.ok_or_else(describe_absence)?)
    }

    pub fn find_acceptance(&self, team: &TeamName) -> Result<Option<Acceptance>, StoreError> {
        self.get(&key::encode_acceptance(team))
    }

    /// That campaign holds the reference to the baseline's build, so it must be neither deleted nor expired.
    pub fn find_accepted_campaign(
        &self,
        team: &TeamName,
    ) -> Result<Option<CampaignId>, StoreError> {
        Ok(self.find_acceptance(team)?.map(|it| it.campaign))
    }

    pub(super) fn record_client_gate(
        &mut self,
        team: &TeamName,
        id: CampaignId,
    ) -> Result<(), RequestError> {
        let mut campaign = self.get_full_campaign(team, id)?;
        campaign.has_client_gate = true;
        Ok(self.put_campaign(&campaign)?)
    }

    pub(super) fn accept_campaign(
        &mut self,
        team: &TeamName,
        id: CampaignId,
        source: Digest,
        is_forced: bool,
    ) -> Result<(), RequestError> {
        let campaign = self.get_full_campaign(team, id)?;
        let summary = self.find_summary(id)?.filter(|it| it.source == source);
        let Some(summary) = summary.filter(|_| campaign.compute_summary_source() == source) else {
            let message = format!("campaign {id} was revised after it was read; review it again");
            return Err(FarmError::InvalidRequest(message).into());
        };
        summary.check_acceptance(id, is_forced)?;
        let acceptance = Acceptance {
            campaign: id,
            build: campaign.build,
            revision: campaign.overview.revision,
        };
        self.put(key::encode_acceptance(team), &acceptance);
        Ok(())
    }
}
