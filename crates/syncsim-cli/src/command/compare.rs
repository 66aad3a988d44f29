//! `syncsim compare`: which problems of a campaign are new, and which of an earlier one are fixed.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use syncsim_report::comparison::{ComparedProblem, Comparison, ComparisonOutcome, ProblemStatus};
use syncsim_report::html::{DiagramError, PlanDetail, write_html_comparison};
use syncsim_report::text::format_quantity;

use crate::arguments::CompareArguments;
use crate::compare::{RepeatedFailures, SavedCampaign, format_comparison, match_problems};
use crate::confinement::protect_local_farms;
use crate::error::{CliResult, ExitStatus};
use crate::input::load_failure;
use crate::output::{
    AtomicFile, COMPARISON_FILE_NAME, HTML_REPORT_FILE_NAME, check_output_path, create_plan_details,
};
use crate::terminal::{print_diagnostic, print_json, print_line};

const URL_ESCAPES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');

pub fn run_compare(arguments: &CompareArguments) -> CliResult<ExitStatus> {
    protect_local_farms(None);
    let path =
        (arguments.output.clone()).unwrap_or_else(|| arguments.new.join(COMPARISON_FILE_NAME));
    check_output_path(&path)?;
    let mut old = SavedCampaign::load(&arguments.old)?;
    let mut new = SavedCampaign::load(&arguments.new)?;
    old.adopt_checkout_paths(&new)?;
    old.add_missing_problems()?;
    new.add_missing_problems()?;
    let repeated = RepeatedFailures::find(&old, &new)?;
    let mut comparison = Comparison::new(
        (&arguments.old.to_string_lossy(), &old.summary),
        (&arguments.new.to_string_lossy(), &new.summary),
        match_problems(&old, &new, &repeated)?,
    );
    if !old.record.has_same_scenario(&new.record) {
        (comparison.warnings)
            .push("The scenarios differ, so a new problem may be an old bug.".into());
    }
    if let count @ 1.. = repeated.other_unshrunk_count {
        let failures = format_quantity(count, "failure");
        comparison.warnings.push(format!(
            "The new campaign has {failures} without a shrunk plan, which cannot be matched with an old problem."
        ));
        if comparison.outcome == ComparisonOutcome::NoNewProblem {
            comparison.outcome = ComparisonOutcome::NewProblem;
        }
    }
    let status = match comparison.outcome {
        ComparisonOutcome::NoNewProblem => ExitStatus::Success,
        ComparisonOutcome::NewProblem => ExitStatus::Failure,
        ComparisonOutcome::HarnessError => ExitStatus::HarnessError,
    };
    write_page(&comparison, &new, &path, arguments)?;
    let text = format!(
        "{}\n  Report: {}",
        format_comparison(&comparison, status),
        path.display()
    );
    if arguments.json {
        print_diagnostic(text);
        print_json(&comparison)?;
    } else {
        print_line(text)?;
    }
    Ok(status)
}

fn write_page(
    comparison: &Comparison,
    new: &SavedCampaign,
    path: &Path,
    arguments: &CompareArguments,
) -> CliResult<()> {
    let get_path = |entry: &ComparedProblem| PathBuf::from(&entry.problem.failure_file);
    let paths = Vec::from_iter(comparison.problems.iter().map(get_path));
    let new_count =
        (comparison.problems).partition_point(|entry| entry.status <= ProblemStatus::Persisting);
    let (new_paths, old_paths) = paths.split_at(new_count);
    let mut details = create_plan_details(new_paths, new.get_queue(), new.record.limits)?;
    for path in old_paths {
        details.push(PlanDetail::from_failure(
            &load_failure(path)?,
            DiagramError::NotRequested,
        ));
    }
    let mut file = AtomicFile::create_with_parents(path)?;
    let urls = [&arguments.old, &arguments.new].map(|directory| create_report_url(path, directory));
    file.write_with(|writer| write_html_comparison(comparison, &details, &urls, writer))?;
    file.commit()
}

/// Returns the URL of the report in `directory` relative to `page`, so that both may move together.
fn create_report_url(page: &Path, directory: &Path) -> String {
    let [base, target] = [&page.with_file_name("."), directory]
        .map(|path| path.canonicalize().unwrap_or_else(|_| path.to_owned()));
    let common_count = base
        .iter()
        .zip(&target)
        .take_while(|(first, second)| first == second)
        .count();
    let parents = base.iter().skip(common_count).map(|_| "..".to_owned());
    let encode = |name: &OsStr| percent_encode(name.as_encoded_bytes(), URL_ESCAPES).to_string();
    let names = parents.chain(target.iter().skip(common_count).map(encode));
    Vec::from_iter(names.chain([HTML_REPORT_FILE_NAME.to_owned()])).join("/")
}
