//! Keeps the gate's conclusions on a shared farm, for a command that has another output directory.

use std::collections::BTreeMap;

use syncsim_core::id::Seed;
use syncsim_farm::client::FarmClient;
use syncsim_farm::document::Document;
use syncsim_farm::id::{CampaignId, Digest};
use syncsim_farm::limits::MAX_CONCLUSION_BYTES;
use syncsim_farm::message::ConclusionEntry;
use syncsim_gate::Conclusion;
use tokio::sync::mpsc;

const MAX_REQUEST_ENTRY_COUNT: usize = 1_000;

/// Errors are ignored, because a conclusion that is not saved or read is only computed again.
pub struct FarmConclusions {
    pub(super) saved_conclusions: BTreeMap<Digest, Conclusion>,
    /// Whether the campaign has a revision. A restored farm uses their numbers again.
    pub(super) is_revised: bool,
    sender: mpsc::UnboundedSender<ConclusionEntry>,
}

impl FarmConclusions {
    pub async fn load(client: &FarmClient, campaign: CampaignId) -> Self {
        let entries = client.list_conclusions(campaign).await.unwrap_or_default();
        let status = client.get_campaign(campaign).await;
        let parse_entry =
            |entry: ConclusionEntry| Some((entry.key, entry.conclusion.parse().ok()?));
        let (sender, receiver) = mpsc::unbounded_channel();
        tokio::spawn(send_entries(client.clone(), campaign, receiver));
        Self {
            saved_conclusions: entries.into_iter().filter_map(parse_entry).collect(),
            is_revised: status.is_ok_and(|status| status.overview.revision > 0),
            sender,
        }
    }

    pub(super) fn save_conclusion(&self, seed: Seed, key: Digest, conclusion: &Conclusion) {
        let conclusion = Document::from_value(conclusion);
        if conclusion.as_str().len() <= MAX_CONCLUSION_BYTES {
            _ = self.sender.send(ConclusionEntry {
                seed,
                key,
                conclusion,
            });
        }
    }
}

async fn send_entries(
    client: FarmClient,
    campaign: CampaignId,
    mut receiver: mpsc::UnboundedReceiver<ConclusionEntry>,
) {
    while let Some(entry) = receiver.recv().await {
        let mut request_bytes = entry.conclusion.as_str().len();
        let mut entries = vec![entry];
        while request_bytes < MAX_CONCLUSION_BYTES
            && entries.len() < MAX_REQUEST_ENTRY_COUNT
            && let Ok(entry) = receiver.try_recv()
        {
            request_bytes += entry.conclusion.as_str().len();
            entries.push(entry);
        }
        _ = client.save_conclusions(campaign, entries).await;
    }
}
