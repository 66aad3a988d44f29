//! Calls that add a gate to a campaign, wait for it and export its conclusions.

use std::time::Duration;

use syncsim_blob::Blob;
use syncsim_core::id::Seed;

use super::campaign::collect_pages;
use super::{ClientError, FarmClient, create_mismatch_error};
use crate::id::{CampaignId, Digest, GateIndex};
use crate::limits::MAX_WAIT;
use crate::message::{
    CampaignSpec, CampaignStatus, FileCheckState, GateStatus, GateSubmission, JudgementEntry, Page,
    Payload, Request, Response,
};

/// A gate's status and results. If the gate has ended, they are all of one revision of its campaign.
#[derive(Clone, Debug)]
pub struct GateExport {
    pub revision: u64,
    pub status: GateStatus,
    /// `None` unless `status.file_check` is `Saved`.
    pub file_checks: Option<Payload>,
    pub judgements: Vec<JudgementEntry>,
}

impl FarmClient {
    /// Uploads `builds`, which are the blobs of the campaign's build and of each of the gate's, and
    /// submits the campaign with `gate`. [`CampaignStatus::find_gate`] returns the gate's index.
    pub async fn upload_and_submit_with_gate(
        &self,
        idempotency_key: &str,
        spec: &CampaignSpec,
        gate: &GateSubmission,
        builds: &[&[Blob]],
    ) -> Result<CampaignStatus, ClientError> {
        spec.validate()?;
        gate.validate()?;
        let request = Request::SubmitCampaign {
            idempotency_key: idempotency_key.to_owned(),
            spec: Box::new(spec.clone()),
            gate: Some(Box::new(gate.clone())),
        };
        self.upload_and_call(builds, request).await
    }

    /// Uploads `builds`, which are the blobs of each of the gate's builds, and adds `gate` to a campaign
    /// in any state. If the campaign has that gate, its canceled and unjudged work starts again.
    pub async fn upload_and_add_gate(
        &self,
        campaign: CampaignId,
        gate: &GateSubmission,
        builds: &[&[Blob]],
    ) -> Result<CampaignStatus, ClientError> {
        gate.validate()?;
        let gate = Box::new(gate.clone());
        self.upload_and_call(builds, Request::AddGate { campaign, gate })
            .await
    }

    /// Returns the campaign's status as soon as `gate` has ended, or after `wait`. It has that gate.
    pub async fn wait_for_gate(
        &self,
        campaign: CampaignId,
        gate: GateIndex,
        wait: Duration,
    ) -> Result<CampaignStatus, ClientError> {
        let request = Request::GetGate {
            campaign,
            gate,
            wait_millis: wait.min(MAX_WAIT).as_millis() as u32,
        };
        self.call_for_status(&request).await
    }

    /// Returns the inputs or the file checks with `digest` of one of the campaign's gates. File checks
    /// that a discard has replaced are `NotFound`.
    pub async fn get_gate_data(
        &self,
        campaign: CampaignId,
        digest: Digest,
    ) -> Result<Payload, ClientError> {
        let request = Request::GetGateData { campaign, digest };
        match self.call_leader(&request).await? {
            Response::GateData(data) if Digest::from_content(&data.0) == digest => Ok(data),
            _ => Err(create_mismatch_error()),
        }
    }

    pub async fn list_judgements(
        &self,
        campaign: CampaignId,
        gate: GateIndex,
        first: Seed,
    ) -> Result<Page<JudgementEntry>, ClientError> {
        let request = Request::ListJudgements {
            campaign,
            gate,
            first,
        };
        match self.call_leader(&request).await? {
            Response::Judgements(page) => Ok(page),
            _ => Err(create_mismatch_error()),
        }
    }

    /// Reads the whole gate into memory, and starts again if it has ended and changes meanwhile.
    pub async fn export_gate(
        &self,
        campaign: CampaignId,
        gate: GateIndex,
    ) -> Result<GateExport, ClientError> {
        let read_status = async || {
            let status = self.wait_for_gate(campaign, gate, Duration::ZERO).await?;
            let gate = status.get_gate(gate).ok_or_else(create_mismatch_error)?;
            Ok::<_, ClientError>((status.overview.revision, gate.clone()))
        };
        loop {
            let (revision, status) = read_status().await?;
            let file_checks = match status.file_check {
                FileCheckState::Saved(digest) => Some(self.get_gate_data(campaign, digest).await),
                _ => None,
            };
            let list_page = |first| self.list_judgements(campaign, gate, first);
            let (judgements, _) = collect_pages(Seed(0), list_page).await?;
            let (last_revision, last_status) = read_status().await?;
            // The conclusions of a running gate must at least rest on the returned file checks.
            let is_consistent = last_revision == revision
                && last_status.file_check == status.file_check
                && (!status.state.has_ended() || last_status == status);
            if is_consistent {
                return Ok(GateExport {
                    revision,
                    status,
                    file_checks: file_checks.transpose()?,
                    judgements,
                });
            }
        }
    }
}
