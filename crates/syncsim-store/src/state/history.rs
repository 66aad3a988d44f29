//! The index of each team's campaigns by label, the newest first.

use std::ops::ControlFlow;

use syncsim_farm::id::{CampaignId, Digest};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{CampaignOverview, HistoryEntry, HistoryPage, HistoryQuery, Labels};

use super::campaign::Campaign;
use super::key::{self, CampaignData};
use super::rows::Rows;
use crate::error::StoreError;

/// Entries are not applied while a page is read, so its work and its size are bounded.
const MAX_PAGE_SEEK_COUNT: usize = 4096;
const MAX_PAGE_BYTES: usize = 2 << 20;
/// How many campaigns of earlier versions one command indexes.
const MAX_SCANNED_CAMPAIGN_COUNT: usize = 256;

/// Every campaign has the empty label.
fn encode_label_prefix(team: &TeamName, label: &str) -> Vec<u8> {
    let digest = Digest::from_content(label.as_bytes());
    key::encode_team_digest(key::LABELED_CAMPAIGNS, team, &digest)
}

fn list_label_prefixes(team: &TeamName, labels: &Labels) -> Vec<Vec<u8>> {
    let encode_label = |(key, value)| encode_label_prefix(team, &format!("{key}={value}"));
    labels.iter().map(encode_label).collect()
}

fn list_index_keys(overview: &CampaignOverview) -> impl Iterator<Item = Vec<u8>> {
    let mut prefixes = list_label_prefixes(&overview.team, &overview.labels);
    prefixes.push(encode_label_prefix(&overview.team, ""));
    let append_id = |prefix| key::append_number(prefix, !overview.id.0);
    prefixes.into_iter().map(append_id)
}

impl Rows {
    pub(super) fn add_history_rows(&mut self, campaign: &Campaign) {
        if self.keeps_history() {
            list_index_keys(&campaign.overview).for_each(|key| self.put(key, &()));
        }
    }

    pub(super) fn remove_history_rows(&mut self, campaign: &Campaign) {
        if self.keeps_history() {
            list_index_keys(&campaign.overview).for_each(|key| self.remove(key));
            self.remove(key::encode_pending_summary(
                &campaign.overview.team,
                campaign.get_id(),
            ));
        }
    }

    /// Follows the entry that enables version 5. The campaigns so far have no index rows and no summaries.
    pub(super) fn start_history_scan(&mut self) -> Result<(), StoreError> {
        if self.get_first::<Campaign>(key::CAMPAIGNS)?.is_some() {
            self.put(key::HISTORY_SCAN_CURSOR.to_vec(), &CampaignId(0));
        }
        Ok(())
    }

    pub fn has_history_scan(&self) -> Result<bool, StoreError> {
        self.contains(key::HISTORY_SCAN_CURSOR)
    }

    pub(super) fn continue_history_scan(&mut self) -> Result<(), StoreError> {
        let Some(first) = self.get(key::HISTORY_SCAN_CURSOR)? else {
            return Ok(());
        };
        let mut campaigns = Vec::<Campaign>::new();
        let mut next = None;
        self.scan(key::CAMPAIGNS, &key::encode_campaign(first), |row| {
            if campaigns.len() == MAX_SCANNED_CAMPAIGN_COUNT {
                next = Some(CampaignId(key::read_last_number(row.key)));
                return Ok(ControlFlow::Break(()));
            }
            campaigns.push(row.decode()?);
            Ok(ControlFlow::Continue(()))
        })?;
        for campaign in campaigns {
            self.add_history_rows(&campaign);
            self.update_pending_summary(&campaign)?;
        }
        match next {
            Some(next) => self.put(key::HISTORY_SCAN_CURSOR.to_vec(), &next),
            None => self.remove(key::HISTORY_SCAN_CURSOR.to_vec()),
        }
        Ok(())
    }

    /// Returns the highest ID up to `last` in the index with `prefix`.
    fn seek_campaign(
        &self,
        prefix: &[u8],
        last: CampaignId,
    ) -> Result<Option<CampaignId>, StoreError> {
        let mut id = None;
        self.scan(
            prefix,
            &key::append_number(prefix.to_vec(), !last.0),
            |row| {
                id = Some(CampaignId(!key::read_last_number(row.key)));
                Ok(ControlFlow::Break(()))
            },
        )?;
        Ok(id)
    }

    /// The labels' indexes skip ahead in turn, so the work depends on the rarest label.
    pub fn list_history(
        &self,
        team: &TeamName,
        query: &HistoryQuery,
    ) -> Result<HistoryPage, StoreError> {
        let mut prefixes = list_label_prefixes(team, &query.labels);
        if prefixes.is_empty() {
            prefixes.push(encode_label_prefix(team, ""));
        }
        let mut page = HistoryPage {
            entries: Vec::new(),
            next: Some(query.last),
        };
        let mut total_bytes = 0;
        // The number of consecutive indexes that have the ID `page.next`.
        let mut match_count = 0;
        for prefix in prefixes.iter().cycle().take(MAX_PAGE_SEEK_COUNT) {
            let is_full =
                page.entries.len() >= query.max_count as usize || total_bytes > MAX_PAGE_BYTES;
            let Some(last) = page.next.filter(|_| !is_full) else {
                break;
            };
            page.next = self.seek_campaign(prefix, last)?;
            match_count = if page.next == Some(last) {
                match_count + 1
            } else {
                1
            };
            if let Some(id) = page.next.filter(|_| match_count == prefixes.len()) {
                total_bytes += self.add_history_entry(&mut page, id, query.includes_summaries)?;
                page.next = id.0.checked_sub(1).map(CampaignId);
                match_count = 0;
            }
        }
        Ok(page)
    }

    /// Returns the size of the entry's rows.
    fn add_history_entry(
        &self,
        page: &mut HistoryPage,
        id: CampaignId,
        includes_summary: bool,
    ) -> Result<usize, StoreError> {
        let campaign_key = key::encode_campaign(id);
        let campaign: Campaign = self.get_required(&campaign_key)?;
        let mut size_bytes = self.count_row_bytes(&campaign_key)?;
        page.entries.push(if includes_summary {
            size_bytes += self.count_row_bytes(&key::encode_data(id, CampaignData::Summary))?;
            self.get_history_entry(campaign)?
        } else {
            HistoryEntry {
                overview: campaign.overview,
                summary: None,
                is_current: false,
                is_pending: false,
                has_client_gate: campaign.has_client_gate,
            }
        });
        Ok(size_bytes)
    }
}
