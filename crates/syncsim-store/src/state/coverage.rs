//! A campaign's coverage counters. Engines choose their names, so their number is bounded here.

use std::collections::BTreeMap;

use syncsim_core::result::Coverage;
use syncsim_farm::encoding::core_value::Embedded;
use syncsim_farm::id::{CampaignId, MachineId};

use super::key::{self, CampaignData};
use super::rows::Rows;
use super::slot::UNKNOWN_MACHINE;
use crate::error::StoreError;

/// The most bytes of names of one kind of counter.
const MAX_NAME_BYTES: usize = 64 << 10;
/// Counters with further names are added up under this one.
const OVERFLOW_NAME: &str = "(other)";

fn bound_new_names(totals: &BTreeMap<String, u64>, counts: &mut BTreeMap<String, u64>) {
    let mut name_bytes: usize = totals.keys().map(String::len).sum();
    let is_excess = |name: &String, _: &mut u64| {
        if totals.contains_key(name) {
            return false;
        }
        name_bytes += name.len();
        name_bytes > MAX_NAME_BYTES
    };
    let excess = counts.extract_if(.., is_excess).map(|(_, count)| count);
    if let Some(count) = excess.reduce(u64::saturating_add) {
        let total = counts.entry(OVERFLOW_NAME.to_owned()).or_default();
        *total = total.saturating_add(count);
    }
}

fn merge_coverage(mut totals: Coverage, mut coverage: Coverage) -> Coverage {
    for (totals, counts) in totals.list_maps_mut().zip(coverage.list_maps_mut()) {
        bound_new_names(totals, counts);
    }
    totals.merge(&coverage);
    totals
}

impl Rows {
    pub(super) fn get_coverage(&self, campaign: CampaignId) -> Result<Coverage, StoreError> {
        let key = key::encode_data(campaign, CampaignData::Coverage);
        self.get_required(&key).map(|Embedded(coverage)| coverage)
    }

    pub(super) fn put_coverage(&mut self, campaign: CampaignId, coverage: Coverage) {
        let key = key::encode_data(campaign, CampaignData::Coverage);
        self.put(key, &Embedded(coverage));
    }

    pub(super) fn add_coverage(
        &mut self,
        campaign: CampaignId,
        machine: MachineId,
        coverage: Coverage,
    ) -> Result<(), StoreError> {
        if coverage == Coverage::default() {
            return Ok(());
        }
        let totals = self.get_coverage(campaign)?;
        if self.has_version_4() {
            let prefix = key::encode_data(campaign, CampaignData::MachineCoverage);
            let key = key::encode_machine(&prefix, machine);
            if !self.contains(&key)? && self.get_first::<Embedded<Coverage>>(&prefix)?.is_none() {
                // The totals so far are from before version 4.
                let key = key::encode_machine(&prefix, UNKNOWN_MACHINE);
                self.put(key, &Embedded(totals.clone()));
            }
            let part = (self.get(&key)?).map_or_else(Coverage::default, |Embedded(part)| part);
            self.put(key, &Embedded(merge_coverage(part, coverage.clone())));
        }
        self.put_coverage(campaign, merge_coverage(totals, coverage));
        Ok(())
    }

    /// Removes the coverage from before version 4, which names no machine. Returns whether the
    /// campaign has ever had any.
    pub(super) fn remove_unattributed_coverage(
        &mut self,
        campaign: CampaignId,
    ) -> Result<bool, StoreError> {
        let marker_key = key::encode_data(campaign, CampaignData::RemovedCoverageMarker);
        if self.contains(&marker_key)? {
            return Ok(true);
        }
        let prefix = key::encode_data(campaign, CampaignData::MachineCoverage);
        let key = key::encode_machine(&prefix, UNKNOWN_MACHINE);
        let coverage = match self.get(&key)? {
            Some(Embedded(part)) => part,
            None => self.get_coverage(campaign)?,
        };
        if coverage == Coverage::default() {
            return Ok(false);
        }
        self.put(marker_key, &());
        self.put(key, &Embedded(Coverage::default()));
        self.sum_coverage_parts(campaign)?;
        Ok(true)
    }

    /// Makes the campaign's coverage the sum of what machines other than `machine` have reported.
    pub(super) fn remove_coverage(
        &mut self,
        campaign: CampaignId,
        machine: MachineId,
    ) -> Result<(), StoreError> {
        let prefix = key::encode_data(campaign, CampaignData::MachineCoverage);
        let key = key::encode_machine(&prefix, machine);
        if self.contains(&key)? {
            self.remove(key);
            self.sum_coverage_parts(campaign)?;
        }
        Ok(())
    }

    fn sum_coverage_parts(&mut self, campaign: CampaignId) -> Result<(), StoreError> {
        let prefix = key::encode_data(campaign, CampaignData::MachineCoverage);
        let parts = self.list(&prefix)?.into_iter().map(|Embedded(part)| part);
        self.put_coverage(campaign, parts.fold(Coverage::default(), merge_coverage));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn known_names_keep_counting_after_the_limit() {
        let long_name = "x".repeat(MAX_NAME_BYTES);
        let totals = BTreeMap::from([(long_name.clone(), 1)]);
        let mut counts = BTreeMap::from([("a".into(), 2), ("b".into(), 3), (long_name.clone(), 4)]);
        bound_new_names(&totals, &mut counts);
        assert_eq!(counts, [(OVERFLOW_NAME.into(), 5), (long_name, 4)].into());
    }
}
