//! `syncsim history`: each problem across a team's campaigns. It reads only their summaries.

use std::path::Path;
use std::time::Duration;

use syncsim_farm::client::FarmClient;
use syncsim_farm::message::{HistoryEntry, ProblemId};
use syncsim_history::create_history;
use syncsim_report::history::{
    History, HistoryCampaign, Occurrence, ProblemHistory, ProblemState, get_date,
};
use syncsim_report::html::write_html_history;
use syncsim_report::text::{escape_control_characters, format_quantity};

use crate::arguments::HistoryArguments;
use crate::campaign::{CampaignInput, FarmConnection, download_example, wait_for_summary};
use crate::error::{CliError, CliResult, ExitStatus};
use crate::output::{AtomicFile, BUILDS_DIRECTORY_NAME, check_output_path, save_build};
use crate::terminal::{
    GREEN, RED, YELLOW, apply_style, print_diagnostic, print_result, quote_path,
};

/// How long the command waits for the summaries of campaigns that have just ended.
const SUMMARY_TIMEOUT: Duration = Duration::from_millis(400);
/// The terminal lists this many of the problems that are not open.
const MAX_PRINTED_CLOSED_COUNT: usize = 20;

pub async fn run_history(arguments: &HistoryArguments) -> CliResult<ExitStatus> {
    let labels = arguments.labels.to_labels()?;
    for path in arguments.output.iter().chain(&arguments.save_example) {
        check_output_path(path)?;
    }
    let client = &arguments.client;
    let client = FarmConnection::open(&client.farm, client.retry_timeout)?.client;
    let (mut entries, acceptance) = tokio::try_join!(
        client.list_history(&labels, arguments.limit + 1, true),
        client.find_acceptance(),
    )?;
    let is_truncated = entries.len() > arguments.limit as usize;
    entries.truncate(arguments.limit as usize);
    entries.reverse();
    _ = tokio::time::timeout(
        SUMMARY_TIMEOUT,
        update_pending_entries(&client, &mut entries),
    )
    .await;
    let accepted_campaign = acceptance.map(|acceptance| acceptance.campaign);
    let mut history = create_history(&entries, labels, accepted_campaign, is_truncated);
    if let Some(problem) = arguments.problem {
        select_problem(&mut history, problem)?;
        if let Some(path) = &arguments.save_example {
            let index = history.problems[0].get_last_occurrence().campaign_index;
            save_example(&client, &entries[index], problem, path).await?;
        }
    }
    if let Some(path) = &arguments.output {
        let mut file = AtomicFile::create_with_parents(path)?;
        file.write_with(|writer| write_html_history(&history, writer))?;
        file.commit()?;
        print_diagnostic(format_args!("Page: {}", quote_path(path)));
    }
    print_result(arguments.client.json, &history, || {
        let mut lines = match arguments.problem {
            Some(_) => format_problem(&history, &history.problems[0]),
            None => format_problems(&history),
        };
        lines.extend(history.list_warnings());
        lines.join("\n")
    })?;
    Ok(ExitStatus::Success)
}

/// An entry that cannot be read again, such as that of a campaign that was deleted meanwhile, stays as it is.
async fn update_pending_entries(client: &FarmClient, entries: &mut [HistoryEntry]) {
    for entry in entries.iter_mut().filter(|entry| entry.is_pending) {
        if let Ok(updated_entry) = wait_for_summary(client, entry.overview.id).await {
            *entry = updated_entry;
        }
    }
}

fn select_problem(history: &mut History, id: ProblemId) -> CliResult<()> {
    let id = id.to_string();
    history.problems.retain(|problem| problem.id == id);
    if history.problems.is_empty() {
        return Err(CliError::InvalidInput(format!(
            "the selected campaigns ({}) have no problem {id}; `syncsim history` lists their IDs, \
             which may differ from those of a report",
            history.campaigns.len()
        )));
    }
    Ok(())
}

