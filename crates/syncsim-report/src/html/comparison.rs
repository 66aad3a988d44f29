//! `compare.html`: what changed between two campaigns.

use std::io::{self, Write};

use askama::Template;

use super::PlanDetail;
use super::prose::{escape_text, format_prose};
use crate::comparison::{
    ComparedCampaign, ComparedProblem, Comparison, ComparisonOutcome, ProblemStatus,
};
use crate::text;

#[derive(Template)]
#[template(path = "compare.html")]
struct ComparisonPage<'a> {
    comparison: &'a Comparison,
    details: &'a [PlanDetail],
    report_urls: &'a [String; 2],
}

/// `details` are in the order of `comparison.problems`. `report_urls` lead from this page to the
/// old and the new campaign's.
pub fn write_html_comparison(
    comparison: &Comparison,
    details: &[PlanDetail],
    report_urls: &[String; 2],
    mut writer: impl Write,
) -> io::Result<()> {
    ComparisonPage {
        comparison,
        details,
        report_urls,
    }
    .write_into(&mut writer)
}

impl ComparisonPage<'_> {
    fn list_campaigns(&self) -> [(&'static str, &ComparedCampaign, &str); 2] {
        let [old_url, new_url] = self.report_urls;
        [
            ("Old", &self.comparison.old, old_url),
            ("New", &self.comparison.new, new_url),
        ]
    }

    /// Returns the campaign, the URL of its report and the ID of each problem that `entry` stands for.
    fn list_links<'a>(
        &'a self,
        entry: &'a ComparedProblem,
    ) -> Vec<(&'static str, &'a str, &'a str)> {
        let [old_url, new_url] = self.report_urls.each_ref().map(String::as_str);
        let own_link = match entry.status <= ProblemStatus::Persisting {
            true => ("new", new_url, entry.problem.id.as_str()),
            false => ("old", old_url, entry.problem.id.as_str()),
        };
        let old_links = entry.old_ids.iter().map(|id| ("old", old_url, id.as_str()));
        [own_link].into_iter().chain(old_links).collect()
    }

    fn describe_counts(&self, entry: &ComparedProblem) -> String {
        let seeds = text::format_quantity(entry.problem.failure_count, "seed");
        let shares_old_problem = |other: &ComparedProblem| {
            !std::ptr::eq(other, entry)
                && (other.old_ids.iter()).any(|id| entry.old_ids.contains(id))
        };
        match entry.status {
            ProblemStatus::New => seeds,
            // The old count is that of several entries together.
            ProblemStatus::Persisting
                if self.comparison.problems.iter().any(shares_old_problem) =>
            {
                seeds
            }
            ProblemStatus::Persisting => {
                format!(
                    "{seeds}, before {}",
                    text::format_count(entry.old_failure_count)
                )
            }
            _ => format!("{seeds} before"),
        }
    }

    fn get_outcome_class(&self) -> &'static str {
        match self.comparison.outcome {
            ComparisonOutcome::NoNewProblem if self.comparison.new.fail_count > 0 => "known",
            ComparisonOutcome::NoNewProblem => "pass",
            ComparisonOutcome::NewProblem => "fail",
            ComparisonOutcome::HarnessError => "harness-error",
        }
    }
}

fn get_status_class(status: &ProblemStatus) -> &'static str {
    match status {
        ProblemStatus::New => "fail",
        ProblemStatus::Fixed => "pass",
        _ => "known",
    }
}
