//! Results from shared code count only until one differs from a result in separate contexts.
//!
//! The command that saves the second of these two keeps the one from separate contexts, and ends the
//! campaign's sharing. A cursor then takes the verdict of each pass that has only shared results.

use syncsim_core::id::Seed;
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::CampaignState;
use syncsim_farm::record::ResultRecord;
use syncsim_farm::verdict::Verdict;

use super::block::get_block_seeds;
use super::campaign::Campaign;
use super::key::{self, get_block_index};
use super::record::Contribution;
use super::seed::SeedState;
use super::slot::{ExecutionPath, ResultCoverage, Slot};
use super::transaction::Transaction;
use crate::error::StoreError;
use crate::scheduler::SchedulerEvent;

/// One command moves the cursor over at most this many blocks, so that it does not delay other entries.
const MAX_BLOCK_COUNT: usize = if cfg!(test) { 1 } else { 16 };

impl Slot {
    /// Returns whether `result` from `path` differs from this seed's results, which are all equal, and
    /// only one side has shared code.
    pub(super) fn has_path_mismatch(&self, result: &ResultRecord, path: ExecutionPath) -> bool {
        let first = self.first_result.as_ref();
        self.verdict != Some(Verdict::NONDETERMINISM)
            && first.is_some_and(|first| first.fingerprint != result.into())
            && self.has_only_shared_results() != (path == ExecutionPath::Shared)
    }
}

impl SeedState {
    /// Removes all results, and keeps the failed attempts.
    fn remove_shared_results(&mut self) {
        debug_assert!(self.slot.has_only_shared_results());
        self.slot = Slot {
            verdict: self.slot.verdict,
            has_detail: self.slot.has_detail,
            ..Slot::default()
        };
        self.detail.results.clear();
        self.detail.origins.clear();
    }
}

impl Transaction<'_> {
    /// Settles a difference between `result` and the results from the other path, in `state` or in the
    /// `other_slot` of another campaign. Returns false if `result` is not to be saved.
    pub(super) fn resolve_path_mismatch(
        &mut self,
        campaign: &mut Campaign,
        state: &mut SeedState,
        (result, path): (&ResultRecord, ExecutionPath),
        coverage: &mut ResultCoverage,
        other_slot: &mut Option<&(CampaignId, Slot)>,
    ) -> Result<bool, StoreError> {
        let has_own_mismatch = state.slot.has_path_mismatch(result, path);
        let has_other_mismatch =
            other_slot.is_some_and(|(_, slot)| slot.has_path_mismatch(result, path));
        if path == ExecutionPath::Shared {
            // Two shared results that differ are a mismatch of the engine, whatever others have.
            let is_first = state.slot.first_result.is_none();
            let is_refuted = has_own_mismatch || (has_other_mismatch && is_first);
            if is_refuted {
                self.end_code_sharing(campaign, state.seed)?;
            }
            return Ok(!is_refuted);
        }
        if has_own_mismatch {
            // The campaign's coverage must count the seed once.
            if state.slot.has_coverage() {
                *coverage = ResultCoverage::Attributed;
            }
            campaign.overview.counts.result_count -= state.slot.execution_ids.len() as u64;
            state.remove_shared_results();
            self.end_code_sharing(campaign, state.seed)?;
        }
        if has_other_mismatch {
            *other_slot = None;
            self.end_other_code_sharing(campaign, result)?;
        }
        Ok(true)
    }

    /// Ends the sharing of each other campaign whose shared results differ from `result`.
    fn end_other_code_sharing(
        &mut self,
        campaign: &Campaign,
        result: &ResultRecord,
    ) -> Result<(), StoreError> {
        let mut ids = Vec::new();
        self.scan_other_blocks(campaign, get_block_index(result.seed), |id, block| {
            let slot = block.get_slot(result.seed);
            ids.extend(
                slot.has_path_mismatch(result, ExecutionPath::Separate)
                    .then_some(id),
            );
            std::ops::ControlFlow::Continue(())
        })?;
        for id in ids {
            let mut other: Campaign = self.rows.get_required(&key::encode_campaign(id))?;
            self.end_code_sharing(&mut other, result.seed)?;
            self.save_campaign(other)?;
        }
        Ok(())
    }

    /// The caller saves the campaign's row.
    fn end_code_sharing(&mut self, campaign: &mut Campaign, seed: Seed) -> Result<(), StoreError> {
        if campaign.has_ended_code_sharing() {
            return Ok(());
        }
        campaign.sharing.status.mismatch_seed = Some(seed);
        campaign.overview.revision += 1;
        if campaign.overview.state != CampaignState::Canceled {
            campaign.sharing.cursor = Some(get_block_index(campaign.seeds.first));
            self.reopen_campaign(campaign)?;
            self.events.push(SchedulerEvent::CodeSharingEnded {
                campaign: campaign.get_id(),
            });
        }
        Ok(())
    }

    /// Makes the next passes from shared code alone pending. Every block must be saved.
    pub(super) fn advance_sharing_cursor(
        &mut self,
        campaign: &mut Campaign,
    ) -> Result<(), StoreError> {
        for _ in 0..MAX_BLOCK_COUNT {
            let Some(block_index) = campaign.sharing.cursor else {
                return Ok(());
            };
            if block_index >= campaign.block_end {
                campaign.sharing.cursor = None;
                return Ok(());
            }
            self.distrust_shared_results(campaign, block_index)?;
            campaign.sharing.cursor = Some(block_index + 1);
        }
        self.rows.add_lagging_cursor(campaign.get_id());
        Ok(())
    }

    fn distrust_shared_results(
        &mut self,
        campaign: &mut Campaign,
        block_index: u64,
    ) -> Result<(), StoreError> {
        let mut block = self.rows.get_block(campaign, block_index)?;
        let mut has_changed = false;
        for seed in get_block_seeds(campaign, block_index).iter() {
            let slot = block.get_slot(seed);
            // An audited seed is marked too, because a discard may remove its other result.
            if slot.shared_bits == 0 || slot.distrusts_shared_results {
                continue;
            }
            let mut state = self.rows.load_seed(campaign.get_id(), seed, slot.clone())?;
            let before = Contribution::new(&state, campaign.execution_count);
            let had_detail = state.slot.has_detail;
            state.slot.distrusts_shared_results = true;
            state.update_verdict(campaign.execution_count);
            if state.slot.verdict.is_none() {
                campaign.decided_at_unix_millis = None;
            }
            self.store_seed(campaign, &state, had_detail, before)?;
            *block.get_slot_mut(seed) = state.slot;
            has_changed = true;
        }
        if has_changed {
            // An export that has read this block starts again.
            campaign.overview.revision += 1;
            self.rows.put_block(campaign, block_index, &block)?;
        }
        Ok(())
    }
}
