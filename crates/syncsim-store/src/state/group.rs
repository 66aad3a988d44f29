//! Groups of failures and harness errors. Members are indexed by step count and seed, so the best
//! example is the first one, also after a member has left its group.

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_core::result::HarnessErrorReason;
use syncsim_farm::encoding::{core_value, encode_canonically};
use syncsim_farm::id::{CampaignId, Digest};
use syncsim_farm::message::{FailureGroup, HarnessErrorGroup, ShrinkState};
use syncsim_farm::record::ShrinkResult;
use syncsim_farm::verdict::Verdict;
use syncsim_runner::failure::{FailureGroupKey, compute_example_rank};

use super::key::{self, CampaignData};
use super::rows::Rows;
use super::seed::SeedDetail;
use crate::error::StoreError;

/// A status lists the largest groups up to this count, so that its size is bounded.
const MAX_LISTED_GROUP_COUNT: usize = 1000;
/// How many hangs of each location are shrunk. Each takes at least one whole handler timeout.
const SHRUNK_HANG_COUNT: u64 = 2;
const MAX_EXAMPLE_MESSAGE_BYTES: usize = 4096;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum GroupKey {
    Failure(#[serde(with = "core_value")] FailureGroupKey),
    HarnessError(#[serde(with = "core_value")] HarnessErrorReason),
}

impl GroupKey {
    fn compute_digest(&self) -> Digest {
        Digest::from_content(&encode_canonically(self))
    }
}

#[derive(Serialize, Deserialize)]
struct Group {
    key: GroupKey,
    member_count: u64,
}

#[derive(PartialEq)]
pub(super) struct Membership {
    group: GroupKey,
    pub step_count: Option<u32>,
}

impl Membership {
    pub fn from_detail(detail: &SeedDetail) -> Option<Self> {
        let (group, step_count) = match (detail.verdict?, &detail.shrink) {
            (Verdict::Pass, _) => return None,
            (Verdict::HarnessError(reason), _) => (GroupKey::HarnessError(reason), None),
            (
                _,
                ShrinkState::Ended(ShrinkResult::Shrunk {
                    group, step_count, ..
                }),
            ) => (GroupKey::Failure(group.clone()), Some(*step_count)),
            (Verdict::Fail(_), _) => {
                let key = FailureGroupKey::new(detail.get_violation()?, &[]);
                (GroupKey::Failure(key), None)
            }
        };
        Some(Self { group, step_count })
    }
}

fn encode_hang_count_key(campaign: CampaignId, location: &str) -> Vec<u8> {
    let digest = Digest::from_content(location.as_bytes());
    key::encode_group_data(campaign, CampaignData::HangCounts, &digest)
}

impl Rows {
    /// Adds the seed to its group if `difference` is 1, and removes it if it is -1.
    pub(super) fn change_membership(
        &mut self,
        campaign: CampaignId,
        seed: Seed,
        membership: &Membership,
        difference: i64,
    ) -> Result<(), StoreError> {
        let digest = membership.group.compute_digest();
        let group_key = key::encode_group_data(campaign, CampaignData::Groups, &digest);
        let previous_count = (self.get::<Group>(&group_key)?).map_or(0, |group| group.member_count);
        let group = Group {
            key: membership.group.clone(),
            member_count: previous_count.strict_add_signed(difference),
        };
        match group.member_count {
            0 => self.remove(group_key),
            _ => self.put(group_key, &group),
        }
        let prefix = key::encode_group_data(campaign, CampaignData::GroupMembers, &digest);
        let rank = compute_example_rank(membership.step_count);
        let member_key = key::append_number(key::append_number(prefix, rank), seed.0);
        match difference {
            1 => self.put(member_key, &membership.step_count),
            _ => self.remove(member_key),
        }
        Ok(())
    }

    /// Counts a new hang, and returns whether it is one of the first at `location`.
    pub(super) fn count_hang(
        &mut self,
        campaign: CampaignId,
        location: &str,
    ) -> Result<bool, StoreError> {
        let key = encode_hang_count_key(campaign, location);
        let hang_count = self.get::<u64>(&key)?.unwrap_or(0) + 1;
        self.put(key, &hang_count);
        Ok(hang_count <= SHRUNK_HANG_COUNT)
    }

    /// Lets one more hang at `location` be shrunk, because a seed that had a task no longer hangs.
    pub(super) fn return_hang_shrink(
        &mut self,
        campaign: CampaignId,
        location: &str,
    ) -> Result<(), StoreError> {
        let key = encode_hang_count_key(campaign, location);
        let task_count = self.get::<u64>(&key)?.unwrap_or(0).min(SHRUNK_HANG_COUNT);
        self.put(key, &task_count.saturating_sub(1));
        self.put(
            key::encode_data(campaign, CampaignData::ReturnedHangShrinks),
            &(),
        );
        Ok(())
    }

    /// Returns the groups, largest first.
    pub(super) fn list_groups(
        &self,
        campaign: CampaignId,
    ) -> Result<(Vec<FailureGroup>, Vec<HarnessErrorGroup>), StoreError> {
        let mut groups: Vec<Group> =
            self.list(&key::encode_data(campaign, CampaignData::Groups))?;
        groups.sort_by_key(|group| std::cmp::Reverse(group.member_count));
        let mut failure_groups = Vec::new();
        let mut harness_error_groups = Vec::new();
        for Group { key, member_count } in groups {
            if matches!(key, GroupKey::Failure(_)) && failure_groups.len() == MAX_LISTED_GROUP_COUNT
            {
                continue;
            }
            let (example_seed, example_step_count) = self.get_example(campaign, &key)?;
            match key {
                GroupKey::Failure(key) => failure_groups.push(FailureGroup {
                    key,
                    failure_count: member_count,
                    example_seed,
                    example_message: self.get_failure_message(campaign, example_seed)?,
                    example_step_count,
                }),
                GroupKey::HarnessError(reason) => harness_error_groups.push(HarnessErrorGroup {
                    reason,
                    seed_count: member_count,
                    example_seed,
                }),
            }
        }
        Ok((failure_groups, harness_error_groups))
    }

    fn get_example(
        &self,
        campaign: CampaignId,
        group: &GroupKey,
    ) -> Result<(Seed, Option<u32>), StoreError> {
        let digest = group.compute_digest();
        let prefix = key::encode_group_data(campaign, CampaignData::GroupMembers, &digest);
        let (member_key, step_count) = self.get_first(&prefix)?.ok_or_else(|| {
            StoreError::Corrupt(format!(
                "a failure group of campaign {campaign} has no member"
            ))
        })?;
        Ok((Seed(key::read_last_number(&member_key)), step_count))
    }

    fn get_failure_message(&self, campaign: CampaignId, seed: Seed) -> Result<String, StoreError> {
        let key = key::encode_seed_data(campaign, CampaignData::SeedDetails, seed);
        let detail: SeedDetail = self.get_required(&key)?;
        let message = detail
            .get_violation()
            .map_or("", |violation| &violation.message);
        Ok(message[..message.floor_char_boundary(MAX_EXAMPLE_MESSAGE_BYTES)].to_owned())
    }
}
