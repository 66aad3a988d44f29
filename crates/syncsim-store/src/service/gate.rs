//! Requests about gates, and the inputs of their leases.

use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, Digest, GateIndex};
use syncsim_farm::identity::Identity;
use syncsim_farm::limits::MAX_WAIT;
use syncsim_farm::message::{
    BuildManifest, ExchangeResponse, FarmError, GateSubmission, Payload, Response,
};
use syncsim_runner::BuildDigest;
use tokio::time::timeout;

use super::RequestContext;
use super::leadership::Leadership;
use crate::state::State;
use crate::state::command::Operation;
use crate::state::rows::Rows;

pub(super) fn list_gate_builds(gate: &GateSubmission) -> Vec<BuildDigest> {
    Vec::from_iter(gate.spec.list_builds().map(|build| build.digest))
}

impl RequestContext<'_> {
    /// Checks `gate`, and returns the manifests of each of its builds.
    pub(super) async fn admit_gate(
        &self,
        gate: &GateSubmission,
    ) -> Result<Vec<Vec<BuildManifest>>, FarmError> {
        gate.validate()?;
        self.require_free_space()?;
        let mut builds = Vec::new();
        for build in list_gate_builds(gate) {
            builds.push(self.require_team_build(build).await?);
        }
        Ok(builds)
    }

    pub(super) async fn add_gate(
        &self,
        campaign: CampaignId,
        gate: Box<GateSubmission>,
    ) -> Result<Response, FarmError> {
        let claimed_builds = list_gate_builds(&gate);
        let add = async {
            self.read_results(campaign, |_, _| Ok(())).await?;
            let builds = self.admit_gate(&gate).await?;
            self.propose(Operation::AddGate {
                team: self.get_team()?,
                campaign,
                gate,
                limits: self.node.config.admission,
            })
            .await?;
            for manifests in builds {
                self.confirm_build(&manifests).await?;
            }
            self.get_campaign(campaign).await
        };
        let result = add.await;
        self.release_claims(claimed_builds)?;
        result
    }

    pub(super) async fn wait_for_gate(
        &self,
        id: CampaignId,
        gate: GateIndex,
        wait_millis: u32,
    ) -> Result<Response, FarmError> {
        let wait = Duration::from_millis(wait_millis.into()).min(MAX_WAIT);
        let end = self.leadership.watch_campaign(id);
        let state = self.read_campaign(id, move |_, campaign| Ok(campaign.require_gate(gate)));
        if !state.await??.has_ended() {
            let _ = timeout(wait, end).await;
        }
        self.get_campaign(id).await
    }

    pub(super) async fn get_gate_data(
        &self,
        campaign: CampaignId,
        digest: Digest,
    ) -> Result<Response, FarmError> {
        let team = match self.identity {
            Identity::Worker => None,
            _ => Some(self.get_team()?),
        };
        let query = move |rows: &Rows| rows.get_gate_data(team.as_ref(), campaign, digest);
        self.read(query).await.map(Response::GateData)
    }

    pub(super) async fn list_judgements(
        &self,
        id: CampaignId,
        gate: GateIndex,
        first: Seed,
    ) -> Result<Response, FarmError> {
        let team = self.get_team()?;
        let query = move |rows: &Rows| {
            rows.list_judgements(&rows.get_full_campaign(&team, id)?, gate, first)
        };
        self.read(query).await.map(Response::Judgements)
    }
}

/// Drops each lease of a gate whose task has ended or whose input does not fit. The worker's next
/// request releases it.
pub(super) async fn attach_gate_inputs(
    state: &State,
    leadership: &Leadership,
    response: &mut ExchangeResponse,
) {
    let leases = response.leases.iter();
    let gate_leases = leases.filter(|lease| lease.task.get_kind().get_gate().is_some());
    let gate_leases = Vec::from_iter(gate_leases.map(|lease| {
        let results = leadership.lock_precomputed_results().list_results(lease);
        (lease.clone(), results)
    }));
    if gate_leases.is_empty() {
        return;
    }
    let mut dropped_ids = Vec::from_iter(gate_leases.iter().map(|(lease, _)| lease.id));
    let inputs = state.read(move |rows| {
        let mut inputs = Vec::new();
        for (lease, results) in gate_leases {
            let kind = lease.task.get_kind();
            let input = rows.find_gate_task_input(lease.campaign, kind, lease.seeds.first)?;
            let Some(mut input) = input else {
                continue;
            };
            for (machine, result) in results {
                // The store would ignore every record that rests on a discarded machine.
                if rows.accepts_helpers(lease.campaign, &[machine])? {
                    input.precomputed_results.push((machine, result));
                }
            }
            inputs.push((lease.id, input));
        }
        Ok(inputs)
    });
    for (id, input) in inputs.await.map(|(_, inputs)| inputs).unwrap_or_default() {
        match Payload::encode(&input) {
            Ok(input) if response.add_task_input(id, &input) => {
                dropped_ids.retain(|&dropped_id| dropped_id != id);
            }
            Ok(_) => {}
            Err(error) => tracing::warn!("lease {id} of a gate is dropped: {error}"),
        }
    }
    response
        .leases
        .retain(|lease| !dropped_ids.contains(&lease.id));
}
