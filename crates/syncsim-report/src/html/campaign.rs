//! `report.html`: the problems, harness errors, verdicts and coverage of one campaign.

use std::collections::BTreeMap;
use std::io::{self, Write};

use askama::Template;
use syncsim_runner::ContainmentLevel;

use super::prose::{escape_text, format_line_ranges, format_prose};
use super::timeline_chart::TimelineChart;
use super::{PlanDetail, VerdictClass, VerdictIndex};
use crate::excused::describe_excuses;
use crate::line_coverage::{FileCoverage, LineCoverage};
use crate::problem::{FailureStatus, Problem, SavedPlanStatus};
use crate::summary::{CampaignOutcome, NOTHING_CHECKED_MESSAGE, Summary};
use crate::text::{self, format_count, format_quantity};
use crate::{timeline as timeline_text, trace_text};

/// What the page shows beyond `summary.json`.
#[derive(Default)]
pub struct ReportDetails {
    /// In the order of `Summary::problems`.
    pub problems: Vec<PlanDetail>,
    /// In the order of `Summary::failure_groups`.
    pub groups: Vec<PlanDetail>,
    pub verdicts: VerdictIndex,
    /// The options that `syncsim replay --seed` needs beside the build and the scenario.
    pub replay_options: String,
    /// While the campaign runs, the time of writing. The page then updates itself.
    pub update_time: Option<String>,
    /// From each ID that an earlier version of the page showed to the ID that its problem has now.
    pub former_ids: BTreeMap<String, String>,
}

#[derive(Template)]
#[template(path = "report.html")]
struct ReportPage<'a> {
    summary: &'a Summary,
    details: &'a ReportDetails,
}

/// One of the counts at the top of the page.
struct Tile {
    class: &'static str,
    label: &'static str,
    count: u64,
    /// The ID of the section that it links to.
    target: &'static str,
}

/// A class of verdicts in the filter of the seeds.
struct VerdictOption {
    code: usize,
    /// The verdict, as a CSS class.
    class: &'static str,
    label: String,
    /// The ID of the element that explains it, or an empty string.
    target: String,
}

/// Writes `report.html`. Its commands name files relative to the output directory.
pub fn write_html_report(
    summary: &Summary,
    details: &ReportDetails,
    mut writer: impl Write,
) -> io::Result<()> {
    ReportPage { summary, details }.write_into(&mut writer)
}

