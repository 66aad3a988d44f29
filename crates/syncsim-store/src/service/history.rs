//! Requests about summaries and the accepted baseline. Each reads only the rows of the client's team.

use syncsim_farm::id::{CampaignId, Digest};
use syncsim_farm::message::{FarmError, HistoryQuery, ProblemId, Response};

use super::RequestContext;
use crate::state::command::Operation;
use crate::state::rows::Rows;

impl RequestContext<'_> {
    pub(super) async fn list_history(&self, query: HistoryQuery) -> Result<Response, FarmError> {
        query.labels.validate()?;
        let team = self.get_team()?;
        let list_page = move |rows: &Rows| {
            if rows.has_history_scan()? {
                let message = "it is indexing the campaigns of an earlier version";
                return Err(FarmError::Unavailable(message.to_owned()).into());
            }
            Ok(rows.list_history(&team, &query)?)
        };
        let mut page = self.read(list_page).await?;
        for entry in &mut page.entries {
            self.leadership.update_campaign_state(&mut entry.overview);
        }
        Ok(Response::History(page))
    }

    pub(super) async fn get_summary(&self, campaign: CampaignId) -> Result<Response, FarmError> {
        let mut entry = self
            .read_campaign(campaign, Rows::get_history_entry)
            .await?;
        self.leadership.update_campaign_state(&mut entry.overview);
        Ok(Response::Summary(Box::new(entry)))
    }

    pub(super) async fn get_problem_example(
        &self,
        campaign: CampaignId,
        problem: ProblemId,
    ) -> Result<Response, FarmError> {
        let team = self.get_team()?;
        let example = self.read(move |rows| rows.get_problem_example(&team, campaign, problem));
        let example = example.await?;
        // The client downloads the campaign's build next.
        self.leadership.retention.record_use(campaign);
        Ok(Response::ProblemExample(example))
    }

    pub(super) async fn accept_campaign(
        &self,
        campaign: CampaignId,
        source: Digest,
        is_forced: bool,
    ) -> Result<Response, FarmError> {
        let operation = Operation::AcceptCampaign {
            team: self.get_team()?,
            campaign,
            source,
            is_forced,
        };
        self.propose(operation).await?;
        Ok(Response::Done)
    }

    pub(super) async fn record_client_gate(
        &self,
        campaign: CampaignId,
    ) -> Result<Response, FarmError> {
        let team = self.get_team()?;
        self.propose(Operation::RecordClientGate { team, campaign })
            .await?;
        Ok(Response::Done)
    }

    pub(super) async fn get_acceptance(&self) -> Result<Response, FarmError> {
        let team = self.get_team()?;
        let acceptance = self.read(move |rows| Ok(rows.find_acceptance(&team)?));
        acceptance.await.map(Response::Acceptance)
    }
}
