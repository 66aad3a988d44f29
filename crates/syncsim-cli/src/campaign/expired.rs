//! The status of a campaign that has expired, from its summary.

use serde::Serialize;
use syncsim_farm::client::FarmClient;
use syncsim_farm::message::{CampaignStatus, ProblemSummary};
use syncsim_report::text::{escape_control_characters, format_quantity};

use super::status::{MAX_PRINTED_PROBLEM_COUNT, StatusJson, format_counts};
use crate::error::{CliResult, ExitStatus};
use crate::terminal::print_result;

#[derive(Serialize)]
struct ExpiredStatusJson<'a> {
    #[serde(flatten)]
    status: StatusJson<'a>,
    summary_problems: &'a [ProblemSummary],
}

/// Returns the exit status that the campaign had when it expired, unless a discard has revised it since.
pub async fn print_expired_status(
    client: &FarmClient,
    status: &CampaignStatus,
    is_json: bool,
) -> CliResult<ExitStatus> {
    let entry = client.get_summary(status.overview.id).await?;
    let problems = entry.summary.as_ref().map_or(&[][..], |it| &it.problems);
    let value = ExpiredStatusJson {
        status: StatusJson::new(status, &[], None),
        summary_problems: problems,
    };
    let is_revised = status.overview.is_revised_after_expiry();
    let code = entry
        .summary
        .as_ref()
        .and_then(|it| it.submitted_exit_status);
    let exit_status = match code.filter(|_| !is_revised) {
        Some(0) => ExitStatus::Success,
        Some(1) => ExitStatus::Failure,
        Some(2) => ExitStatus::InvalidInput,
        Some(3) => ExitStatus::HarnessError,
        Some(5) => ExitStatus::Review,
        _ => ExitStatus::Incomplete,
    };
    print_result(is_json, &value, || {
        let mut lines = format_counts(status, exit_status);
        lines.extend(
            problems
                .iter()
                .take(MAX_PRINTED_PROBLEM_COUNT)
                .map(format_problem),
        );
        if let Some(count @ 1..) = problems.len().checked_sub(MAX_PRINTED_PROBLEM_COUNT) {
            lines.push(format!(
                "  {}",
                format_quantity(count as u64, "more problem")
            ));
        }
        lines.push(
            "  It has expired: the farm keeps only this summary and an example of each problem; see \
             `syncsim history`."
                .to_owned(),
        );
        if is_revised {
            lines.push(
                "  The results of a machine that took part were discarded since, so the summary may be wrong."
                    .to_owned(),
            );
        }
        lines.join("\n")
    })?;
    Ok(exit_status)
}

fn format_problem(problem: &ProblemSummary) -> String {
    format!(
        "  Problem {}: {} ({}, like seed {})",
        problem.id,
        escape_control_characters(&problem.title),
        format_quantity(problem.failure_count, "seed"),
        problem.example_seed
    )
}
