//! Follows a campaign on stderr.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use syncsim_core::id::Seed;
use syncsim_core::result::{HarnessErrorReason, Oracle};
use syncsim_farm::client::FarmClient;
use syncsim_farm::id::{CampaignId, GateIndex};
use syncsim_farm::message::{
    CampaignCounts, CampaignSpec, CampaignStatus, FailureGroup, GateCounts, GateStatus,
    SchedulingStatus,
};
use syncsim_gate::{Conclusion, ConclusionClass};
use syncsim_report::text::{
    escape_control_characters, format_count, format_quantity, format_seconds, join_items,
};

use super::{ProgressLine, check_identity};
use crate::error::{CliError, CliResult};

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
    judgement_rate: RateEstimator,
    gate: Option<GateIndex>,
    announced_classes: BTreeSet<ConclusionClass>,
}

impl CampaignWatcher {
    /// `gate` is the one of the campaign's gates that is followed too.
    pub fn new(client: FarmClient, status: &CampaignStatus, gate: Option<GateIndex>) -> Self {
        Self {
            client,
            campaign: status.overview.id,
            spec: status.spec.clone(),
            progress: ProgressLine::new(),
            verdict_rate: RateEstimator::default(),
            shrink_rate: RateEstimator::default(),
            announced_signatures: BTreeSet::new(),
            announced_reasons: BTreeSet::new(),
            judgement_rate: RateEstimator::default(),
            gate,
            announced_classes: BTreeSet::new(),
        }
    }

    /// Returns true if the campaign and the gate have ended.
    pub fn has_ended(&self, status: &CampaignStatus) -> bool {
        status.overview.state.has_ended()
            && self.find_gate(status).is_none_or(|it| it.state.has_ended())
    }

    /// Returns the status that follows `previous` after a short interval, or as soon as it has ended.
    pub async fn poll_status(&mut self, previous: &CampaignStatus) -> CliResult<CampaignStatus> {
        let client = &self.client;
        let status = match self.gate.filter(|_| previous.overview.state.has_ended()) {
            Some(gate) => {
                client
                    .wait_for_gate(self.campaign, gate, POLL_INTERVAL)
                    .await
            }
            None => client.wait_for_campaign(self.campaign, POLL_INTERVAL).await,
        };
        let status = check_identity(status?, &self.spec)?;
        // A restore of the farm can lose a gate, and give its index to another one.
        if self.find_gate(&status).map(|it| &it.spec) != self.find_gate(previous).map(|it| &it.spec)
        {
            return Err(CliError::Incomplete(format!(
                "the farm has lost the gate of campaign {}; run the command again",
                self.campaign
            )));
        }
        if self.has_ended(&status) {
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
        let gate_counts = self.find_gate(&status).map(|gate| gate.counts);
        let line = format!(
            "{}, {}",
            self.describe_progress(counts, gate_counts, status.scheduling.as_ref()),
            describe_workers(&status)
        );
        let judged_count = gate_counts.map_or(0, |it| it.count_conclusions() + it.unjudged_count);
        let shrink_count = counts.shrunk_count + counts.pending_shrink_count;
        self.progress.update_line(
            counts.seed_count - counts.pending_count + counts.shrunk_count + judged_count,
            counts.seed_count + shrink_count + gate_counts.map_or(0, |_| shrink_count),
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

    /// Returns the gate and the classes of its conclusions that fail it and that no earlier call returned, if there are any.
    pub fn take_new_classes(
        &mut self,
        status: &CampaignStatus,
    ) -> Option<(GateIndex, BTreeSet<ConclusionClass>)> {
        let gate = self.find_gate(status)?;
        let counts = [
            (ConclusionClass::Error, gate.counts.error_count),
            (ConclusionClass::Regression, gate.counts.regression_count),
            (ConclusionClass::New, gate.counts.new_count),
            (ConclusionClass::Review, gate.counts.review_count),
        ];
        let classes = BTreeSet::from_iter(
            counts
                .into_iter()
                .filter(|&(class, count)| count > 0 && self.announced_classes.insert(class))
                .map(|(class, _)| class),
        );
        (!classes.is_empty()).then_some((gate.index, classes))
    }

    fn find_gate<'a>(&self, status: &'a CampaignStatus) -> Option<&'a GateStatus> {
        status.get_gate(self.gate?)
    }

    /// Prints a line above the progress bar.
    pub fn print_message(&self, message: &str) {
        self.progress.print_message(message);
    }

    fn describe_progress(
        &mut self,
        counts: CampaignCounts,
        gate_counts: Option<GateCounts>,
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
        } else if let Some(gate) = gate_counts.filter(|_| counts.pending_shrink_count == 0) {
            let judged_count = gate.count_conclusions() + gate.unjudged_count;
            parts = vec![format!(
                "judging {}/{}",
                format_count(judged_count),
                format_count(counts.shrunk_count)
            )];
            (
                self.judgement_rate.add_sample(Instant::now(), judged_count),
                counts.shrunk_count.saturating_sub(judged_count),
            )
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
        parts.extend(gate_counts.map(describe_gate_counts));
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
    for (_, reason) in &scheduling.blocked_gates {
        text += &format!(" (a gate waits: {})", escape_control_characters(reason));
    }
    text
}

/// Returns the number of conclusions, with those of each class that has any.
pub fn describe_gate_counts(counts: GateCounts) -> String {
    let classes = [
        (counts.error_count, "masking a harness error"),
        (counts.regression_count, "regressed"),
        (counts.new_count, "new"),
        (counts.review_count, "to review"),
        (counts.explained_count, "explained"),
        (counts.known_count, "known"),
    ];
    let parts = classes.into_iter().filter(|(count, _)| *count > 0);
    let parts = join_items(parts.map(|(count, label)| format!("{} {label}", format_count(count))));
    let mut text = format!("{} judged", format_count(counts.count_conclusions()));
    if !parts.is_empty() {
        text += &format!(" ({parts})");
    }
    if counts.unjudged_count > 0 {
        text += &format!(", {} not judged", format_count(counts.unjudged_count));
    }
    text
}

/// Returns the line that announces a gate.
pub fn describe_comparison(fail_count: u64, saved_conclusion_count: u64) -> String {
    let seeds = format_quantity(fail_count, "failing seed");
    let text = format!("Comparing {seeds} with the known failures");
    match saved_conclusion_count {
        0 => text,
        count => format!(
            "{text}, with {}",
            format_quantity(count, "saved conclusion")
        ),
    }
}

/// Returns the line that announces the first conclusion of a class.
pub fn describe_conclusion(seed: Seed, conclusion: &Conclusion) -> String {
    let label = match conclusion.get_class() {
        ConclusionClass::Error => "Masked harness error",
        ConclusionClass::Regression => "Regression",
        ConclusionClass::New => "New failure",
        ConclusionClass::Review => "Failure to review",
        ConclusionClass::Explained => "Explained failure",
        ConclusionClass::Known => "Known failure",
    };
    format!("{label} in seed {seed}")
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
