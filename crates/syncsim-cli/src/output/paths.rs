//! The names of the files in an output directory.

use syncsim_core::id::Seed;

pub use crate::input::FAILURES_DIRECTORY_NAME;

pub(super) const RECORD_FILE_NAME: &str = "campaign.json";

pub const SUMMARY_FILE_NAME: &str = "summary.json";

pub const VERDICTS_FILE_NAME: &str = "verdicts.jsonl";

pub const HARNESS_ERRORS_FILE_NAME: &str = "harness_errors.jsonl";

/// The output directories of earlier releases lack this file and the next.
pub const MACHINES_FILE_NAME: &str = "machines.jsonl";

pub const REVISIONS_FILE_NAME: &str = "revisions.jsonl";

/// It has no digest: no result rests on it, so its loss must not make a campaign run again.
pub const COSTS_FILE_NAME: &str = "costs.jsonl";

pub const SCENARIO_FILE_NAME: &str = "scenario.toml";

pub const HTML_REPORT_FILE_NAME: &str = "report.html";

/// The default page of `compare`, in the later campaign's directory.
pub const COMPARISON_FILE_NAME: &str = "compare.html";

pub const JUNIT_REPORT_FILE_NAME: &str = "junit.xml";

/// Only a campaign with line coverage has it.
pub const LINE_COVERAGE_FILE_NAME: &str = "line_coverage.lcov";

pub const MASKED_DIRECTORY_NAME: &str = "masked_failures";

pub const BUILDS_DIRECTORY_NAME: &str = "builds";

pub const FARM_DIRECTORY_NAME: &str = "farm";

/// The files that a campaign writes beside its record. The summary is deleted first.
pub const RESULT_FILE_NAMES: [&str; 6] = [
    SUMMARY_FILE_NAME,
    VERDICTS_FILE_NAME,
    HARNESS_ERRORS_FILE_NAME,
    SCENARIO_FILE_NAME,
    HTML_REPORT_FILE_NAME,
    JUNIT_REPORT_FILE_NAME,
];

pub const RESULT_DIRECTORY_NAMES: [&str; 5] = [
    MASKED_DIRECTORY_NAME,
    FAILURES_DIRECTORY_NAME,
    HANGS_DIRECTORY_NAME,
    BUILDS_DIRECTORY_NAME,
    FARM_DIRECTORY_NAME,
];

pub const PROVENANCE_FILE_NAMES: [&str; 2] = [MACHINES_FILE_NAME, REVISIONS_FILE_NAME];

/// Returns every entry that a campaign may write or delete beside its record.
pub(super) fn list_reserved_names() -> impl Iterator<Item = &'static str> {
    (RESULT_FILE_NAMES.into_iter())
        .chain(PROVENANCE_FILE_NAMES)
        .chain([
            COSTS_FILE_NAME,
            LINE_COVERAGE_FILE_NAME,
            GATE_PROGRESS_FILE_NAME,
            PROBLEM_IDS_FILE_NAME,
        ])
        .chain(RESULT_DIRECTORY_NAMES)
}

pub fn get_relative_failure_path(seed: Seed) -> String {
    format!("{FAILURES_DIRECTORY_NAME}/{seed}.json")
}

/// Returns the path of a failure of `seed` that a known one masked. `number` counts from 1.
pub fn get_relative_masked_path(seed: Seed, number: usize) -> String {
    format!("{MASKED_DIRECTORY_NAME}/{seed}-{number}.json")
}

/// The conclusions of an unfinished comparison with the known failures.
pub const GATE_PROGRESS_FILE_NAME: &str = "gate_progress.jsonl";

/// The problem IDs that the page of an unfinished campaign has shown.
pub const PROBLEM_IDS_FILE_NAME: &str = "problem_ids.json";

pub const HANGS_DIRECTORY_NAME: &str = "hangs";

pub fn get_relative_hang_path(seed: Seed) -> String {
    format!("{HANGS_DIRECTORY_NAME}/{seed}.json")
}
