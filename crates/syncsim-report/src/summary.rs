//! `summary.json`: the counts, failure groups and coverage of one campaign.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use syncsim_core::contract::{AcknowledgementLevel, Contract, FaultKind};
use syncsim_core::engine::EngineOptions;
use syncsim_core::id::Seed;
use syncsim_core::result::{Coverage, HarnessErrorReason, Oracle};
use syncsim_generator::list_disabled_features;
use syncsim_generator::scenario::Scenario;
use syncsim_runner::failure::FailureGroupKey;
use syncsim_runner::{Divergence, EngineDescription, HashSeedSensitivity};
use syncsim_timeline::Timeline;

use crate::excused::{ExcusedCounts, describe_excuses};
use crate::line_coverage::LineCoverage;
use crate::problem::{FailureStatus, GateOutcome, GateTally, KnownFailures, Problem};
use crate::shared_code::SharedCode;
use crate::text::{format_count, format_quantity, format_seconds, format_step_counts, join_items};
use crate::untested::{UntestedFeature, has_checked_nothing};

pub const SUMMARY_VERSION: u32 = 1;
/// The number of seeds that a group lists. `verdicts.jsonl` has all of them.
pub const MAX_LISTED_SEED_COUNT: usize = 100;
/// Why a campaign without a failure is a harness error.
pub const NOTHING_CHECKED_MESSAGE: &str = "The campaign checked nothing: no edit was both required and \
     visible in a final state. Make sure that the engine accepts edits, or run more seeds.";

/// Returns what follows the seed count of a campaign that has run for a duration.
pub fn describe_min_seed_count(min_seed_count: u64, duration_seconds: f64) -> String {
    format!(
        " (at least {}, for {})",
        format_count(min_seed_count),
        format_seconds(duration_seconds)
    )
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub version: u32,
    /// True if every seed has a verdict and every shrink task has ended.
    pub complete: bool,
    /// True if `--timeout` or a signal ended the analysis of the failures, so that `problems` are provisional.
    #[serde(default)]
    pub analysis_interrupted: bool,
    /// The number of times that a saved verdict changed to `nondeterminism`.
    pub revision: u64,
    pub seed_count: u64,
    /// This and `duration_seconds` are `None` without `--duration`.
    #[serde(default)]
    pub min_seed_count: Option<u64>,
    #[serde(default)]
    pub duration_seconds: Option<f64>,
    pub pass_count: u64,
    pub fail_count: u64,
    pub harness_error_count: u64,
    pub pending_count: u64,
    /// The seeds whose verdict rests on at least two executions.
    pub verified_count: u64,
    pub shrunk_count: u64,
    #[serde(default)]
    pub shared_code: SharedCode,
    /// The time from submission to the last verdict; `None` while seeds are pending.
    pub verdict_seconds: Option<f64>,
    pub total_seconds: f64,
    pub execution_cpu_seconds: f64,
    pub campaign_id: String,
    /// The campaign's label. Like `submitted_at`, it is `None` in the summary of an earlier release.
    #[serde(default)]
    pub name: Option<String>,
    /// In RFC 3339 format, in UTC.
    #[serde(default)]
    pub submitted_at: Option<String>,
    /// The name of the preset that equals the scenario, if there is one.
    #[serde(default)]
    pub scenario_preset: Option<String>,
    pub first_seed: Seed,
    pub execution_count: u8,
    /// The hexadecimal digest of the build, which is also its file name in `builds/`.
    pub build: String,
    pub engine_options: EngineOptions,
    pub engine: EngineDescription,
    /// What the scenario asks for and the engine's contract switched off.
    pub contract_exclusions: Vec<String>,
    /// What took effect in no execution.
    #[serde(default)]
    pub untested: Vec<UntestedFeature>,
    /// The estimated root causes, the most important first.
    #[serde(default)]
    pub problems: Vec<Problem>,
    /// `None` without `--known-failures`.
    #[serde(default)]
    pub known_failures: Option<KnownFailures>,
    pub failure_groups: Vec<FailureGroup>,
    pub harness_error_groups: Vec<HarnessErrorGroup>,
    pub coverage: Coverage,
    /// The part of `coverage` that the oracles did not judge.
    #[serde(default)]
    pub excused: ExcusedCounts,
    /// `None` if the build has none, or this machine could not measure it.
    #[serde(default)]
    pub line_coverage: Option<LineCoverage>,
    /// Where the time went. `None` if the farm has no events of the campaign.
    #[serde(default)]
    pub timeline: Option<Timeline>,
}

