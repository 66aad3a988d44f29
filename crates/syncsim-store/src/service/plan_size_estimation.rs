//! Estimates the plan sizes of unfinished campaigns in the background, once on each node.
//!
//! Followers do so too, so a new leader has them at once. They are a function of the specification,
//! so they need neither the log nor the disk (journal/scheduler-isolation.md).

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use syncsim_farm::id::CampaignId;
use syncsim_farm::identity::TeamName;
use tokio::time::timeout;

use crate::error::StoreError;
use crate::node::Node;
use crate::scheduler::PlanSizes;
use crate::state::rows::Rows;

/// How often a node without events looks for new campaigns.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// 160 MB. Further campaigns get their sizes when others have ended.
const MAX_PLAN_COUNT: usize = 8_000_000;
/// New campaigns are looked for after this many campaigns or plans, whichever comes first.
const MAX_BATCH_CAMPAIGN_COUNT: usize = 64;
const MAX_BATCH_PLAN_COUNT: usize = 1 << 14;

#[derive(Default)]
struct Estimator {
    /// Every unfinished campaign, with its team.
    teams: BTreeMap<CampaignId, TeamName>,
    /// The campaigns without an estimate.
    pending_campaigns: BTreeSet<CampaignId>,
}

pub(crate) async fn run_plan_size_estimation(node: &Node) -> Result<(), StoreError> {
    let mut estimator = Estimator::default();
    let mut listed_log_id = None;
    loop {
        let applied_log_id = node.state.get_applied_log_id();
        if listed_log_id != applied_log_id {
            listed_log_id = applied_log_id;
            estimator.update_campaigns(node).await?;
        }
        if estimator.estimate_batch(node).await? {
            continue;
        }
        let campaign_added = node.plan_sizes.campaign_added.notified();
        if timeout(POLL_INTERVAL, campaign_added).await.is_ok() {
            // The event precedes the update of the applied log ID.
            listed_log_id = None;
        }
    }
}

impl Estimator {
    async fn update_campaigns(&mut self, node: &Node) -> Result<(), StoreError> {
        let known_ids = BTreeSet::from_iter(self.teams.keys().copied());
        let list_campaigns = move |rows: &Rows| {
            let ids = rows.list_active_campaign_ids()?;
            let mut new_teams = Vec::new();
            for &id in ids.difference(&known_ids) {
                new_teams.push((id, rows.get_campaign_team(id)?));
            }
            Ok((ids, new_teams))
        };
        let (_, (ids, new_teams)) = node.state.read(list_campaigns).await?;
        self.pending_campaigns
            .extend(new_teams.iter().map(|&(id, _)| id));
        self.teams.extend(new_teams);
        self.teams.retain(|id, _| ids.contains(id));
        self.pending_campaigns.retain(|id| ids.contains(id));
        node.plan_sizes
            .lock_sizes()
            .retain(|id, _| ids.contains(id));
        Ok(())
    }

    /// Teams take turns, so that a flood of campaigns delays only the estimates of its own team.
    fn list_next_campaigns(&self) -> Vec<CampaignId> {
        let mut team_counts = BTreeMap::<&TeamName, usize>::new();
        let mut campaigns = Vec::new();
        for &id in &self.pending_campaigns {
            let count = team_counts.entry(&self.teams[&id]).or_default();
            *count += 1;
            campaigns.push((*count, id));
        }
        campaigns.sort_unstable();
        campaigns.truncate(MAX_BATCH_CAMPAIGN_COUNT);
        campaigns.into_iter().map(|(_, id)| id).collect()
    }

    /// Returns false if nothing is left to estimate, or no memory for it.
    async fn estimate_batch(&mut self, node: &Node) -> Result<bool, StoreError> {
        let cache = &node.plan_sizes;
        let count_plans = |sizes: &Arc<PlanSizes>| sizes.count_plans();
        if self.pending_campaigns.is_empty()
            || cache.lock_sizes().values().map(count_plans).sum::<usize>() >= MAX_PLAN_COUNT
        {
            return Ok(false);
        }
        let mut plan_count = 0;
        for id in self.list_next_campaigns() {
            self.pending_campaigns.remove(&id);
            let (_, spec) = node.state.read(move |rows| rows.find_spec(id)).await?;
            // A scenario on which the generator panics must not stop all store nodes.
            let estimate = move |_: &_| {
                let estimate = AssertUnwindSafe(|| PlanSizes::estimate(&spec?));
                Ok(catch_unwind(estimate).ok().flatten())
            };
            let Some(sizes) = node.disk.run(estimate).await?.map(Arc::new) else {
                continue;
            };
            plan_count += sizes.count_plans();
            cache.lock_sizes().insert(id, sizes.clone());
            node.metrics.estimated_campaigns.inc();
            if let Some(leadership) = node.leadership.get() {
                leadership.scheduler.set_plan_sizes(id, sizes);
            }
            if plan_count >= MAX_BATCH_PLAN_COUNT {
                break;
            }
        }
        Ok(true)
    }
}
