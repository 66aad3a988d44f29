//! Calls that list the machines and revisions of a campaign, and that discard a machine's results.

use syncsim_core::id::Seed;

use super::{ClientError, FarmClient, create_mismatch_error};
use crate::id::CampaignId;
use crate::message::{DiscardProgress, MachineEntry, Page, Request, Response, RevisionEntry};

impl FarmClient {
    pub async fn list_machines(
        &self,
        campaign: CampaignId,
        first: Seed,
    ) -> Result<Page<MachineEntry>, ClientError> {
        match (self.call_leader(&Request::ListMachines { campaign, first })).await? {
            Response::Machines(page) => Ok(page),
            _ => Err(create_mismatch_error()),
        }
    }

    pub async fn list_revisions(
        &self,
        campaign: CampaignId,
        first: Seed,
    ) -> Result<Page<RevisionEntry>, ClientError> {
        match (self.call_leader(&Request::ListRevisions { campaign, first })).await? {
            Response::Revisions(page) => Ok(page),
            _ => Err(create_mismatch_error()),
        }
    }

    /// Returns once no retained campaign has a result of `machine`. The reruns continue afterwards.
    pub async fn discard_results(
        &self,
        idempotency_key: &str,
        machine: &str,
    ) -> Result<Vec<DiscardProgress>, ClientError> {
        let request = Request::DiscardResults {
            idempotency_key: idempotency_key.to_owned(),
            machine: machine.to_owned(),
        };
        loop {
            let Response::Discards(discards) = self.call_leader(&request).await? else {
                return Err(create_mismatch_error());
            };
            if discards.iter().all(|discard| discard.is_complete) {
                return Ok(discards);
            }
        }
    }
}