/// Failures that are probably one bug. The fields from `seed` on describe the smallest of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailureGroup {
    pub oracle: Oracle,
    pub kind: String,
    /// Empty for failures that were not shrunk.
    pub step_kinds: BTreeSet<String>,
    pub failure_count: u64,
    /// The lowest seeds, at most [`MAX_LISTED_SEED_COUNT`].
    pub seeds: Vec<Seed>,
    pub seed: Seed,
    /// `None` if the failure was not shrunk.
    pub step_count: Option<usize>,
    /// The steps of that plan if each bulk step counts as its edits. `None` without such a step.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expanded_step_count: Option<usize>,
    pub message: String,
    /// Relative to the output directory.
    pub failure_file: String,
    pub replay_command: String,
    /// `None` if the plan was not executed under other hash seeds.
    pub hash_seed_sensitivity: Option<HashSeedSensitivity>,
}

/// Harness errors with one cause. The fields from `seed` on describe the lowest seed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HarnessErrorGroup {
    pub reason: HarnessErrorReason,
    pub harness_error_count: u64,
    /// The lowest seeds, at most [`MAX_LISTED_SEED_COUNT`].
    pub seeds: Vec<Seed>,
    pub seed: Seed,
    pub message: String,
    /// For `handler_timeout`, the function and file in which the handlers were.
    #[serde(default)]
    pub location: Option<String>,
    /// The size of the shrunk plan of `seed`, if it is a hang that was shrunk.
    #[serde(default)]
    pub step_count: Option<usize>,
    /// That plan's file, relative to the output directory.
    #[serde(default)]
    pub failure_file: Option<String>,
    pub replay_command: String,
    /// The first differing event, if the nondeterminism recurred when the seed was traced.
    pub divergence: Option<Divergence>,
}

/// The overall result: the last variant that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CampaignOutcome {
    Pass,
    /// Every failure is known, and enough seeds pass without their triggers.
    KnownFailures,
    /// Nothing is shown to be new, but not every failure is known.
    Review,
    Fail,
    /// A known failure does not pass on the fixed build.
    InvalidFix,
    HarnessError,
    Incomplete,
}

impl CampaignOutcome {
    pub fn from_counts(is_complete: bool, fail_count: u64, harness_error_count: u64) -> Self {
        match (is_complete, harness_error_count, fail_count) {
            (false, _, _) => Self::Incomplete,
            (true, 1.., _) => Self::HarnessError,
            (true, 0, 1..) => Self::Fail,
            (true, 0, 0) => Self::Pass,
        }
    }

    /// Combines the outcome of the verdicts with that of their gate.
    pub fn apply_gate(self, gate_outcome: GateOutcome) -> Self {
        match (self, gate_outcome) {
            (Self::Incomplete, _) | (_, GateOutcome::Incomplete) => Self::Incomplete,
            (Self::HarnessError, _) | (_, GateOutcome::HarnessError) => Self::HarnessError,
            (_, GateOutcome::FilesFailWithFix) => Self::InvalidFix,
            (Self::Fail, GateOutcome::Accepted) => Self::KnownFailures,
            (Self::Fail, GateOutcome::Review) => Self::Review,
            (outcome, _) => outcome,
        }
    }

    /// Turns a campaign that is accepted or only needs review into a harness error, if it checked nothing. The edits
    /// that the failing seeds of `gate_tally` check without their known failures count too.
    pub fn require_checked_edit(
        self,
        engine: &EngineDescription,
        coverage: &Coverage,
        gate_tally: Option<GateTally>,
    ) -> Self {
        if !matches!(self, Self::Pass | Self::KnownFailures | Self::Review) {
            return self;
        }
        let mut coverage = coverage.clone();
        if let Some(tally) = gate_tally.filter(|tally| tally.count_tested_seeds() > 0) {
            // An earlier release has cleared seeds without counting their edits.
            let Some(edits) = tally.cleared_edits else {
                return self;
            };
            coverage.required_edit_count += edits.required_edit_count;
            coverage.checked_edit_count += edits.checked_edit_count;
        }
        if has_checked_nothing(engine, &coverage) {
            Self::HarnessError
        } else {
            self
        }
    }

