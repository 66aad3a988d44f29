//! A campaign's status as text and as JSON.

use serde::Serialize;
use syncsim_core::id::Seed;
use syncsim_core::result::Coverage;
use syncsim_farm::message::CampaignSpec;
use syncsim_farm::message::{
    BuildKey, CampaignCounts, CampaignOverview, CampaignState, CampaignStatus, FailureGroup,
    FileCheckState, GateCounts, GateState, GateStatus, HarnessErrorGroup, Labels, SchedulingStatus,
};
use syncsim_gate::GateTally;
use syncsim_history::{decide_outcome, format_submission_time, get_submission_time};
use syncsim_report::shared_code::SharedCode;
use syncsim_report::summary::describe_min_seed_count;
use syncsim_report::summary::{CampaignOutcome, NOTHING_CHECKED_MESSAGE, describe_reduced_checks};
use syncsim_report::text::{
    escape_control_characters, format_count, format_quantity, format_seconds,
};
use syncsim_report::untested::{
    UntestedFeature, describe_untested_features, list_untested_features,
};
use syncsim_runner::EngineDescription;

use super::problems::{EstimatedProblem, list_ordered_groups};
use super::progress::{describe_gate_counts, describe_group, describe_workers};
use crate::error::ExitStatus;
use crate::terminal::{apply_style, get_status_style};

const STATUS_VERSION: u32 = 1;
pub(super) const MAX_PRINTED_PROBLEM_COUNT: usize = 10;

#[derive(Serialize)]
pub struct OverviewJson<'a> {
    version: u32,
    campaign_id: String,
    team: &'a str,
    name: &'a str,
    labels: &'a Labels,
    state: CampaignState,
    complete: bool,
    expired: bool,
    revised_after_expiry: bool,
    revision: u64,
    #[serde(flatten)]
    counts: CampaignCounts,
    pub submitted_at: String,
}

impl<'a> From<&'a CampaignOverview> for OverviewJson<'a> {
    fn from(overview: &'a CampaignOverview) -> Self {
        Self {
            version: STATUS_VERSION,
            campaign_id: overview.id.to_string(),
            team: overview.team.as_str(),
            name: &overview.name,
            labels: &overview.labels,
            state: overview.state,
            complete: overview.state == CampaignState::Complete,
            expired: overview.is_expired(),
            revised_after_expiry: overview.is_revised_after_expiry(),
            revision: overview.revision,
            counts: overview.counts,
            submitted_at: format_submission_time(overview),
        }
    }
}

#[derive(Serialize)]
pub struct StatusJson<'a> {
    #[serde(flatten)]
    overview: OverviewJson<'a>,
    build: String,
    first_seed: Seed,
    min_seed_count: Option<u64>,
    duration_seconds: Option<f64>,
    remaining_duration_seconds: Option<f64>,
    execution_count: u8,
    checks_convergence_only: bool,
    untested: Vec<UntestedFeature>,
    verdict_seconds: Option<f64>,
    total_seconds: f64,
    execution_cpu_seconds: f64,
    problems: &'a [EstimatedProblem],
    failure_groups: Vec<&'a FailureGroup>,
    harness_error_groups: &'a [HarnessErrorGroup],
    coverage: &'a Coverage,
    scheduling: Option<&'a SchedulingStatus>,
    gates: Vec<GateJson>,
    /// That of the submitted gate, once the campaign is complete.
    gate_tally: Option<GateTally>,
}

#[derive(Serialize)]
struct GateJson {
    is_submitted: bool,
    state: GateState,
    baseline: Option<String>,
    fixed_build: Option<String>,
    #[serde(flatten)]
    counts: GateCounts,
}

impl From<&GateStatus> for GateJson {
    fn from(gate: &GateStatus) -> Self {
        let format_digest = |key: &BuildKey| key.digest.to_string();
        Self {
            is_submitted: gate.is_submitted,
            state: gate.state,
            baseline: gate.spec.baseline.as_ref().map(format_digest),
            fixed_build: gate.spec.fixed_build.as_ref().map(format_digest),
            counts: gate.counts,
        }
    }
}

