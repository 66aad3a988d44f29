//! `compare.html`: what changed between two campaigns.

use std::io::{self, Write};

use askama::Template;

use super::PlanDetail;
use super::prose::{escape_text, format_prose};
use crate::comparison::{ComparedCampaign, Comparison, ComparisonOutcome, ProblemStatus};
use crate::text;

#[derive(Template)]
#[template(path = "compare.html")]
struct ComparisonPage<'a> {
    comparison: &'a Comparison,
    details: &'a [PlanDetail],
}

/// `details` are in the order of `comparison.problems`.
pub fn write_html_comparison(
    comparison: &Comparison,
    details: &[PlanDetail],
    mut writer: impl Write,
) -> io::Result<()> {
    ComparisonPage {
        comparison,
        details,
    }
    .write_into(&mut writer)
}

impl ComparisonPage<'_> {
    fn list_campaigns(&self) -> [(&'static str, &ComparedCampaign); 2] {
        [("Old", &self.comparison.old), ("New", &self.comparison.new)]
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