    pub fn get_label(self) -> &'static str {
        match self {
            Self::Pass => "PASS",
            Self::KnownFailures => "KNOWN FAILURES",
            Self::Review => "REVIEW",
            Self::Fail => "FAIL",
            Self::InvalidFix => "INVALID FIX",
            Self::HarnessError => "HARNESS ERROR",
            Self::Incomplete => "INCOMPLETE",
        }
    }
}

impl Summary {
    /// Returns the problems with their indexes, each followed by its variants.
    pub fn list_problems_with_variants(&self) -> Vec<(usize, &Problem)> {
        let mut problems = Vec::from_iter(self.problems.iter().enumerate());
        problems.sort_by_cached_key(|&(index, problem)| {
            let is_parent = |other: &Problem| Some(&other.id) == problem.variant_of.as_ref();
            let parent_index = self.problems.iter().position(is_parent);
            (parent_index.unwrap_or(index), parent_index.is_some())
        });
        problems
    }

    pub(crate) fn count_problems_to_review(&self) -> u64 {
        let needs_review = |problem: &&Problem| {
            problem.status == Some(FailureStatus::Review) && problem.variant_of.is_none()
        };
        self.problems.iter().filter(needs_review).count() as u64
    }

    /// Returns the number of problems, and of variants if there are any.
    pub fn describe_problem_count(&self) -> String {
        let variants = self
            .problems
            .iter()
            .filter(|problem| problem.variant_of.is_some());
        let variant_count = variants.count() as u64;
        let problems = format_quantity(self.problems.len() as u64 - variant_count, "problem");
        match variant_count {
            0 => problems,
            _ => format!(
                "{problems} with {}",
                format_quantity(variant_count, "variant")
            ),
        }
    }

    pub fn get_outcome(&self) -> CampaignOutcome {
        let outcome =
            CampaignOutcome::from_counts(self.complete, self.fail_count, self.harness_error_count);
        let outcome = match self.get_gate_outcome().map(|it| outcome.apply_gate(it)) {
            // The summary of an earlier release has no counts of new failures, only their problems.
            Some(CampaignOutcome::KnownFailures) if self.problems.iter().any(|it| !it.is_known) => {
                CampaignOutcome::Fail
            }
            gated_outcome => gated_outcome.unwrap_or(outcome),
        };
        let tally = self.known_failures.as_ref().map(|known| known.tally);
        outcome.require_checked_edit(&self.engine, &self.coverage, tally)
    }

    /// Returns true if the campaign is complete, and so is its gate.
    pub fn is_finished(&self) -> bool {
        self.complete && self.get_gate_outcome() != Some(GateOutcome::Incomplete)
    }

    /// Returns the number of seeds in which a known failure masks a harness error that the baseline lacks.
    pub fn count_masked_harness_errors(&self) -> u64 {
        (self.known_failures.as_ref()).map_or(0, |known| known.tally.harness_error_seed_count)
    }

    /// Returns `None` without `--known-failures`.
    pub fn get_gate_outcome(&self) -> Option<GateOutcome> {
        let tally = self.known_failures.as_ref()?.tally;
        Some(tally.decide_outcome(self.pass_count, self.seed_count))
    }

    /// Returns the campaign's label, or else the engine's name.
    pub fn get_name(&self) -> &str {
        self.name.as_deref().unwrap_or(&self.engine.engine_name)
    }

    pub(crate) fn describe_engine_options(&self) -> String {
        join_items((self.engine_options.iter()).map(|(key, value)| format!("{key}={value}")))
    }

    /// Returns the seeds of `problem`. Those that were not shrunk only have its oracle and kind, so they are set apart.
    pub fn describe_seed_count(&self, problem: &Problem) -> String {
        let groups = (problem.groups.iter()).filter_map(|&index| self.failure_groups.get(index));
        let unshrunk_count: u64 = (groups.filter(|group| group.step_count.is_none()))
            .map(|group| group.failure_count)
            .sum();
        let (shrunk_count, unshrunk_count) = match problem.estimated_failure_count {
            Some(count) => (problem.failure_count, count),
            None => (
                problem.failure_count.saturating_sub(unshrunk_count),
                unshrunk_count,
            ),
        };
        match shrunk_count {
            shrunk_count if shrunk_count > 0 && unshrunk_count > 0 => format!(
                "{} and up to {} more",
                format_quantity(shrunk_count, "seed"),
                format_count(unshrunk_count)
            ),
            _ => format_quantity(problem.failure_count, "seed"),
        }
    }

