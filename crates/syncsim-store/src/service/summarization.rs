//! The leader's background tasks that summarize each campaign that has ended.
//!
//! Each reads one page at a time and parses it without the lock of the rows, so entries are applied meanwhile.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::time::Duration;

use futures_util::future::try_join_all;
use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, Digest, GateIndex};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{CampaignStatus, JudgementEntry, Page};
use syncsim_history::{Summarizer, SummaryRecord};
use tokio::time::{Instant, timeout};

use super::leadership::Leadership;
use crate::error::StoreError;
use crate::node::Node;
use crate::state::campaign::Campaign;
use crate::state::command::Operation;
use crate::state::rows::Rows;
use crate::state::transaction::separate_errors;

/// Each uses at most one core of the leader, besides the clustering of up to 500 plans.
const TASK_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const FAILURE_PAGE_COUNT: u32 = 1024;

/// Why a campaign got no ordinary summary.
enum Interruption {
    /// The campaign was revised or deleted. If it needs a summary, it is pending again.
    Changed,
    /// The documents of a client or worker have made the summarizer panic.
    Panicked,
    Store(StoreError),
}

impl From<StoreError> for Interruption {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

/// Reads one version of one campaign.
struct CampaignReader<'a> {
    node: &'a Node,
    id: CampaignId,
    source: Digest,
}

/// Returns an empty page if `gate` is `None`.
fn list_judgements(
    rows: &Rows,
    campaign: &Campaign,
    gate: Option<GateIndex>,
    first: Seed,
) -> Result<Page<JudgementEntry>, StoreError> {
    let Some(gate) = gate else {
        return Ok(Page {
            revision: campaign.overview.revision,
            entries: Vec::new(),
            next: None,
        });
    };
    let page = separate_errors(rows.list_judgements(campaign, gate, first))?;
    Ok(page.expect("the campaign has the gate"))
}

impl CampaignReader<'_> {
    async fn read<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Rows, Campaign) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, Interruption> {
        let Self { id, source, .. } = *self;
        let read = move |rows: &Rows| {
            let campaign = rows.find_summarized_campaign(id, source)?;
            campaign.map(|campaign| query(rows, campaign)).transpose()
        };
        let (_, value) = self.node.state.read(read).await?;
        value.ok_or(Interruption::Changed)
    }

    /// A panic must not stop the node, because every later leader would read the same campaign.
    async fn compute<T: Send + 'static>(
        &self,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Interruption> {
        let run = move |_: &_| Ok(catch_unwind(AssertUnwindSafe(function)).ok());
        self.node.disk.run(run).await?.ok_or(Interruption::Panicked)
    }

    async fn summarize_campaign(
        &self,
        status: CampaignStatus,
    ) -> Result<SummaryRecord, Interruption> {
        let gate = self.read(|_, it| Ok(it.find_summarized_gate())).await?;
        let submitted_gate = status
            .gates
            .iter()
            .find(|it| it.is_submitted)
            .map(|it| it.index);
        let mut submitted_exit_status = None;
        if submitted_gate != gate {
            let summarizer = self.read_failures(submitted_gate).await?;
            let status = status.clone();
            let compute_exit_status = move || summarizer.compute_exit_status(&status);
            submitted_exit_status = Some(self.compute(compute_exit_status).await?);
        }
        let summarizer = self.read_failures(gate).await?;
        let add_query = move || (summarizer.create_registry_query(), summarizer);
        let (query, summarizer) = self.compute(add_query).await?;
        let registry = self.read(move |rows, it| rows.read_registry(&it.overview.team, &query));
        let registry = registry.await?;
        let source = self.source;
        let create_record = move || summarizer.finish(&status, source, &registry);
        let mut record = self.compute(create_record).await?;
        if let Some(exit_status) = submitted_exit_status {
            record.summary.submitted_exit_status = exit_status;
        }
        Ok(record)
    }

    async fn read_failures(&self, gate: Option<GateIndex>) -> Result<Summarizer, Interruption> {
        let data = self.read(move |rows, campaign| {
            gate.map(|index| rows.read_summarizer_input(&campaign, index))
                .transpose()
        });
        let data = data.await?;
        let summarizer = self.compute(move || Summarizer::new(data.as_ref())).await?;
        let summarizer = self.add_samples(summarizer, gate).await?;
        self.add_failures(summarizer, gate).await
    }

    async fn add_samples(
        &self,
        mut summarizer: Summarizer,
        gate: Option<GateIndex>,
    ) -> Result<Summarizer, Interruption> {
        let mut next = Some(Seed(0));
        while let Some(first) = next {
            let page =
                self.read(move |rows, campaign| list_judgements(rows, &campaign, gate, first));
            let page = page.await?;
            next = page.next;
            let add_page = move || {
                summarizer.add_samples(&page.entries);
                summarizer
            };
            summarizer = self.compute(add_page).await?;
        }
        Ok(summarizer)
    }

    async fn add_failures(
        &self,
        mut summarizer: Summarizer,
        gate: Option<GateIndex>,
    ) -> Result<Summarizer, Interruption> {
        let mut next = Some(Seed(0));
        while let Some(first) = next {
            let list_pages = move |rows: &Rows, campaign| {
                let failures = rows.list_failures(&campaign, first, FAILURE_PAGE_COUNT)?;
                Ok((failures, list_judgements(rows, &campaign, gate, first)?))
            };
            let (mut failures, judgements) = self.read(list_pages).await?;
            // Only the seeds that both pages cover are complete.
            next = failures.next.into_iter().chain(judgements.next).min();
            let entries = &mut failures.entries;
            entries.retain(|entry| next.is_none_or(|end| entry.seed < end));
            let add_pages = move || {
                summarizer.add_failures(&failures.entries, &judgements.entries);
                summarizer
            };
            summarizer = self.compute(add_pages).await?;
        }
        Ok(summarizer)
    }

    async fn create_record(&self) -> Result<SummaryRecord, Interruption> {
        let status = self.read(Rows::get_campaign_status).await?;
        match self.summarize_campaign(status.clone()).await {
            Err(Interruption::Panicked) => {
                tracing::warn!("the failures of campaign {} cannot be summarized", self.id);
                let source = self.source;
                self.compute(move || SummaryRecord::from_counts(&status, source))
                    .await
            }
            result => result,
        }
    }
}

