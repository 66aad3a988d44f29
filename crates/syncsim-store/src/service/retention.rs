//! The leader's background task that applies the retention policy, one campaign at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use syncsim_farm::config::RetentionPolicy;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{CampaignId, StoreId};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{CampaignOverview, HistoryQuery};
use tokio::time::{Instant, sleep};

use super::leadership::Leadership;
use super::night_counter::{NightCounter, Retention};
use crate::error::StoreError;
use crate::node::Node;
use crate::peer::PeerChannel;
use crate::peer::message::{PeerRequest, PeerResponse};
use crate::state::campaign::Campaign;
use crate::state::command::Operation;
use crate::state::expiry::Expiry;
use crate::state::key::BLOCK_SEED_COUNT;
use crate::state::rows::Rows;

/// How often the nodes' policies are compared, and a pass begins. A short `min_idle_time` replaces it.
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(60);
/// Entries are not applied while a page is read.
const PAGE_CAMPAIGN_COUNT: u32 = 256;
/// The pause after each page is this multiple of the time that it took.
const PAGE_PAUSE_FACTOR: u32 = 4;
/// The pause for each removed row. Applying a removal costs almost nothing, but the next checkpoint reads and
/// writes its page on every node, and entries wait for a checkpoint that is too far behind.
const ROW_PAUSE: Duration = Duration::from_micros(100);

/// Why a pass has ended early.
enum Interruption {
    /// The next pass tries again.
    Postponed,
    Store(StoreError),
}

impl From<StoreError> for Interruption {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

impl Leadership {
    pub(super) async fn run_retention(&self, node: &Node) -> Result<(), StoreError> {
        let Some(policy) = &node.config.retention else {
            // A return would end the leadership.
            return std::future::pending().await;
        };
        let interval = policy.min_idle_time.min(MAX_PASS_INTERVAL);
        loop {
            sleep(interval).await;
            self.retention.remove_old_uses();
            if self.confirm_policy(node).await.is_ok()
                && let Err(Interruption::Store(error)) = self.run_pass(node, policy).await
            {
                return Err(error);
            }
        }
    }

    /// Keeps the campaign for `min_idle_time`. Returns it if that is too late, because it has just expired.
    pub(super) async fn postpone_expiry(
        &self,
        node: &Node,
        id: CampaignId,
    ) -> Result<Option<Campaign>, StoreError> {
        if node.config.retention.is_none() {
            return Ok(None);
        }
        self.retention.record_use(id);
        // A removal that has checked the uses before this one holds the lock until it is applied.
        drop(self.build_retention.removal_lock.read().await);
        let find_campaign = move |rows: &Rows| rows.find_expired_campaign(id);
        Ok(node.state.read(find_campaign).await?.1)
    }

    /// Fails unless every node answers with the leader's policy. An unreachable one may be restarting with a
    /// policy that keeps more.
    async fn confirm_policy(&self, node: &Node) -> Result<(), Interruption> {
        let error = if node.state.get_enabled_version() < ProtocolVersion(5) {
            Some("a store node has an earlier version".to_owned())
        } else {
            let peer_ids = node.peers.get_peer_ids().iter();
            let errors = join_all(peer_ids.map(|&id| compare_policy(node, id))).await;
            errors.into_iter().flatten().next()
        };
        self.retention.set_error(error.clone());
        error.map_or(Ok(()), |_| Err(Interruption::Postponed))
    }

    async fn run_pass(&self, node: &Node, policy: &RetentionPolicy) -> Result<(), Interruption> {
        // The index of labels still lacks campaigns.
        if node.state.read(Rows::has_history_scan).await?.1 {
            return Err(Interruption::Postponed);
        }
        let mut previous_team = None;
        loop {
            let find_team = move |rows: &Rows| rows.find_next_team(previous_team.as_ref());
            let Some(team) = node.state.read(find_team).await?.1 else {
                return Ok(());
            };
            self.apply_policy(node, policy, &team).await?;
            previous_team = Some(team);
        }
    }

    async fn apply_policy(
        &self,
        node: &Node,
        policy: &RetentionPolicy,
        team: &TeamName,
    ) -> Result<(), Interruption> {
        let mut counter = NightCounter::new(policy);
        let mut next = Some(CampaignId(u64::MAX));
        while let Some(last) = next {
            let start = Instant::now();
            let query = HistoryQuery {
                labels: Default::default(),
                last,
                max_count: PAGE_CAMPAIGN_COUNT,
                includes_summaries: false,
            };
            let team = team.clone();
            let list_page = move |rows: &Rows| rows.list_history(&team, &query);
            let (_, page) = node.state.read(list_page).await?;
            sleep(start.elapsed() * PAGE_PAUSE_FACTOR).await;
            next = page.next;
            for campaign in page.entries.into_iter().map(|entry| entry.overview) {
                let retention = counter.add_campaign(&campaign);
                if retention != Retention::Full && !campaign.is_expired() {
                    self.expire_campaign(node, &campaign).await?;
                }
                if retention == Retention::Nothing {
                    self.remove_expired_campaign(node, campaign.id).await?;
                }
            }
        }
        Ok(())
    }

