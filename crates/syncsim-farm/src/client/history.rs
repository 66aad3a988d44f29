//! Calls that read summaries, and that read and set the team's accepted baseline.

use super::{ClientError, FarmClient, create_mismatch_error};
use crate::document::Document;
use crate::id::{CampaignId, Digest};
use crate::message::{
    Acceptance, HistoryEntry, HistoryQuery, Labels, ProblemId, Request, Response,
};

impl FarmClient {
    /// Lists the team's last `max_count` campaigns that have all of `labels`, the newest first.
    pub async fn list_history(
        &self,
        labels: &Labels,
        max_count: u32,
        includes_summaries: bool,
    ) -> Result<Vec<HistoryEntry>, ClientError> {
        let mut entries = Vec::new();
        let mut next = Some(CampaignId(u64::MAX));
        while let Some(last) = next.filter(|_| entries.len() < max_count as usize) {
            let request = Request::ListHistory(HistoryQuery {
                labels: labels.clone(),
                last,
                max_count: max_count - entries.len() as u32,
                includes_summaries,
            });
            let Response::History(page) = self.call_leader(&request).await? else {
                return Err(create_mismatch_error());
            };
            entries.extend(page.entries);
            next = page.next;
        }
        Ok(entries)
    }

    pub async fn get_summary(&self, campaign: CampaignId) -> Result<HistoryEntry, ClientError> {
        match self.call_leader(&Request::GetSummary { campaign }).await? {
            Response::Summary(entry) => Ok(*entry),
            _ => Err(create_mismatch_error()),
        }
    }

    /// Returns a `syncsim_history::ProblemExample`.
    pub async fn get_problem_example(
        &self,
        campaign: CampaignId,
        problem: ProblemId,
    ) -> Result<Document, ClientError> {
        let request = Request::GetProblemExample { campaign, problem };
        match self.call_leader(&request).await? {
            Response::ProblemExample(example) => Ok(example),
            _ => Err(create_mismatch_error()),
        }
    }

    /// `source` is that of the summary which the caller has reviewed.
    pub async fn accept_campaign(
        &self,
        campaign: CampaignId,
        source: Digest,
        is_forced: bool,
    ) -> Result<(), ClientError> {
        let request = Request::AcceptCampaign {
            campaign,
            source,
            is_forced,
        };
        self.call_leader(&request).await.map(drop)
    }

    /// Afterwards, `campaign accept` needs `--force` for `campaign`.
    pub async fn record_client_gate(&self, campaign: CampaignId) -> Result<(), ClientError> {
        let request = Request::RecordClientGate { campaign };
        self.call_leader(&request).await.map(drop)
    }

    pub async fn find_acceptance(&self) -> Result<Option<Acceptance>, ClientError> {
        match self.call_leader(&Request::GetAcceptance).await? {
            Response::Acceptance(acceptance) => Ok(acceptance),
            _ => Err(create_mismatch_error()),
        }
    }
}
