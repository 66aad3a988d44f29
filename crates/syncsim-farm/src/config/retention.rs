//! The table `[retention]` of a store node's configuration.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::invalid_setting::InvalidSetting;
use crate::id::Digest;
use crate::identity::TeamName;
use crate::message::Labels;

const DEFAULT_MIN_IDLE_TIME: Duration = Duration::from_secs(3600);
const MAX_MIN_IDLE_TIME: Duration = Duration::from_secs(86_400);

/// A *night* is a UTC date on which a team has submitted a campaign. The campaigns of each rule have their
/// own nights, as do those that match no rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RetentionPolicy {
    /// The campaigns of this many last nights are kept in full.
    pub full_night_count: u32,
    /// Older campaigns are deleted with their summaries. `None` keeps every summary.
    pub summary_night_count: Option<u32>,
    /// A campaign is kept for this long after its end, and after each read of its results.
    #[serde(
        default = "get_default_min_idle_time",
        serialize_with = "humantime_serde::serialize",
        deserialize_with = "super::duration::deserialize_duration"
    )]
    pub min_idle_time: Duration,
    /// The first one that matches a campaign replaces the two counts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rules: Vec<RetentionRule>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RetentionRule {
    /// `None` matches every team.
    pub team: Option<TeamName>,
    pub full_night_count: u32,
    pub summary_night_count: Option<u32>,
    /// A matching campaign has all of them.
    #[serde(default)]
    pub labels: Labels,
}

fn get_default_min_idle_time() -> Duration {
    DEFAULT_MIN_IDLE_TIME
}

impl RetentionPolicy {
    pub fn new(full_night_count: u32, summary_night_count: Option<u32>) -> Self {
        Self {
            full_night_count,
            summary_night_count,
            min_idle_time: DEFAULT_MIN_IDLE_TIME,
            rules: Vec::new(),
        }
    }

    /// Returns `rules`, and then the rule for the campaigns that match none of them.
    pub fn list_all_rules(&self) -> Vec<RetentionRule> {
        let default_rule = RetentionRule {
            team: None,
            full_night_count: self.full_night_count,
            summary_night_count: self.summary_night_count,
            labels: Labels::default(),
        };
        self.rules.iter().cloned().chain([default_rule]).collect()
    }

    /// Store nodes compare their policies by it.
    pub fn compute_digest(&self) -> Digest {
        let text = serde_json::to_string(self).expect("a policy is serializable");
        Digest::from_content(text.as_bytes())
    }

    pub(super) fn validate(&self) -> Result<(), InvalidSetting> {
        let min_idle_time = self.min_idle_time;
        if !(Duration::from_secs(1)..=MAX_MIN_IDLE_TIME).contains(&min_idle_time) {
            return Err(InvalidSetting::MinIdleTime { min_idle_time });
        }
        // It would hide the table's own counts, and probably lacks its labels by mistake.
        let is_unconditional = |rule: &RetentionRule| rule.team.is_none() && rule.labels.is_empty();
        if let Some(index) = self.rules.iter().position(is_unconditional) {
            return Err(InvalidSetting::UnconditionalRule { number: index + 1 });
        }
        for rule in self.list_all_rules() {
            rule.labels.validate()?;
            let full_count = rule.full_night_count;
            if let Some(summary_count) = rule.summary_night_count.filter(|&it| it < full_count) {
                return Err(InvalidSetting::SummaryNightCount {
                    summary_count,
                    full_count,
                });
            }
        }
        Ok(())
    }
}

impl RetentionRule {
    pub fn matches_campaign(&self, team: &TeamName, labels: &Labels) -> bool {
        self.team.as_ref().is_none_or(|own_team| own_team == team)
            && labels.contains_all(&self.labels)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_policy(text: &str) -> Result<RetentionPolicy, String> {
        let policy: RetentionPolicy = toml::from_str(text).map_err(|error| error.to_string())?;
        policy.validate().map_err(|error| error.to_string())?;
        Ok(policy)
    }

    #[test]
    fn policy_survives_a_rewrite_of_its_file() {
        let text =
            "full_night_count = 90\n[[rules]]\nlabels = { event = 'push' }\nfull_night_count = 0";
        let policy = parse_policy(text).unwrap();
        assert_eq!(policy.min_idle_time, DEFAULT_MIN_IDLE_TIME);
        assert_eq!(parse_policy(&toml::to_string(&policy).unwrap()), Ok(policy));
    }

    #[test]
    fn incomplete_or_contradictory_policy_is_rejected() {
        for (text, expected) in [
            ("", "missing field `full_night_count`"),
            ("full_night_count = 9\nsummary_nights = 9", "unknown field"),
            ("full_night_count = 9\nsummary_night_count = 8", "at least"),
            ("full_night_count = 9\nmin_idle_time = '0s'", "1s to 1d"),
            (
                "full_night_count = 9\n[[rules]]\nfull_night_count = 1",
                "neither",
            ),
        ] {
            let message = parse_policy(text).unwrap_err();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}