async fn save_example(
    client: &FarmClient,
    entry: &HistoryEntry,
    problem: ProblemId,
    path: &Path,
) -> CliResult<()> {
    let campaign = entry.overview.id;
    let input = CampaignInput::download(client, client.get_campaign(campaign).await?.spec).await?;
    let failure = download_example(client, campaign, problem, &input).await?;
    save_build(&path.with_file_name(BUILDS_DIRECTORY_NAME), &input.build)?;
    let mut file = AtomicFile::create_with_parents(path)?;
    file.write_bytes(failure.to_json().as_bytes())?;
    file.commit()?;
    print_diagnostic(format_args!(
        "Saved seed {} of campaign {campaign} with its build: syncsim replay {}",
        failure.seed,
        quote_path(path)
    ));
    Ok(())
}

fn format_state(state: ProblemState) -> String {
    let style = match state {
        ProblemState::Open => RED,
        ProblemState::Unconfirmed => YELLOW,
        ProblemState::Fixed => GREEN,
    };
    apply_style(style, format_args!("{:<11}", state.get_name()))
}

fn format_problems(history: &History) -> Vec<String> {
    let mut lines = vec![history.describe_counts()];
    if let Some(id) = &history.accepted_campaign_id {
        lines.push(format!("Accepted baseline: campaign {id}"));
    }
    if history.problems.is_empty() {
        return lines;
    }
    let format_row = |[id, state, first, last, count, rate, status, title]: [&str; 8]| {
        format!(
            "{id:<8}  {state:<11}  {first:<10}  {last:<10}  {count:>9}  {rate:>14}  {status:<10}  {title}"
        )
    };
    lines.push(String::new());
    lines.push(format_row([
        "ID",
        "STATE",
        "FIRST",
        "LAST",
        "CAMPAIGNS",
        "RATE",
        "STATUS",
        "TITLE",
    ]));
    let problems = &history.problems;
    let open_count = problems.partition_point(|problem| problem.state == ProblemState::Open);
    let printed_count = problems.len().min(open_count + MAX_PRINTED_CLOSED_COUNT);
    lines.extend(problems[..printed_count].iter().map(|problem| {
        format_row([
            &problem.id,
            &format_state(problem.state),
            get_date(&problem.first_seen_at),
            get_date(&problem.last_seen_at),
            &problem.occurrences.len().to_string(),
            &problem.format_rate(),
            problem.get_last_occurrence().get_status_name(),
            &escape_control_characters(&problem.title),
        ])
    }));
    if let count @ 1.. = problems.len() - printed_count {
        let problems = format_quantity(count as u64, "more problem");
        lines.push(format!("{problems}, which --json and --output list"));
    }
    lines
}

fn format_problem(history: &History, problem: &ProblemHistory) -> Vec<String> {
    let campaigns = problem
        .occurrences
        .iter()
        .map(|it| history.get_campaign(it));
    let result_widths = campaigns.map(|campaign| campaign.describe_result().len());
    let result_width = result_widths.max().unwrap_or_default();
    let format_row = |[id, time, status, counts, rate, result, labels]: [&str; 7]| {
        let row = format!(
            "{id:>14}  {time:<20}  {status:<10}  {counts:>22}  {rate:>14}  {result:<result_width$}  {labels}"
        );
        row.trim_end().to_owned()
    };
    let format_occurrence = |occurrence: &Occurrence| {
        let campaign: &HistoryCampaign = history.get_campaign(occurrence);
        format_row([
            &campaign.campaign_id,
            &campaign.submitted_at,
            occurrence.get_status_name(),
            &occurrence.describe_counts(),
            &history.format_occurrence_rate(occurrence),
            &campaign.describe_result(),
            &escape_control_characters(&campaign.format_labels()),
        ])
    };
    let title = escape_control_characters(&problem.title);
    let mut lines = vec![
        format!("Problem {}: {title}", problem.id),
        problem.explain_state(),
        String::new(),
        format_row([
            "CAMPAIGN",
            "SUBMITTED",
            "STATUS",
            "FAILURES",
            "RATE",
            "RESULT",
            "LABELS",
        ]),
    ];
    lines.extend(problem.occurrences.iter().map(format_occurrence));
    lines
}