impl Leadership {
    /// A team's campaigns are summarized one at a time, because each may add to its registry. Those of other teams do
    /// not wait for a large one.
    pub(super) async fn run_summarization(&self, node: &Node) -> Result<(), StoreError> {
        let busy_teams = Mutex::default();
        let run_task = |index| self.run_summary_task(node, &busy_teams, index == 0);
        try_join_all((0..TASK_COUNT).map(run_task)).await.map(drop)
    }

    async fn run_summary_task(
        &self,
        node: &Node,
        busy_teams: &Mutex<BTreeSet<TeamName>>,
        continues_scan: bool,
    ) -> Result<(), StoreError> {
        loop {
            // A revision of a campaign that stays complete has no event.
            _ = timeout(POLL_INTERVAL, self.summary_due.notified()).await;
            while continues_scan
                && node.state.read(Rows::has_history_scan).await?.1
                && self
                    .propose(node, Operation::ContinueHistoryScan)
                    .await
                    .is_ok()
            {}
            loop {
                let (_, campaigns) = node.state.read(Rows::list_unsummarized_campaigns).await?;
                let claim_team =
                    |it: &Campaign| busy_teams.lock().unwrap().insert(it.overview.team.clone());
                let Some(campaign) = campaigns.into_iter().find(claim_team) else {
                    break;
                };
                let is_saved = self.save_summary(node, &campaign).await?;
                busy_teams.lock().unwrap().remove(&campaign.overview.team);
                if !is_saved {
                    break;
                }
            }
        }
    }

    /// Returns false if the campaign has changed or the proposal has failed.
    async fn save_summary(&self, node: &Node, campaign: &Campaign) -> Result<bool, StoreError> {
        let reader = CampaignReader {
            node,
            id: campaign.get_id(),
            source: campaign.compute_summary_source(),
        };
        let start = Instant::now();
        let record = match reader.create_record().await {
            Ok(record) => record,
            Err(Interruption::Changed | Interruption::Panicked) => return Ok(false),
            Err(Interruption::Store(error)) => return Err(error),
        };
        tracing::info!(
            "summarized {} failures of campaign {} in {:.1?}",
            record.summary.counts.fail_count,
            reader.id,
            start.elapsed()
        );
        let operation = Operation::SaveSummary {
            campaign: reader.id,
            record: Box::new(record),
        };
        Ok(self.propose(node, operation).await.is_ok())
    }
}
