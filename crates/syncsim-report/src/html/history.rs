//! The page of `history --output`: each problem across a team's campaigns.

use std::io::{self, Write};

use askama::Template;

use super::prose::escape_text;
use crate::history::{
    History, HistoryCampaign, Occurrence, ProblemHistory, ProblemState, SummaryState,
    format_labels, format_rate, get_date,
};
use crate::text;

/// A problem lists its first occurrence and this many of its last ones. The chart has all.
const MAX_LISTED_OCCURRENCE_COUNT: usize = 30;
const CHART_HEIGHT: f64 = 100.0;
/// The height of the rarest occurrence, which must stay visible.
const MIN_BAR_HEIGHT: f64 = 8.0;

#[derive(Template)]
#[template(path = "history.html")]
struct HistoryPage<'a> {
    history: &'a History,
}

pub fn write_html_history(history: &History, mut writer: impl Write) -> io::Result<()> {
    HistoryPage { history }.write_into(&mut writer)
}

impl HistoryPage<'_> {
    fn is_accepted(&self, campaign: &HistoryCampaign) -> bool {
        self.history.accepted_campaign_id.as_ref() == Some(&campaign.campaign_id)
    }

    /// The labels are part of the command, because they select the last occurrence.
    fn format_example_command(&self, problem: &ProblemHistory) -> String {
        let id = &problem.id;
        let mut command = format!("syncsim history --problem {id} --save-example {id}.json");
        for (key, value) in &self.history.labels {
            command += &format!(
                " {}",
                text::quote_argument(&format!("--label={key}={value}"))
            );
        }
        command
    }
}

fn find_max_rate(problem: &ProblemHistory) -> f64 {
    problem
        .occurrences
        .iter()
        .map(|it| it.rate)
        .fold(0.0, f64::max)
}

/// Returns an SVG path with one bar for each occurrence, in a box of one unit for each campaign.
fn create_chart_path(problem: &ProblemHistory) -> String {
    let max_rate = find_max_rate(problem).max(f64::MIN_POSITIVE);
    let create_bar = |occurrence: &Occurrence| {
        let height = (occurrence.rate / max_rate * CHART_HEIGHT).max(MIN_BAR_HEIGHT);
        let index = occurrence.campaign_index;
        format!("M{index}.1 {CHART_HEIGHT}v-{height:.0}h.8V{CHART_HEIGHT}z")
    };
    problem.occurrences.iter().map(create_bar).collect()
}

/// The newest is first.
fn list_occurrences(problem: &ProblemHistory) -> Vec<&Occurrence> {
    let later_occurrences = problem.occurrences[1..].iter().rev();
    let occurrences = later_occurrences.take(MAX_LISTED_OCCURRENCE_COUNT);
    occurrences
        .chain([problem.get_first_occurrence()])
        .collect()
}

fn get_state_class(problem: &ProblemHistory) -> &'static str {
    match problem.state {
        ProblemState::Open => "fail",
        ProblemState::Unconfirmed => "review",
        ProblemState::Fixed => "pass",
    }
}

fn get_result_class(campaign: &HistoryCampaign) -> &'static str {
    match campaign.exit_status {
        _ if campaign.summary != SummaryState::Current => "pending",
        Some(0) => "pass",
        Some(1) => "fail",
        _ => "review",
    }
}