    /// Returns the first check of `problem`'s groups in which a plan passed under some hash seed.
    pub fn find_unreliable_plan(&self, problem: &Problem) -> Option<HashSeedSensitivity> {
        (problem.groups.iter())
            .filter_map(|&index| self.failure_groups.get(index)?.hash_seed_sensitivity)
            .find(|check| check.failure_count < check.hash_seed_count)
    }

    /// Returns the notes on the files of `--known-failures`.
    pub fn list_known_failure_notes(&self) -> Vec<String> {
        let known_failures = self.known_failures.iter();
        known_failures
            .flat_map(|known| known.list_notes(self.pass_count, self.seed_count))
            .collect()
    }

    /// Returns true if every seed passed or has a known failure, but the campaign is a harness error because it checked nothing.
    pub fn is_vacuous(&self) -> bool {
        self.harness_error_count + self.count_masked_harness_errors() == 0
            && self.get_outcome() == CampaignOutcome::HarnessError
    }

    /// Returns one sentence with the verdict counts.
    pub fn describe_counts(&self) -> String {
        let duration = self.min_seed_count.zip(self.duration_seconds);
        let mut text = format!(
            "{}{}: {} passed, {} failed, {}",
            format_quantity(self.seed_count, "seed"),
            duration.map_or(String::new(), |(count, seconds)| describe_min_seed_count(
                count, seconds
            )),
            format_count(self.pass_count),
            format_count(self.fail_count),
            format_quantity(self.harness_error_count, "harness error"),
        );
        if !self.complete {
            text += &format!(", {} pending", format_count(self.pending_count));
        }
        text += &describe_excuses(&self.coverage);
        match self.get_outcome() {
            CampaignOutcome::KnownFailures => text += "; only known failures",
            CampaignOutcome::Review => {
                let count = self.count_problems_to_review();
                text += &format!("; {} to review", format_quantity(count, "problem"));
            }
            _ => {}
        }
        text + &describe_reduced_checks(&self.engine)
    }
}

/// Returns the label that follows every result of an engine with fewer checks than the default, with
/// a leading space, or an empty string.
pub fn describe_reduced_checks(engine: &EngineDescription) -> String {
    let mut labels = Vec::new();
    if engine.checks_convergence_only {
        labels.push("convergence only".to_owned());
    }
    let disabled_checks = &engine.contract.disabled_checks;
    if !disabled_checks.is_empty() {
        labels.push(format!("switched off: {}", join_items(disabled_checks)));
    }
    match labels.is_empty() {
        true => String::new(),
        false => format!(" ({})", labels.join("; ")),
    }
}

impl FailureGroup {
    pub fn get_key(&self) -> FailureGroupKey {
        FailureGroupKey {
            oracle: self.oracle,
            kind: self.kind.clone(),
            step_kinds: self.step_kinds.clone(),
        }
    }

    /// Returns the oracle and the failure kind.
    pub fn describe_signature(&self) -> String {
        format!("{}: {}", self.oracle, self.kind)
    }

    /// Returns the size and step kinds of the smallest plan.
    pub fn describe_plan(&self) -> String {
        match self.step_count {
            None => "not shrunk".to_owned(),
            Some(0) => "0 steps".to_owned(),
            Some(step_count) => format!(
                "{}: {}",
                format_step_counts(step_count, self.expanded_step_count),
                join_items(&self.step_kinds)
            ),
        }
    }
}

/// Lists what `contract` switches off in `scenario`, one line for each category and kind of client.
pub fn list_contract_exclusions(scenario: &Scenario, contract: &Contract) -> Vec<String> {
    if contract.client_kinds.is_empty() {
        return list_client_exclusions(scenario, contract);
    }
    let mut lines = Vec::new();
    for (name, contract) in contract.list_kind_contracts() {
        let own_lines = list_client_exclusions(scenario, &contract).into_iter();
        lines.extend(own_lines.map(|line| format!("[{name}] {line}")));
    }
    lines
}

