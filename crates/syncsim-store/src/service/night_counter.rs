//! Decides what a retention policy keeps of each of a team's campaigns.
//!
//! It counts the dates of the team's later submissions, and never reads a clock. So a burst of campaigns is one
//! night, a team that pauses loses nothing, and a wrong clock costs at most one night for each date that it gives.

use std::collections::BTreeSet;

use syncsim_farm::config::{RetentionPolicy, RetentionRule};
use syncsim_farm::message::CampaignOverview;

const DAY_MILLIS: u64 = 86_400_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Retention {
    Full,
    Summary,
    Nothing,
}

/// For each rule, the dates of the campaigns so far.
pub(super) struct NightCounter(Vec<(RetentionRule, BTreeSet<u64>)>);

impl NightCounter {
    pub fn new(policy: &RetentionPolicy) -> Self {
        let rules = policy.list_all_rules().into_iter();
        Self(rules.map(|rule| (rule, BTreeSet::new())).collect())
    }

    /// The campaigns of one team must come in descending order of their IDs.
    pub fn add_campaign(&mut self, campaign: &CampaignOverview) -> Retention {
        let mut rules = self.0.iter_mut();
        let entry = rules.find(|(rule, _)| rule.matches_campaign(&campaign.team, &campaign.labels));
        let (rule, dates) = entry.expect("the last rule matches every campaign");
        dates.insert(campaign.submitted_at_unix_millis / DAY_MILLIS);
        let is_within = |night_count: u32| dates.len() <= night_count as usize;
        if is_within(rule.full_night_count) {
            Retention::Full
        } else if rule.summary_night_count.is_none_or(is_within) {
            Retention::Summary
        } else {
            Retention::Nothing
        }
    }
}

#[cfg(test)]
mod tests {
    use syncsim_farm::id::CampaignId;
    use syncsim_farm::message::{CampaignState, Labels};

    use super::Retention::{Full, Nothing, Summary};
    use super::*;

    /// Each campaign is its date and whether it is a pull request. The newest is the first.
    fn decide_retention(campaigns: &[(u64, bool)]) -> Vec<Retention> {
        let labels = Labels::from_pairs([("event".into(), "pull_request".into())]).unwrap();
        let mut policy = RetentionPolicy::new(2, Some(3));
        policy.rules.push(RetentionRule {
            team: None,
            full_night_count: 1,
            summary_night_count: None,
            labels: labels.clone(),
        });
        let mut counter = NightCounter::new(&policy);
        let add_campaign = |&(date, is_pull_request): &(u64, bool)| {
            counter.add_campaign(&CampaignOverview {
                id: CampaignId(0),
                team: Default::default(),
                name: String::new(),
                state: CampaignState::Complete,
                revision: 0,
                counts: Default::default(),
                submitted_at_unix_millis: date * DAY_MILLIS + 1,
                labels: if is_pull_request {
                    labels.clone()
                } else {
                    Labels::default()
                },
                expired_at_revision: None,
            })
        };
        campaigns.iter().map(add_campaign).collect()
    }

    #[test]
    fn burst_and_pause_are_one_night_each() {
        let campaigns = [900, 900, 900, 900, 7, 6, 5].map(|date| (date, false));
        let expected = [Full, Full, Full, Full, Full, Summary, Nothing];
        assert_eq!(decide_retention(&campaigns), expected);
    }

    #[test]
    fn campaigns_of_a_rule_have_their_own_nights() {
        let campaigns = [
            (9, true),
            (8, true),
            (7, true),
            (6, true),
            (5, false),
            (4, false),
        ];
        let expected = [Full, Summary, Summary, Summary, Full, Full];
        assert_eq!(decide_retention(&campaigns), expected);
    }

    #[test]
    fn wrong_date_costs_one_night_and_does_not_age_its_campaign() {
        for wrong_date in [0, 99_999] {
            let campaigns = [wrong_date, 9, 8, 7].map(|date| (date, false));
            assert_eq!(decide_retention(&campaigns), [Full, Full, Summary, Nothing]);
        }
    }
}
