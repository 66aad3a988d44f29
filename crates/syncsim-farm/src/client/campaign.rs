//! Calls that submit, watch and export campaigns.

use std::time::Duration;

use syncsim_blob::Blob;
use syncsim_core::id::Seed;

use super::{ClientError, FarmClient, create_mismatch_error};
use crate::id::CampaignId;
use crate::limits::{MAX_PAGE_SEED_COUNT, MAX_WAIT};
use crate::message::{
    CampaignOverview, CampaignSpec, CampaignStatus, FailureEntry, FailurePage, FarmError,
    FarmStatus, Page, Request, Response, VerdictEntry, VerdictPage,
};

const FAILURE_PAGE_SEED_COUNT: u32 = 1000;
const MAX_SUBMISSION_ROUND_COUNT: usize = 3;

/// A campaign's status and entries. If the campaign has ended, they are all of one revision.
#[derive(Clone, Debug, PartialEq)]
pub struct CampaignExport {
    pub status: CampaignStatus,
    pub verdicts: Vec<VerdictEntry>,
    pub failures: Vec<FailureEntry>,
}

impl FarmClient {
    /// The build must be uploaded first.
    pub async fn submit_campaign(
        &self,
        idempotency_key: &str,
        spec: &CampaignSpec,
    ) -> Result<CampaignStatus, ClientError> {
        self.call_for_status(&create_submission(idempotency_key, spec)?)
            .await
    }

    /// Uploads `blobs`, which are the build of `spec`, and submits the campaign.
    pub async fn upload_and_submit(
        &self,
        idempotency_key: &str,
        spec: &CampaignSpec,
        blobs: &[Blob],
    ) -> Result<CampaignStatus, ClientError> {
        self.upload_and_call(&[blobs], create_submission(idempotency_key, spec)?)
            .await
    }

    /// Uploads `builds`, and sends the `request` that uses them. If the farm removes one in between, as
    /// a new leader may, it starts again.
    pub(super) async fn upload_and_call(
        &self,
        builds: &[&[Blob]],
        request: Request,
    ) -> Result<CampaignStatus, ClientError> {
        let mut remaining_round_count = MAX_SUBMISSION_ROUND_COUNT;
        loop {
            for blobs in builds {
                self.upload_blobs(blobs).await?;
            }
            remaining_round_count -= 1;
            match self.call_for_status(&request).await {
                Err(ClientError::Farm(FarmError::NotFound(_))) if remaining_round_count > 0 => {}
                result => return result,
            }
        }
    }

    pub async fn get_campaign(&self, campaign: CampaignId) -> Result<CampaignStatus, ClientError> {
        self.wait_for_campaign(campaign, Duration::ZERO).await
    }

    /// Returns the status as soon as the campaign has ended, or after `wait`.
    pub async fn wait_for_campaign(
        &self,
        campaign: CampaignId,
        wait: Duration,
    ) -> Result<CampaignStatus, ClientError> {
        let wait_millis = wait.min(MAX_WAIT).as_millis() as u32;
        self.call_for_status(&Request::GetCampaign {
            campaign,
            wait_millis,
        })
        .await
    }

    pub async fn cancel_campaign(
        &self,
        campaign: CampaignId,
    ) -> Result<CampaignStatus, ClientError> {
        self.call_for_status(&Request::CancelCampaign { campaign })
            .await
    }

    pub async fn delete_campaign(&self, campaign: CampaignId) -> Result<(), ClientError> {
        self.call_leader(&Request::DeleteCampaign { campaign })
            .await
            .map(drop)
    }

    /// Lists all campaigns of the client's team, oldest first.
    pub async fn list_campaigns(&self) -> Result<Vec<CampaignOverview>, ClientError> {
        let mut campaigns = Vec::new();
        let mut next = Some(CampaignId(0));
        while let Some(first) = next {
            let Response::Campaigns(page) =
                self.call_leader(&Request::ListCampaigns { first }).await?
            else {
                return Err(create_mismatch_error());
            };
            campaigns.extend(page.campaigns);
            next = page.next;
        }
        Ok(campaigns)
    }

    /// Keeps the campaign in full for the `min_idle_time` of the farm's retention policy. Fails if it has expired.
    pub async fn postpone_expiry(&self, campaign: CampaignId) -> Result<(), ClientError> {
        // Every read of its results does that, and this page has at most one seed.
        self.list_verdicts(campaign, Seed(u64::MAX)).await.map(drop)
    }

    pub async fn list_verdicts(
        &self,
        campaign: CampaignId,
        first: Seed,
    ) -> Result<VerdictPage, ClientError> {
        let max_count = MAX_PAGE_SEED_COUNT;
        match self
            .call_leader(&Request::ListVerdicts {
                campaign,
                first,
                max_count,
            })
            .await?
        {
            Response::Verdicts(page) => Ok(page),
            _ => Err(create_mismatch_error()),
        }
    }

    pub async fn list_failures(
        &self,
        campaign: CampaignId,
        first: Seed,
    ) -> Result<FailurePage, ClientError> {
        let max_count = FAILURE_PAGE_SEED_COUNT;
        match self
            .call_leader(&Request::ListFailures {
                campaign,
                first,
                max_count,
            })
            .await?
        {
            Response::Failures(page) => Ok(page),
            _ => Err(create_mismatch_error()),
        }
    }

    /// Reads the whole campaign into memory, and starts again if a verdict is revised meanwhile.
    pub async fn export_campaign(
        &self,
        campaign: CampaignId,
    ) -> Result<CampaignExport, ClientError> {
        loop {
            let status = self.get_campaign(campaign).await?;
            let first = status.spec.seeds.first;
            let (verdicts, _) =
                collect_pages(first, |seed| self.list_verdicts(campaign, seed)).await?;
            let (failures, revision) =
                collect_pages(first, |seed| self.list_failures(campaign, seed)).await?;
            if revision == status.overview.revision || !status.overview.state.has_ended() {
                return Ok(CampaignExport {
                    status,
                    verdicts,
                    failures,
                });
            }
        }
    }

    pub async fn get_farm_status(&self) -> Result<FarmStatus, ClientError> {
        match self.call_leader(&Request::GetFarmStatus).await? {
            Response::Farm(status) => Ok(*status),
            _ => Err(create_mismatch_error()),
        }
    }

    pub(super) async fn call_for_status(
        &self,
        request: &Request,
    ) -> Result<CampaignStatus, ClientError> {
        match self.call_leader(request).await? {
            Response::Campaign(status) => Ok(*status),
            _ => Err(create_mismatch_error()),
        }
    }
}

fn create_submission(idempotency_key: &str, spec: &CampaignSpec) -> Result<Request, FarmError> {
    spec.validate()?;
    Ok(Request::SubmitCampaign {
        idempotency_key: idempotency_key.to_owned(),
        spec: Box::new(spec.clone()),
        gate: None,
    })
}

/// Returns the entries of all pages and the revision of the last one.
pub(super) async fn collect_pages<T, F: Future<Output = Result<Page<T>, ClientError>>>(
    mut first: Seed,
    get_page: impl Fn(Seed) -> F,
) -> Result<(Vec<T>, u64), ClientError> {
    let mut entries = Vec::new();
    loop {
        let page = get_page(first).await?;
        entries.extend(page.entries);
        match page.next {
            Some(next) => first = next,
            None => return Ok((entries, page.revision)),
        }
    }
}