    /// Has no effect on a campaign that is in use or must stay in full.
    async fn expire_campaign(
        &self,
        node: &Node,
        overview: &CampaignOverview,
    ) -> Result<(), Interruption> {
        let id = overview.id;
        if !overview.state.has_ended() || !self.retention.is_idle(id) {
            return Ok(());
        }
        let Some((campaign, expiry)) = read_expiry(node, id).await? else {
            return Ok(());
        };
        let operation = Operation::ExpireCampaign(expiry);
        self.propose_removal(node, &campaign, operation).await?;
        let find_campaign = move |rows: &Rows| rows.find_expired_campaign(id);
        if node.state.read(find_campaign).await?.1.is_some() {
            node.metrics.expired_campaigns.inc();
            tracing::info!(campaign = %id, team = %overview.team, "campaign expired");
            let counts = overview.counts;
            let block_count = (counts.seed_count - counts.pending_count) / BLOCK_SEED_COUNT;
            // A failure also has rows of its group and its judgements.
            let row_count = block_count + 4 * (counts.fail_count + counts.harness_error_count);
            sleep(ROW_PAUSE.mul_f64(row_count as f64)).await;
        }
        Ok(())
    }

    async fn remove_expired_campaign(
        &self,
        node: &Node,
        id: CampaignId,
    ) -> Result<(), Interruption> {
        let find_campaign = move |rows: &Rows| rows.find_expired_campaign(id);
        let Some(campaign) = node.state.read(find_campaign).await?.1 else {
            return Ok(());
        };
        self.propose_removal(node, &campaign, Operation::RemoveExpiredCampaign(id))
            .await
    }

    /// Proposes `operation`, which releases builds of `campaign`, unless that has come into use.
    async fn propose_removal(
        &self,
        node: &Node,
        campaign: &Campaign,
        operation: Operation,
    ) -> Result<(), Interruption> {
        // A pass may last long enough for a node to restart with another policy.
        self.confirm_policy(node).await?;
        let _guard = self.build_retention.removal_lock.write().await;
        let retention = self.retain_used_builds(node, campaign).await;
        retention.map_err(|_| Interruption::Postponed)?;
        if self.retention.is_idle(campaign.get_id()) {
            let result = self.propose(node, operation).await;
            result.map(drop).map_err(|_| Interruption::Postponed)?;
        }
        Ok(())
    }
}

/// Returns how the policy of the node `id` differs from that of `node`.
async fn compare_policy(node: &Node, id: StoreId) -> Option<String> {
    let own_digest = node.config.retention.as_ref().map(|it| it.compute_digest());
    let own_id = node.config.identity.node_id;
    let request = PeerRequest::GetRetentionPolicy;
    match node.peers.call(id, PeerChannel::Bulk, request).await {
        Ok(PeerResponse::RetentionPolicy(digest)) => (digest != own_digest)
            .then(|| format!("store nodes {own_id} and {id} have different [retention] tables")),
        _ => Some(format!("store node {id} does not answer")),
    }
}

/// Returns `None` if the campaign must stay in full, or changes while it is read.
async fn read_expiry(
    node: &Node,
    id: CampaignId,
) -> Result<Option<(Campaign, Expiry)>, StoreError> {
    let mut machines = BTreeSet::new();
    let mut first_source = None;
    let mut page_index = 0;
    loop {
        let read_page = move |rows: &Rows| {
            let Some(campaign) = rows.find_expirable_campaign(id)? else {
                return Ok(None);
            };
            let page = rows.list_participating_machines(&campaign, page_index)?;
            Ok(Some((campaign, page)))
        };
        let Some((campaign, (page, has_next_page))) = node.state.read(read_page).await?.1 else {
            return Ok(None);
        };
        // The command compares the source of the first page, so it notices a change during any page.
        let source = *first_source.get_or_insert_with(|| campaign.compute_summary_source());
        machines.extend(page);
        if !has_next_page {
            let expiry = Expiry {
                campaign: id,
                source,
                machines,
            };
            return Ok(Some((campaign, expiry)));
        }
        page_index += 1;
    }
}
