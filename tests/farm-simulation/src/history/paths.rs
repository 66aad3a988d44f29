//! Which results from shared code the store may have refuted. All others are held to the rules of any result.

use syncsim_core::id::Seed;
use syncsim_farm::id::CampaignId;

use super::{Record, SentResult};

impl Record {
    /// Lists the campaigns whose results the store may compare with those of `id`, which is one of them.
    pub(super) fn list_comparable_campaigns(
        &self,
        id: CampaignId,
    ) -> impl Iterator<Item = CampaignId> {
        let input_digest = self.campaigns[&id].input_digest;
        // A campaign may have results before its submission is confirmed.
        self.results.keys().copied().filter(move |other_id| {
            let other = self.campaigns.get(other_id);
            other.is_none_or(|other| other.input_digest == input_digest)
        })
    }

    /// Returns true if a result from shared code in campaign `id` differs from one of separate contexts.
    pub(super) fn has_path_mismatch(&self, id: CampaignId, seed: Seed) -> bool {
        let is_contradicted = |shared: &SentResult| {
            self.list_comparable_campaigns(id)
                .flat_map(|other_id| self.list_results(other_id, seed))
                .any(|other| !other.has_shared_code && other.fingerprint != shared.fingerprint)
        };
        self.list_results(id, seed)
            .any(|result| result.has_shared_code && is_contradicted(result))
    }

    /// Returns true if the store has a reason to distrust the passes from shared code in campaign `id`.
    pub(super) fn may_have_failed_audit(&self, id: CampaignId) -> bool {
        let mut seeds = self.results.get(&id).into_iter().flat_map(|it| it.keys());
        seeds.any(|&seed| self.has_path_mismatch(id, seed))
    }
}
