//! Follows a campaign on stderr.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use syncsim_core::result::{HarnessErrorReason, Oracle};
use syncsim_farm::client::FarmClient;
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{
    CampaignCounts, CampaignSpec, CampaignStatus, FailureGroup, SchedulingStatus,
};
use syncsim_report::text::{
    escape_control_characters, format_count, format_quantity, format_seconds, join_items,
};

use super::{ProgressLine, check_identity};
use crate::error::CliResult;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The rate is the average over this period, so it follows workers that join or leave.
const RATE_WINDOW: Duration = Duration::from_secs(30);
const MAX_ANNOUNCED_GROUP_COUNT: usize = 20;

pub struct CampaignWatcher {
    client: FarmClient,
    campaign: CampaignId,
    spec: CampaignSpec,
    progress: ProgressLine,
    verdict_rate: RateEstimator,
    shrink_rate: RateEstimator,
    announced_signatures: BTreeSet<(Oracle, String)>,
    announced_reasons: BTreeSet<HarnessErrorReason>,
    /// The gate's conclusions so far, if it runs.
    pub judged_count: Option<u64>,
}

impl CampaignWatcher {
    pub fn new(client: FarmClient, status: &CampaignStatus) -> Self {
        Self {
            client,
            campaign: status.overview.id,
            spec: status.spec.clone(),
            progress: ProgressLine::new(),
            verdict_rate: RateEstimator::default(),
            shrink_rate: RateEstimator::default(),
            announced_signatures: BTreeSet::new(),
            announced_reasons: BTreeSet::new(),
            judged_count: None,
        }
    }

    /// Returns the status after a short interval, or as soon as the campaign has ended.
    pub async fn poll_status(&mut self) -> CliResult<CampaignStatus> {
        let status = self
            .client
            .wait_for_campaign(self.campaign, POLL_INTERVAL)
            .await?;
        let status = check_identity(status, &self.spec)?;
        if status.overview.state.has_ended() {
            return Ok(status);
        }
        for group in &status.harness_error_groups {
            if self.announced_reasons.insert(group.reason) {
                self.print_message(&format!(
                    "Harness error in seed {}: {}",
                    group.example_seed, group.reason
                ));
            }
        }
        let counts = status.overview.counts;
        let line = format!(
            "{}, {}",
            self.describe_progress(counts, status.scheduling.as_ref()),
            describe_workers(&status)
        );
        self.progress.update_line(
            counts.seed_count - counts.pending_count + counts.shrunk_count,
            counts.seed_count + counts.shrunk_count + counts.pending_shrink_count,
            line,
        );
        Ok(status)
    }

    /// Returns the first shrunk group of each oracle and failure kind that no earlier call returned.
    pub fn take_new_groups<'a>(&mut self, status: &'a CampaignStatus) -> Vec<&'a FailureGroup> {
        let signatures = &mut self.announced_signatures;
        let shrunk_groups = status
            .failure_groups
            .iter()
            .filter(|group| group.example_step_count.is_some());
        shrunk_groups
            .filter(|group| {
                signatures.len() < MAX_ANNOUNCED_GROUP_COUNT
                    && signatures.insert((group.key.oracle, group.key.kind.clone()))
            })
            .collect()
    }

    /// Prints a line above the progress bar.
    pub fn print_message(&self, message: &str) {
        self.progress.print_message(message);
    }

    fn describe_progress(
        &mut self,
        counts: CampaignCounts,
        scheduling: Option<&SchedulingStatus>,
    ) -> String {
        let verdict_count = counts.seed_count - counts.pending_count;
        let verdict_rate = self.verdict_rate.add_sample(Instant::now(), verdict_count);
        let mut parts = vec![format!(
            "{}/{} seeds",
            format_count(verdict_count),
            format_count(counts.seed_count)
        )];
        let (rate, remaining_count) = if counts.pending_count > 0 {
            (verdict_rate, counts.pending_count)
        } else {
            let task_count = counts.shrunk_count + counts.pending_shrink_count;
            parts = vec![format!(
                "shrinking {}/{}",
                format_count(counts.shrunk_count),
                format_count(task_count)
            )];
            (
                self.shrink_rate
                    .add_sample(Instant::now(), counts.shrunk_count),
                counts.pending_shrink_count,
            )
        };
        if let Some(rate) = rate {
            parts.push(if rate < 10.0 {
                format!("{rate:.1}/s")
            } else {
                format!("{}/s", format_count(rate as u64))
            });
        }
        // The leader knows which seeds are long. One of an earlier release makes no estimate.
        let seconds = scheduling.and_then(|status| status.remaining_seconds);
        if let Some(seconds) = seconds.or(rate.map(|rate| remaining_count as f64 / rate)) {
            parts.push(format!("{} left", format_seconds(seconds.ceil())));
        }
        parts.push(format!("{} failed", format_count(counts.fail_count)));
        if let Some(count) = self.judged_count {
            parts.push(format!(
                "{} judged",
                format_count(count.min(counts.fail_count))
            ));
        }
        if counts.harness_error_count > 0 {
            parts.push(format_quantity(counts.harness_error_count, "harness error"));
        }
        parts.join(", ")
    }
}

pub fn describe_workers(status: &CampaignStatus) -> String {
    let scheduling = status.scheduling.clone().unwrap_or_default();
    let mut text = format_quantity(scheduling.ready_worker_count, "worker");
    if scheduling.preparing_worker_count > 0 {
        text += &format!(
            " ({} starting)",
            format_count(scheduling.preparing_worker_count)
        );
    }
    if let Some(reason) = scheduling
        .rejection_reason
        .filter(|_| scheduling.rejecting_worker_count > 0)
    {
        let count = format_count(scheduling.rejecting_worker_count);
        text += &format!(
            " ({count} cannot run the build: {})",
            escape_control_characters(&reason)
        );
    }
    if let Some(tasks) = scheduling.oversized_tasks {
        text += &format!(" ({tasks})");
    }
    text
}

pub fn describe_group(group: &FailureGroup) -> String {
    let plan = match group.example_step_count {
        Some(step_count) => format!(
            "{}: {}",
            format_quantity(step_count.into(), "step"),
            join_items(&group.key.step_kinds)
        ),
        None => "not shrunk".to_owned(),
    };
    let text = format!(
        "{}: {} in seed {} ({plan})",
        group.key.oracle, group.key.kind, group.example_seed
    );
    escape_control_characters(&text).into_owned()
}

#[derive(Default)]
struct RateEstimator {
    samples: VecDeque<(Instant, u64)>,
}

impl RateEstimator {
    /// Returns the increase of `count` per second, or `None` if it has not increased recently.
    fn add_sample(&mut self, time: Instant, count: u64) -> Option<f64> {
        self.samples.push_back((time, count));
        self.samples
            .retain(|&(sample_time, _)| time - sample_time <= RATE_WINDOW);
        let (first_time, first_count) = self.samples[0];
        (count > first_count && time > first_time)
            .then(|| (count - first_count) as f64 / (time - first_time).as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_ignores_resumed_verdicts_and_old_samples() {
        let start = Instant::now();
        let mut estimator = RateEstimator::default();
        let mut add_sample =
            |seconds, count| estimator.add_sample(start + Duration::from_secs(seconds), count);
        assert_eq!(add_sample(0, 40_000), None);
        assert_eq!(add_sample(20, 40_200), Some(10.0));
        assert_eq!(add_sample(40, 42_200), Some(100.0));
    }
}