fn list_client_exclusions(scenario: &Scenario, contract: &Contract) -> Vec<String> {
    let disabled_features = list_disabled_features(scenario, contract);
    let levels = [AcknowledgementLevel::Local, AcknowledgementLevel::Backend]
        .into_iter()
        .filter(|level| !contract.acknowledgement_levels.contains(level));
    let allows_suspension = contract.survived_faults.contains(&FaultKind::Suspension);
    let always_unreached = scenario.list_unreached_phases(true);
    let phases = (scenario
        .list_unreached_phases(allows_suspension)
        .into_iter())
    .filter(|index| !always_unreached.contains(index))
    .map(|index| format!("phases.{index}"));
    [
        (
            "Faults never injected",
            join_items(disabled_features.fault_kinds),
        ),
        (
            "Edit kinds never generated",
            join_items(disabled_features.edit_kinds),
        ),
        ("Acknowledgement levels never checked", join_items(levels)),
        ("Checks switched off", join_items(&contract.disabled_checks)),
        (
            "Phases never reached without suspension",
            join_items(phases),
        ),
    ]
    .into_iter()
    .filter(|(_, names)| !names.is_empty())
    .map(|(label, names)| format!("{label}: {names}"))
    .collect()
}

#[cfg(test)]
mod tests {
    use syncsim_core::contract::EditKind;

    use super::*;

    #[test]
    fn outcome_is_the_highest_that_applies() {
        for (is_complete, fail_count, harness_error_count, expected) in [
            (true, 0, 0, CampaignOutcome::Pass),
            (true, 3, 0, CampaignOutcome::Fail),
            (true, 3, 1, CampaignOutcome::HarnessError),
            (false, 0, 0, CampaignOutcome::Incomplete),
            (false, 3, 1, CampaignOutcome::Incomplete),
        ] {
            let outcome =
                CampaignOutcome::from_counts(is_complete, fail_count, harness_error_count);
            assert_eq!(outcome, expected);
        }
    }

    #[test]
    fn gate_changes_only_a_less_urgent_outcome() {
        use CampaignOutcome::{
            Fail, HarnessError, Incomplete, InvalidFix, KnownFailures, Pass, Review,
        };
        for (outcome, gate_outcome, expected) in [
            (Pass, GateOutcome::Accepted, Pass),
            (Fail, GateOutcome::Accepted, KnownFailures),
            (Fail, GateOutcome::Review, Review),
            (Fail, GateOutcome::TestedTooLittle, Fail),
            (Fail, GateOutcome::NewFailures, Fail),
            (Pass, GateOutcome::FilesFailWithFix, InvalidFix),
            (HarnessError, GateOutcome::FilesFailWithFix, HarnessError),
            (HarnessError, GateOutcome::Review, HarnessError),
            (Fail, GateOutcome::HarnessError, HarnessError),
            (HarnessError, GateOutcome::Incomplete, Incomplete),
            (Incomplete, GateOutcome::Accepted, Incomplete),
        ] {
            assert_eq!(outcome.apply_gate(gate_outcome), expected);
        }
    }

    #[test]
    fn lists_a_phase_that_only_pauses_between_sessions_reach() {
        let scenario = Scenario::parse(
            r#"
            duration = "9d"
            sessions.max_device_time = "3h"
            phases = [{ start = "59m", duration = "1m" }, { start = "2d", duration = "1m" }]
            "#,
        )
        .unwrap();
        let mut contract = Contract::default();
        let expected = "Phases never reached without suspension: phases.1".to_owned();
        assert!(!list_contract_exclusions(&scenario, &contract).contains(&expected));
        contract.survived_faults.remove(&FaultKind::Suspension);
        assert!(list_contract_exclusions(&scenario, &contract).contains(&expected));
    }

    #[test]
    fn lists_only_what_the_contract_switches_off() {
        let scenario = Scenario::get_preset("release").unwrap();
        let mut contract = Contract::default();
        contract.survived_faults.extend(FaultKind::KNOWN);
        contract.services.resize_with(2, Default::default);
        contract.previous_versions.push(Default::default());
        assert!(list_contract_exclusions(&scenario, &contract).is_empty());
        contract.survived_faults.remove(&FaultKind::Wipe);
        contract.edit_kinds.remove(&EditKind::MoveNote);
        let expected = [
            "Faults never injected: wipe",
            "Edit kinds never generated: move_note",
        ];
        assert_eq!(list_contract_exclusions(&scenario, &contract), expected);
    }
}