impl ReportPage<'_> {
    fn is_running(&self) -> bool {
        self.details.update_time.is_some()
    }

    /// Returns the CSS class and label of each outcome that applies, the worst news first.
    fn list_badges(&self) -> Vec<(&'static str, &'static str)> {
        let summary = self.summary;
        let outcome = summary.get_outcome();
        let is_known = outcome == CampaignOutcome::KnownFailures;
        let needs_review = outcome == CampaignOutcome::Review;
        let has_harness_error = summary.harness_error_count + summary.count_masked_harness_errors()
            > 0
            || summary.is_vacuous();
        let is_stopped = !summary.is_finished() && !self.is_running();
        let candidates = [
            (
                has_harness_error,
                "harness-error",
                CampaignOutcome::HarnessError,
            ),
            (
                summary.fail_count > 0 && !is_known && !needs_review,
                "fail",
                CampaignOutcome::Fail,
            ),
            (
                outcome == CampaignOutcome::InvalidFix,
                "harness-error",
                CampaignOutcome::InvalidFix,
            ),
            (needs_review, "review", CampaignOutcome::Review),
            (is_known, "known", CampaignOutcome::KnownFailures),
            (
                outcome == CampaignOutcome::Pass,
                "pass",
                CampaignOutcome::Pass,
            ),
            (is_stopped, "pending", CampaignOutcome::Incomplete),
        ];
        (candidates.into_iter())
            .filter(|(applies, ..)| *applies)
            .map(|(_, class, outcome)| (class, outcome.get_label()))
            .chain(self.is_running().then_some(("pending", "RUNNING")))
            .collect()
    }

    fn describe_result(&self) -> String {
        let summary = self.summary;
        let mut parts = Vec::new();
        let mut reasons = Vec::from_iter(
            summary
                .harness_error_groups
                .iter()
                .map(|group| group.reason),
        );
        reasons.dedup();
        if summary.harness_error_count > 0 {
            let errors = format_quantity(summary.harness_error_count, "harness error");
            let reasons = text::join_items(reasons).replace('_', " ");
            parts.push(format!("{errors} ({reasons})"));
        }
        let failures = format_quantity(summary.fail_count, "failing seed");
        let problems = summary.describe_problem_count();
        let new_count = summary
            .problems
            .iter()
            .filter(|problem| !problem.is_known && problem.variant_of.is_none())
            .count() as u64;
        let statuses = match summary.count_problems_to_review() {
            0 => format!("{new_count} new"),
            count => format!("{} new, {count} to review", new_count - count),
        };
        match (
            summary.fail_count,
            summary.problems.len(),
            &summary.known_failures,
        ) {
            (0, ..) => {}
            (_, 0, _) => parts.push(failures),
            (.., None) => parts.push(format!("{problems} in {failures}")),
            (.., Some(_)) => parts.push(format!("{problems}, {statuses}, in {failures}")),
        }
        match parts.is_empty() {
            false => parts.join(" and "),
            true if summary.is_vacuous() => "Nothing was checked".to_owned(),
            true if summary.is_finished() => {
                format!("{} passed", format_quantity(summary.pass_count, "seed"))
            }
            true => "No failure so far".to_owned(),
        }
    }

    fn describe_progress(&self) -> String {
        let summary = self.summary;
        let seeds = format_quantity(summary.seed_count, "seed");
        match summary.pending_count {
            0 if summary.complete
                || (summary.known_failures.is_some()
                    && summary.shrunk_count == summary.fail_count) =>
            {
                "the comparison with the known failures is unfinished".to_owned()
            }
            0 => format!(
                "every seed has a verdict, and {} of {} shrunk",
                format_count(summary.shrunk_count),
                format_quantity(summary.fail_count, "failure") + " are",
            ),
            count => format!("{} of {seeds} have no verdict", format_count(count)),
        }
    }

    fn list_former_ids(&self, problem: &Problem) -> Vec<&str> {
        let is_in_use = |id: &str| self.summary.problems.iter().any(|other| other.id == id);
        (self.details.former_ids.iter())
            .filter(|(former_id, id)| **id == problem.id && !is_in_use(former_id))
            .map(|(former_id, _)| former_id.as_str())
            .collect()
    }

    fn explain_missing_suspects(&self, problem: &Problem) -> &'static str {
        let mut problems = self.summary.problems.iter();
        let has_coverage = self.summary.line_coverage.is_some()
            || problems.any(|other| !other.suspects.is_empty());
        if self.is_running() {
            "they are ranked when the campaign ends"
        } else if problem.step_count.is_none() {
            "no failure of this problem was shrunk"
        } else if has_coverage {
            "its plans execute no line that similar passing plans lack, or none of them was sampled"
        } else {
            "no line coverage was measured for this build"
        }
    }

    fn list_tiles(&self) -> [Tile; 4] {
        let summary = self.summary;
        [
            ("fail", "failed", summary.fail_count, "problems"),
            (
                "harness-error",
                "harness errors",
                summary.harness_error_count,
                "harness-errors",
            ),
            ("pass", "passed", summary.pass_count, "coverage"),
            ("pending", "pending", summary.pending_count, "seeds"),
        ]
        .map(|(class, label, count, target)| Tile {
            class,
            label,
            count,
            target,
        })
    }

    fn list_verdict_options(&self) -> Vec<VerdictOption> {
        let create_option = |(verdict, &code): (&VerdictClass, &usize)| {
            let (class, label, target) = match *verdict {
                VerdictClass::Problem(index) => {
                    let problem = &self.summary.problems[index];
                    let label = format!("fail: problem {}, {}", index + 1, problem.title);
                    ("fail", label, format!("problem-{}", problem.id))
                }
                VerdictClass::Unshrunk(oracle) => (
                    "fail",
                    format!("fail: {oracle}, not shrunk"),
                    "failure-groups".into(),
                ),
                VerdictClass::HarnessError(reason) => (
                    "harness-error",
                    format!("harness error: {reason}"),
                    "harness-errors".into(),
                ),
                VerdictClass::Pending => ("pending", "pending".into(), String::new()),
                VerdictClass::Pass => ("pass", "pass".into(), String::new()),
            };
            VerdictOption {
                code,
                class,
                label,
                target,
            }
        };
        self.details
            .verdicts
            .codes
            .iter()
            .map(create_option)
            .collect()
    }

    fn describe_checked_edits(&self) -> String {
        let coverage = &self.summary.coverage;
        let fraction =
            coverage.checked_edit_count as f64 / coverage.required_edit_count.max(1) as f64;
        format!(
            "The engine had to keep {}. For {} of them ({:.1}%), the final state shows whether it did{}.",
            format_quantity(coverage.required_edit_count, "edit"),
            format_count(coverage.checked_edit_count),
            fraction * 100.0,
            describe_excuses(coverage),
        )
    }

    fn list_coverage_tables(&self) -> [(&'static str, &BTreeMap<String, u64>); 7] {
        let coverage = &self.summary.coverage;
        [
            ("Faults fired", &coverage.fault_counts),
            ("Edits made", &coverage.edit_counts),
            ("Checks evaluated", &coverage.check_counts),
            ("Edits excused", &coverage.excused_edit_counts),
            ("Reads excused", &coverage.excused_read_counts),
            ("“Sometimes” assertions held", &coverage.sometimes_counts),
            ("Timers fired", &coverage.timer_counts),
        ]
    }

    fn list_campaign_properties(&self) -> Vec<(&'static str, String)> {
        let summary = self.summary;
        let engine = &summary.engine;
        let contract = &engine.contract;
        let policy = contract.conflict_policy;
        let properties = [
            (
                "Campaign",
                format!("{}, revision {}", summary.campaign_id, summary.revision),
            ),
            ("Build", summary.build.clone()),
            ("Engine options", summary.describe_engine_options()),
            ("Model", engine.model_name.clone()),
            ("First seed", summary.first_seed.to_string()),
            (
                "Executed twice",
                format_quantity(summary.verified_count, "seed"),
            ),
            ("Shrunk", format_quantity(summary.shrunk_count, "failure")),
            (
                "Shared code",
                summary.shared_code.describe().unwrap_or_default(),
            ),
            ("Platform", engine.platform.clone()),
            (
                "Containment",
                describe_containment(engine.containment_level).to_owned(),
            ),
            (
                "Transport",
                format!(
                    "{}, timeout {}",
                    format_name(contract.transport_mode),
                    contract.transport_timeout
                ),
            ),
            (
                "Conflict policy",
                format!(
                    "registers: {}; scope: {}; deletion: {}",
                    format_name(policy.registers),
                    format_name(policy.scope),
                    format_name(policy.deletion),
                ),
            ),
            (
                "Maximum convergence time",
                contract.max_convergence_time.to_string(),
            ),
            (
                "Time to the last verdict",
                (summary.verdict_seconds.map(text::format_seconds)).unwrap_or_default(),
            ),
            (
                "CPU time of executions",
                text::format_seconds(summary.execution_cpu_seconds),
            ),
        ];
        (properties.into_iter())
            .filter(|(_, value)| !value.is_empty())
            .collect()
    }
}

/// Returns the name that a unit variant has in contracts and JSON files.
fn format_name(variant: impl serde::Serialize) -> String {
    std::fmt::from_fn(|formatter| variant.serialize(formatter)).to_string()
}

/// Returns the files that have lines which never ran, those with the most first.
fn list_uncovered_files(coverage: &LineCoverage) -> Vec<&FileCoverage> {
    let files = coverage.files.iter();
    let mut files = Vec::from_iter(files.filter(|file| !file.unexecuted_lines.is_empty()));
    files.sort_by_key(|file| std::cmp::Reverse(file.unexecuted_lines.len()));
    files
}

/// Returns the name of `level` and what it means.
pub fn describe_containment(level: ContainmentLevel) -> &'static str {
    match level {
        ContainmentLevel::Off => "off (nothing is contained)",
        ContainmentLevel::Sdk => "sdk (the language's SDK or the process host contains the engine)",
        ContainmentLevel::Reduced => {
            "reduced (clocks and entropy are simulated; system calls are not filtered)"
        }
        ContainmentLevel::Full => {
            "full (clocks and entropy are simulated; threads, files and sockets are trapped)"
        }
        ContainmentLevel::Wasm => "wasm (the module has no access to the host)",
    }
}