impl<'a> StatusJson<'a> {
    pub fn new(
        status: &'a CampaignStatus,
        problems: &'a [EstimatedProblem],
        gate_tally: Option<GateTally>,
    ) -> Self {
        let duration = status.spec.duration;
        Self {
            overview: (&status.overview).into(),
            build: status.spec.build.to_string(),
            first_seed: status.spec.seeds.first,
            min_seed_count: duration.map(|it| it.min_seed_count),
            duration_seconds: duration.map(|it| it.total_millis as f64 / 1e3),
            remaining_duration_seconds: duration.map(|it| it.remaining_millis as f64 / 1e3),
            execution_count: status.spec.execution_count,
            checks_convergence_only: parse_engine(status)
                .is_some_and(|engine| engine.checks_convergence_only),
            untested: list_untested(status),
            verdict_seconds: status.verdict_seconds,
            total_seconds: get_elapsed_seconds(status),
            execution_cpu_seconds: status.execution_cpu_seconds,
            problems,
            failure_groups: list_ordered_groups(status),
            harness_error_groups: &status.harness_error_groups,
            coverage: &status.coverage,
            scheduling: status.scheduling.as_ref(),
            gates: status.gates.iter().map(Into::into).collect(),
            gate_tally,
        }
    }
}

/// Returns what follows the seed count of a campaign with a duration, and nothing for another.
pub fn describe_duration(spec: &CampaignSpec) -> String {
    let Some(duration) = spec.duration else {
        return String::new();
    };
    if spec.has_open_range() {
        return format!(
            " (at least {}; more are added for {})",
            format_count(duration.min_seed_count),
            format_seconds(duration.remaining_millis as f64 / 1e3)
        );
    }
    describe_min_seed_count(duration.min_seed_count, duration.total_millis as f64 / 1e3)
}

/// `gate_tally` is that of [`get_exit_status`].
pub fn format_status(
    status: &CampaignStatus,
    problems: &[EstimatedProblem],
    gate_tally: Option<GateTally>,
) -> String {
    let outcome = decide_outcome(status, gate_tally);
    let CampaignOverview { state, counts, .. } = &status.overview;
    let mut lines = format_counts(status, outcome.into());
    if gate_tally.is_some() {
        lines.push(format!("  Result: {}", outcome.get_label()));
    }
    if !state.has_ended() || status.gates.iter().any(|gate| !gate.state.has_ended()) {
        lines.push(format!("  {}", describe_workers(status)));
    }
    lines.extend(format_problems(status, problems));
    for group in &status.harness_error_groups {
        let errors = format_quantity(group.seed_count, "harness error");
        lines.push(format!(
            "  {errors} like {} in seed {}",
            group.reason, group.example_seed
        ));
    }
    let masked_error_count = gate_tally.map_or(0, |tally| tally.harness_error_seed_count);
    if counts.harness_error_count + masked_error_count == 0
        && outcome == CampaignOutcome::HarnessError
    {
        lines.push(format!("  {NOTHING_CHECKED_MESSAGE}"));
    }
    for line in describe_untested_features(&list_untested(status)) {
        lines.push(format!("  {}", escape_control_characters(&line)));
    }
    lines.join("\n")
}

/// Returns the lines with the campaign's state, its counts and its gates.
pub(super) fn format_counts(status: &CampaignStatus, exit_status: ExitStatus) -> Vec<String> {
    let CampaignOverview {
        id,
        name,
        revision,
        counts,
        ..
    } = &status.overview;
    let state_name = apply_style(
        get_status_style(exit_status),
        get_state_name(&status.overview),
    );
    let label =
        parse_engine(status).map_or(String::new(), |engine| describe_reduced_checks(&engine));
    let mut lines = vec![
        format!(
            "Campaign {id} ({}): {state_name}, revision {revision}",
            escape_control_characters(name)
        ),
        format!(
            "  {}{}: {} passed, {} failed, {}, {} pending{label}",
            format_quantity(counts.seed_count, "seed"),
            describe_duration(&status.spec),
            format_count(counts.pass_count),
            format_count(counts.fail_count),
            format_quantity(counts.harness_error_count, "harness error"),
            format_count(counts.pending_count),
        ),
        format!(
            "  {} executed twice, {} shrunk, {} to shrink, after {}",
            format_count(counts.verified_count),
            format_count(counts.shrunk_count),
            format_count(counts.pending_shrink_count),
            format_seconds(get_elapsed_seconds(status)),
        ),
    ];
    let shared_code = summarize_shared_code(status).describe();
    lines.extend(shared_code.map(|text| format!("  Shared code: {text}")));
    if !status.overview.labels.is_empty() {
        let labels = status.overview.labels.to_string();
        lines.push(format!("  Labels: {}", escape_control_characters(&labels)));
    }
    lines.extend(status.gates.iter().map(format_gate));
    lines
}

