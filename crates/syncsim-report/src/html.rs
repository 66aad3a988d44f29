//! `report.html`: one page that needs no network and no other file.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::Duration;

use askama::Template;
use syncsim_core::result::Violation;
use syncsim_runner::ContainmentLevel;

use crate::diagram::Diagram;
use crate::explanation::ExplainedStep;
use crate::summary::{CampaignOutcome, NOTHING_CHECKED_MESSAGE, Summary};
use crate::text::{self, escape_lines};
use crate::trace_text;

/// What the page shows about the smallest failure of a group, beyond `summary.json`.
pub struct FailureGroupDetail {
    pub violation: Violation,
    pub is_partially_shrunk: bool,
    pub steps: Vec<ExplainedStep>,
    /// The error says why there is no diagram.
    pub diagram: Result<Diagram, DiagramError>,
}

#[derive(Template)]
#[template(path = "report.html")]
struct ReportPage<'a> {
    summary: &'a Summary,
    details: &'a [FailureGroupDetail],
}

/// `details[i]` belongs to `summary.failure_groups[i]`. Groups beyond `details` get a short entry.
pub fn write_html_report(
    summary: &Summary,
    details: &[FailureGroupDetail],
    mut writer: impl Write,
) -> io::Result<()> {
    ReportPage { summary, details }.write_into(&mut writer)
}

impl ReportPage<'_> {
    fn get_outcome_class(&self) -> &'static str {
        match self.summary.get_outcome() {
            CampaignOutcome::Pass => "pass",
            CampaignOutcome::KnownFailures | CampaignOutcome::Fail => "fail",
            CampaignOutcome::HarnessError => "harness-error",
            CampaignOutcome::Incomplete => "pending",
        }
    }

    /// Returns the CSS class, label and count of each verdict.
    fn list_verdict_counts(&self) -> [(&'static str, &'static str, u64); 4] {
        [
            ("pass", "passed", self.summary.pass_count),
            ("fail", "failed", self.summary.fail_count),
            (
                "harness-error",
                "harness errors",
                self.summary.harness_error_count,
            ),
            ("pending", "pending", self.summary.pending_count),
        ]
    }

    fn list_coverage_tables(&self) -> [(&'static str, &BTreeMap<String, u64>); 5] {
        let coverage = &self.summary.coverage;
        [
            ("Edits made", &coverage.edit_counts),
            ("Checks evaluated", &coverage.check_counts),
            ("Faults fired", &coverage.fault_counts),
            ("“Sometimes” assertions held", &coverage.sometimes_counts),
            ("Timers fired", &coverage.timer_counts),
        ]
    }

    fn describe_checked_edits(&self) -> String {
        let coverage = &self.summary.coverage;
        let fraction =
            coverage.checked_edit_count as f64 / coverage.required_edit_count.max(1) as f64;
        let excused_edits = text::describe_excused_edits(coverage.excused_edit_count);
        format!(
            "The loss of {} of {} ({:.1}%) would have been visible in the final state{excused_edits}.",
            text::format_count(coverage.checked_edit_count),
            text::format_quantity(coverage.required_edit_count, "required edit"),
            fraction * 100.0
        )
    }

    fn list_campaign_properties(&self) -> Vec<(&'static str, String)> {
        let summary = self.summary;
        let contract = &self.summary.engine.contract;
        let options = summary
            .engine_options
            .iter()
            .map(|(key, value)| format!("{key}={value}"));
        let policy = contract.conflict_policy;
        let properties = [
            (
                "Campaign",
                format!("{}, revision {}", summary.campaign_id, summary.revision),
            ),
            ("Build", summary.build.clone()),
            ("Engine options", text::join_items(options)),
            ("Model", summary.engine.model_name.clone()),
            ("First seed", summary.first_seed.to_string()),
            ("Platform", summary.engine.platform.clone()),
            (
                "Containment",
                describe_containment(summary.engine.containment_level).to_owned(),
            ),
            (
                "Transport",
                format!(
                    "{:?}, timeout {}",
                    contract.transport_mode, contract.transport_timeout
                ),
            ),
            (
                "Conflict policy",
                format!(
                    "{:?}, {:?}, {:?}",
                    policy.registers, policy.scope, policy.deletion
                ),
            ),
            (
                "Maximum convergence time",
                contract.max_convergence_time.to_string(),
            ),
            (
                "Time to the last verdict",
                summary
                    .verdict_seconds
                    .map(text::format_seconds)
                    .unwrap_or_default(),
            ),
            (
                "CPU time of executions",
                text::format_seconds(summary.execution_cpu_seconds),
            ),
        ];
        properties
            .into_iter()
            .filter(|(_, value)| !value.is_empty())
            .collect()
    }
}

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

/// Makes control characters visible. The template then escapes the markup.
fn escape_text(text: &str) -> String {
    escape_lines(text, "")
}

fn get_diff_class(line: &str) -> &'static str {
    match line.trim_start().as_bytes().first() {
        Some(b'-') => "removed",
        Some(b'+') => "added",
        _ => "",
    }
}

/// Why a failure group has no sequence diagram.
#[derive(Clone, Debug, thiserror::Error)]
pub enum DiagramError {
    #[error("the failure is not shrunk; run syncsim shrink on its file")]
    NotShrunk,
    #[error("the groups before it took more than {0:?}")]
    Timeout(Duration),
    #[error("{message}")]
    Execution { message: String },
}
