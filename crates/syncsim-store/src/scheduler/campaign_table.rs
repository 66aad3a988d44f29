//! The campaigns, with a [`Backlog`] that follows each change without the help of its caller.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;

use syncsim_farm::id::CampaignId;
use syncsim_farm::message::BuildKey;
use tokio::time::Instant;

use super::backlog::{Backlog, Summary};
use super::campaign::Campaign;

struct Entry {
    campaign: Box<Campaign>,
    /// What `backlog` has of the campaign.
    summary: Summary,
}

#[derive(Default)]
pub(super) struct CampaignTable {
    entries: BTreeMap<CampaignId, Entry>,
    /// The campaigns whose summaries may be outdated.
    changed_campaigns: BTreeSet<CampaignId>,
    backlog: Backlog,
    /// The builds that have gained unleased tasks since their waiting workers were served.
    pub builds_with_new_tasks: BTreeSet<BuildKey>,
    #[cfg(test)]
    pub lookup_count: std::cell::Cell<u64>,
}

impl CampaignTable {
    pub fn get(&self, id: &CampaignId) -> Option<&Campaign> {
        #[cfg(test)]
        self.lookup_count.update(|count| count + 1);
        self.entries.get(id).map(|entry| &*entry.campaign)
    }

    pub fn get_mut(&mut self, id: &CampaignId) -> Option<&mut Campaign> {
        let entry = self.entries.get_mut(id)?;
        self.changed_campaigns.insert(*id);
        Some(&mut entry.campaign)
    }

    pub fn list_campaigns(&self) -> impl Iterator<Item = (CampaignId, &Campaign)> {
        self.entries.keys().map(|id| (*id, &self[id]))
    }

    /// It is as of the latest [`Self::update_backlog`].
    pub fn get_backlog(&self) -> &Backlog {
        &self.backlog
    }

    pub fn insert(&mut self, id: CampaignId, campaign: Campaign) {
        let summary = Summary::default();
        self.backlog
            .replace_summary(id, campaign.get_group(), None, Some(summary));
        let campaign = Box::new(campaign);
        let previous = self.entries.insert(id, Entry { campaign, summary });
        debug_assert!(previous.is_none());
        self.changed_campaigns.insert(id);
    }

    pub fn remove(&mut self, id: CampaignId) -> Option<Box<Campaign>> {
        let Entry { campaign, summary } = self.entries.remove(&id)?;
        self.changed_campaigns.remove(&id);
        self.backlog
            .replace_summary(id, campaign.get_group(), Some(summary), None);
        Some(campaign)
    }

    pub fn update_backlog(&mut self, now: Instant) {
        while let Some(id) = self.changed_campaigns.pop_first() {
            let entry = self.entries.get_mut(&id).expect("`remove` unmarks it");
            let new = entry.campaign.create_summary(now);
            let old = std::mem::replace(&mut entry.summary, new);
            if old == new {
                continue;
            }
            if old.count_unleased_tasks() == 0 {
                entry.campaign.waiting_since = now;
            }
            self.backlog
                .replace_summary(id, entry.campaign.get_group(), Some(old), Some(new));
            // A worker that takes nothing also marks the campaign, and must not wake the others.
            let build = &entry.campaign.build_key;
            if new.count_unleased_tasks() > old.count_unleased_tasks()
                && !self.builds_with_new_tasks.contains(build)
            {
                self.builds_with_new_tasks.insert(build.clone());
            }
        }
    }

    /// Returns the backlog that the current summaries give without any history.
    #[cfg(test)]
    pub fn rebuild_backlog(&self) -> Backlog {
        let mut backlog = Backlog::default();
        for (&id, entry) in &self.entries {
            backlog.replace_summary(id, entry.campaign.get_group(), None, Some(entry.summary));
        }
        backlog
    }
}

impl Index<&CampaignId> for CampaignTable {
    type Output = Campaign;

    fn index(&self, id: &CampaignId) -> &Campaign {
        self.get(id).expect("the campaign has not been removed")
    }
}