pub fn summarize_shared_code(status: &CampaignStatus) -> SharedCode {
    SharedCode {
        pass_count: status.code_sharing.shared_pass_count,
        audited_count: status.code_sharing.audited_count,
        mismatch_seed: status.code_sharing.mismatch_seed,
    }
}

fn format_gate(gate: &GateStatus) -> String {
    let name = if gate.is_submitted {
        "Gate"
    } else {
        "Later gate"
    };
    let progress = match (&gate.file_check, gate.state) {
        (FileCheckState::Failed(error), _) => {
            format!(
                ", the known failures have no result: {}",
                escape_control_characters(error)
            )
        }
        (_, GateState::Canceled) => ", canceled".to_owned(),
        (_, GateState::Complete) => String::new(),
        (FileCheckState::Pending, GateState::Running) => {
            ", executing the known failures".to_owned()
        }
        (FileCheckState::Saved(_), GateState::Running) => {
            format!(", {} to judge", format_count(gate.counts.pending_count))
        }
    };
    format!("  {name}: {}{progress}", describe_gate_counts(gate.counts))
}

/// Returns a line for each of the first problems, and then for the groups that belong to none.
fn format_problems(status: &CampaignStatus, problems: &[EstimatedProblem]) -> Vec<String> {
    let format_problem = |(problem, number): (&EstimatedProblem, usize)| {
        format!(
            "  Problem {number}: {} ({}, like seed {})",
            escape_control_characters(&problem.title),
            format_quantity(problem.failure_count, "seed"),
            problem.seed
        )
    };
    let format_group = |(index, group): (usize, &FailureGroup)| {
        let failures = format_quantity(group.failure_count, "failure");
        (!problems
            .iter()
            .any(|problem| problem.groups.contains(&index)))
        .then(|| format!("  {failures} like {}", describe_group(group)))
    };
    let groups = list_ordered_groups(status).into_iter().enumerate();
    let sections = [
        (
            Vec::from_iter(problems.iter().zip(1..).map(format_problem)),
            "more problem",
        ),
        (
            Vec::from_iter(groups.filter_map(format_group)),
            "more failure group",
        ),
    ];
    let truncate_section = |(mut lines, noun): (Vec<String>, &str)| {
        if let Some(count @ 1..) = lines.len().checked_sub(MAX_PRINTED_PROBLEM_COUNT) {
            lines.truncate(MAX_PRINTED_PROBLEM_COUNT);
            lines.push(format!("  {}", format_quantity(count as u64, noun)));
        }
        lines
    };
    sections.into_iter().flat_map(truncate_section).collect()
}

pub fn get_state_name(overview: &CampaignOverview) -> &'static str {
    match overview.state {
        _ if overview.is_revised_after_expiry() => "expired and revised",
        _ if overview.is_expired() => "expired",
        CampaignState::Queued => "queued",
        CampaignState::Running => "running",
        CampaignState::Complete => "complete",
        CampaignState::Canceled => "canceled",
    }
}

/// Returns the gate that decides the campaign's exit status unless a command names another one.
pub fn find_submitted_gate(status: &CampaignStatus) -> Option<&GateStatus> {
    status.gates.iter().find(|gate| gate.is_submitted)
}

/// `gate_tally` is that of the submitted gate. It is `None` without one, or if the campaign is not complete.
pub fn get_exit_status(status: &CampaignStatus, gate_tally: Option<GateTally>) -> ExitStatus {
    decide_outcome(status, gate_tally).into()
}

/// Returns the time from submission to the end of the campaign, or to now if it has not ended.
pub fn get_elapsed_seconds(status: &CampaignStatus) -> f64 {
    let get_age = || {
        get_submission_time(&status.overview)
            .elapsed()
            .unwrap_or_default()
            .as_secs_f64()
    };
    status.total_seconds.unwrap_or_else(get_age)
}

fn parse_engine(status: &CampaignStatus) -> Option<EngineDescription> {
    status.spec.engine.parse().ok()
}

/// Returns nothing before the campaign has ended.
fn list_untested(status: &CampaignStatus) -> Vec<UntestedFeature> {
    match (parse_engine(status), status.spec.scenario.parse()) {
        (Some(engine), Ok(scenario)) if status.overview.state.has_ended() => {
            list_untested_features(&scenario, &engine, &status.coverage)
        }
        _ => Vec::new(),
    }
}
