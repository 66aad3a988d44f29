//! Requests about campaigns.

use std::sync::atomic::Ordering;
use std::time::Duration;

use syncsim_farm::id::CampaignId;
use syncsim_farm::limits::{MAX_NAME_BYTES, MAX_WAIT};
use syncsim_farm::message::{CampaignSpec, FarmError, GateSubmission, Response};
use syncsim_runner::BuildDigest;
use tokio::time::timeout;

use super::RequestContext;
use super::gate::list_gate_builds;
use crate::error::StoreError;
use crate::state::campaign::Campaign;
use crate::state::command::Operation;
use crate::state::rows::Rows;
use crate::state::submission::Submission;

impl RequestContext<'_> {
    /// A linearizable read of a campaign that must belong to the client's team.
    pub(super) async fn read_campaign<T: Send + 'static>(
        &self,
        id: CampaignId,
        query: impl FnOnce(&Rows, Campaign) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, FarmError> {
        let team = self.get_team()?;
        self.read(move |rows| Ok(query(rows, rows.get_team_campaign(&team, id)?)?))
            .await
    }

    /// Like [`Self::read_campaign`], for rows that an expired campaign lacks. It postpones the expiry.
    pub(super) async fn read_results<T: Send + 'static>(
        &self,
        id: CampaignId,
        query: impl FnOnce(&Rows, Campaign) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, FarmError> {
        let team = self.get_team()?;
        let read = self.read(move |rows| Ok(query(rows, rows.get_full_campaign(&team, id)?)?));
        // Only the campaign's own team may postpone its expiry, so the use follows the read.
        let value = read.await?;
        match self.leadership.postpone_expiry(self.node, id).await? {
            Some(expired) => expired.overview.require_results().map(|()| value),
            None => Ok(value),
        }
    }

    pub(super) async fn get_campaign(&self, id: CampaignId) -> Result<Response, FarmError> {
        let mut status = self.read_campaign(id, Rows::get_campaign_status).await?;
        self.leadership.update_campaign_state(&mut status.overview);
        status.scheduling = self.leadership.scheduler.get_scheduling_status(id).await?;
        Ok(Response::Campaign(Box::new(status)))
    }

    pub(super) async fn wait_for_campaign(
        &self,
        id: CampaignId,
        wait_millis: u32,
    ) -> Result<Response, FarmError> {
        let wait = Duration::from_millis(wait_millis.into()).min(MAX_WAIT);
        if !wait.is_zero() {
            let end = self.leadership.watch_campaign(id);
            let state = self.read_campaign(id, |_, campaign| Ok(campaign.overview.state));
            if !state.await?.has_ended() {
                let _ = timeout(wait, end).await;
            }
        }
        self.get_campaign(id).await
    }

    pub(super) async fn submit_campaign(
        &self,
        idempotency_key: String,
        spec: CampaignSpec,
        gate: Option<GateSubmission>,
    ) -> Result<Response, FarmError> {
        let mut claimed_builds = vec![spec.build];
        claimed_builds.extend(gate.iter().flat_map(list_gate_builds));
        let result = self.admit_campaign(idempotency_key, spec, gate).await;
        self.release_claims(claimed_builds)?;
        result
    }

    /// Follows the request for which the client has uploaded `builds`.
    pub(super) fn release_claims(&self, mut builds: Vec<BuildDigest>) -> Result<(), FarmError> {
        // A second release could take the claim of another command.
        builds.sort();
        builds.dedup();
        for build in builds {
            let claim = (self.get_team()?, build);
            self.leadership.build_retention.release_claim(&claim);
        }
        Ok(())
    }

    async fn admit_campaign(
        &self,
        idempotency_key: String,
        spec: CampaignSpec,
        gate: Option<GateSubmission>,
    ) -> Result<Response, FarmError> {
        spec.validate()?;
        let key_bytes = idempotency_key.len();
        let build = spec.build;
        if !(1..=MAX_NAME_BYTES).contains(&key_bytes) {
            return Err(FarmError::InvalidRequest(format!(
                "idempotency_key has {key_bytes} bytes, but must have 1 to {MAX_NAME_BYTES}"
            )));
        }
        let spec = self.adopt_saved_spec(&idempotency_key, spec).await?;
        self.leadership
            .scheduler
            .check_confinement(self.get_team()?, &spec)
            .await?;
        let mut builds = vec![self.require_team_build(build).await?];
        if let Some(gate) = &gate {
            builds.extend(self.admit_gate(gate).await?);
        }
        let submission = Submission {
            team: self.get_team()?,
            idempotency_key,
            spec,
            limits: self.node.config.admission,
            available_bytes: self.leadership.available_bytes.load(Ordering::Relaxed),
            random_number: Some(self.node.draw_random()),
            gate,
        };
        let (_, id) = self
            .propose(Operation::SubmitCampaign(Box::new(submission)))
            .await?;
        for manifests in builds {
            self.confirm_build(&manifests).await?;
        }
        self.get_campaign(id.expect("a submission yields a campaign"))
            .await
    }

    /// Another version of syncsim writes the same specification differently. If one has submitted
    /// it with this key, returns that form, so that the submission counts as a repetition.
    async fn adopt_saved_spec(
        &self,
        idempotency_key: &str,
        spec: CampaignSpec,
    ) -> Result<CampaignSpec, FarmError> {
        let team = self.get_team()?;
        let idempotency_key = idempotency_key.to_owned();
        let find = move |rows: &Rows| rows.find_submission(&team, &idempotency_key);
        let (_, submission) = self.node.state.read(find).await?;
        let saved_spec = submission.map(|(_, saved)| saved).filter(|saved| {
            saved.protocol_version != spec.protocol_version && saved.has_same_work(&spec)
        });
        Ok(saved_spec.unwrap_or(spec))
    }

    pub(super) async fn list_campaigns(&self, first: CampaignId) -> Result<Response, FarmError> {
        let team = self.get_team()?;
        let page = self.read(move |rows| Ok(rows.list_campaigns(&team, first)?));
        let mut page = page.await?;
        for overview in &mut page.campaigns {
            self.leadership.update_campaign_state(overview);
        }
        Ok(Response::Campaigns(page))
    }

    pub(super) async fn cancel_campaign(
        &self,
        campaign: CampaignId,
    ) -> Result<Response, FarmError> {
        let team = self.get_team()?;
        self.propose(Operation::CancelCampaign { team, campaign })
            .await?;
        self.get_campaign(campaign).await
    }

    pub(super) async fn delete_campaign(
        &self,
        campaign: CampaignId,
    ) -> Result<Response, FarmError> {
        let team = self.get_team()?;
        let _guard = self.leadership.build_retention.removal_lock.write().await;
        match self.read_campaign(campaign, |_, row| Ok(row)).await {
            Ok(row) => self.leadership.retain_used_builds(self.node, &row).await?,
            // The state machine knows whether the request is a repetition.
            Err(FarmError::NotFound(_)) => {}
            Err(error) => return Err(error),
        }
        self.propose(Operation::DeleteCampaign { team, campaign })
            .await?;
        Ok(Response::Done)
    }
}
