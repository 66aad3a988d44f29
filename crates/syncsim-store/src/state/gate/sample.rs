//! Keeps the lowest `sample_count` seeds of each sample key, whatever the order in which they arrive.
//!
//! Every seed of a key is in an ordered index. A seed that enters or leaves the lowest ones changes the
//! state of exactly one other seed.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use syncsim_core::id::Seed;
use syncsim_farm::id::Digest;

use super::judgement::JudgementId;
use super::row::Judgement;
use crate::error::StoreError;
use crate::state::campaign::Campaign;
use crate::state::key::{self, CampaignData};
use crate::state::transaction::Transaction;

fn encode_sample_prefix(campaign: &Campaign, id: JudgementId, sample_key: &Digest) -> Vec<u8> {
    let mut prefix = key::encode_gate_data(campaign.get_id(), CampaignData::Samples, id.gate);
    prefix.extend(sample_key.0);
    prefix
}

impl Transaction<'_> {
    /// Returns for how many of `sample_keys` the seed is among the lowest.
    pub(super) fn add_samples(
        &mut self,
        campaign: &mut Campaign,
        id: JudgementId,
        sample_keys: &BTreeSet<Digest>,
    ) -> Result<u8, StoreError> {
        let mut sampled_key_count = 0;
        for sample_key in sample_keys {
            let prefix = encode_sample_prefix(campaign, id, sample_key);
            sampled_key_count += u8::from(self.update_last_sample(campaign, id, &prefix, -1)?);
            self.rows.put(key::append_number(prefix, id.seed.0), &());
        }
        Ok(sampled_key_count)
    }

    pub(super) fn remove_samples(
        &mut self,
        campaign: &mut Campaign,
        id: JudgementId,
        sample_keys: &BTreeSet<Digest>,
    ) -> Result<(), StoreError> {
        for sample_key in sample_keys {
            let prefix = encode_sample_prefix(campaign, id, sample_key);
            self.rows
                .remove(key::append_number(prefix.clone(), id.seed.0));
            self.update_last_sample(campaign, id, &prefix, 1)?;
        }
        Ok(())
    }

    /// Returns whether `id.seed`, which is not in the index under `prefix`, belongs among its lowest seeds.
    /// If so, it competes with the last of those, whose `sampled_key_count` gets `difference`.
    fn update_last_sample(
        &mut self,
        campaign: &mut Campaign,
        id: JudgementId,
        prefix: &[u8],
        difference: i8,
    ) -> Result<bool, StoreError> {
        let mut remaining_count = campaign.get_gate(id.gate).spec.sample_count;
        if remaining_count == 0 {
            return Ok(false);
        }
        let mut last_seed = None;
        self.rows.scan(prefix, prefix, |row| {
            remaining_count -= 1;
            if remaining_count > 0 {
                return Ok(ControlFlow::Continue(()));
            }
            last_seed = Some(Seed(key::read_last_number(row.key)));
            Ok(ControlFlow::Break(()))
        })?;
        let Some(seed) = last_seed else {
            return Ok(true);
        };
        if seed < id.seed {
            return Ok(false);
        }
        let other_id = JudgementId { seed, ..id };
        let key = other_id.encode_key(campaign.get_id(), CampaignData::Judgements);
        let before: Judgement = self.rows.get_required(&key)?;
        let mut after = before.clone();
        after.sampled_key_count = after.sampled_key_count.strict_add_signed(difference);
        self.write_judgement(campaign, other_id, Some(&before), Some(&after))?;
        Ok(true)
    }
}
