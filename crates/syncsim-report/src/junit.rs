//! `junit.xml`: one test case for completeness, one for the passes and one for each problem and group of
//! harness errors. Known problems and untested features are skipped test cases.
//! A test case per seed would give CI systems millions of them.

use std::io::{self, Write};
use std::time::Duration;

use quick_junit::{NonSuccessKind, Report, TestCase, TestCaseStatus, TestSuite};

use crate::problem::{FailureStatus, GateOutcome, KnownFailureFile, MaskedHarnessError, Problem};
use crate::summary::{
    HarnessErrorGroup, NOTHING_CHECKED_MESSAGE, Summary, describe_reduced_checks,
};
use crate::text::{escape_control_characters, escape_lines, format_quantity, join_items};
use crate::untested::UntestedFeature;

pub fn write_junit_report(summary: &Summary, mut writer: impl Write) -> io::Result<()> {
    let suite_name = escape_control_characters(&summary.engine.engine_name).into_owned()
        + &describe_reduced_checks(&summary.engine);
    let duration = Duration::try_from_secs_f64(summary.total_seconds).unwrap_or_default();
    let mut suite = TestSuite::new(&suite_name);
    suite.set_time(duration);
    suite.add_property(("version", summary.version.to_string().as_str()));
    suite.add_property(("build", summary.build.as_str()));
    let mut cases = vec![create_completeness_case(summary)];
    if summary.is_vacuous() {
        let mut status = TestCaseStatus::non_success(NonSuccessKind::Error);
        status
            .set_type("vacuous_campaign")
            .set_message(NOTHING_CHECKED_MESSAGE);
        cases.push(TestCase::new("passing seeds", status));
    } else if summary.pass_count > 0 {
        let mut case = TestCase::new("passing seeds", TestCaseStatus::success());
        case.set_system_out(summary.describe_counts());
        cases.push(case);
    }
    cases.extend(
        summary
            .problems
            .iter()
            .map(|problem| create_problem_case(summary, problem)),
    );
    cases.extend(create_known_failures_case(summary));
    let files = summary.known_failures.iter().flat_map(|it| &it.files);
    cases.extend(
        files
            .filter(|file| file.fails_with_fix)
            .map(create_unfixed_file_case),
    );
    let masked_errors = (summary.known_failures.iter()).flat_map(|it| &it.masked_harness_errors);
    cases.extend(masked_errors.map(create_masked_error_case));
    cases.extend(
        summary
            .harness_error_groups
            .iter()
            .map(create_harness_error_case),
    );
    cases.extend(summary.untested.iter().map(create_untested_case));
    for mut case in cases {
        case.set_classname(format!("syncsim.{suite_name}"));
        suite.add_test_case(case);
    }
    let skipped_attribute = format!(" skipped=\"{}\"", suite.skipped);
    let mut report = Report::new("syncsim");
    report.set_time(duration).add_test_suite(suite);
    let text = report.to_string().map_err(io::Error::other)?;
    // The schema of Jenkins' xUnit plugin allows `skipped` on `testsuite`, but not on the root.
    writer.write_all(text.replacen(&skipped_attribute, "", 1).as_bytes())
}

fn create_completeness_case(summary: &Summary) -> TestCase {
    let mut status = TestCaseStatus::success();
    if !summary.is_finished() {
        status = TestCaseStatus::non_success(NonSuccessKind::Error);
        status
            .set_type("incomplete")
            .set_message(summary.describe_counts());
    }
    TestCase::new("campaign is complete", status)
}

fn create_untested_case(feature: &UntestedFeature) -> TestCase {
    let mut status = TestCaseStatus::skipped();
    status
        .set_type("untested")
        .set_message(feature.reason.as_str());
    let name = format!("untested {}: {}", feature.category.get_noun(), feature.name);
    TestCase::new(escape_control_characters(&name).as_ref(), status)
}

fn create_problem_case(summary: &Summary, problem: &Problem) -> TestCase {
    let mut description = format!(
        "{}\n{}\n\n{}; seed {}: {}\nReplay: {}",
        problem.message,
        problem.details.join("\n"),
        summary.describe_seed_count(problem),
        problem.seed,
        problem.describe_plan(),
        problem.replay_command,
    );
    description.extend(
        problem
            .suspects
            .iter()
            .map(|suspect| format!("\nSuspect: {suspect}")),
    );
    for reason in problem.list_review_reasons() {
        description += &format!("\n{reason}");
    }
    let failure = TestCaseStatus::non_success(NonSuccessKind::Failure);
    let (mut status, kind) = match problem.status {
        Some(FailureStatus::Explained) => (TestCaseStatus::skipped(), "explained".to_owned()),
        _ if problem.is_known => (TestCaseStatus::skipped(), "known_failure".to_owned()),
        Some(FailureStatus::Review) => (failure, "review".to_owned()),
        _ => (failure, problem.oracle.to_string()),
    };
    status
        .set_type(kind)
        .set_message(escape_control_characters(&problem.message).as_ref())
        .set_description(escape_lines(&description, ""));
    let name = format!("problem {}: {}", problem.id, problem.title);
    TestCase::new(escape_control_characters(&name).as_ref(), status)
}

/// Without it, a campaign that tested too little would have no failing test case.
fn create_known_failures_case(summary: &Summary) -> Option<TestCase> {
    let outcome = summary.get_gate_outcome()?;
    let notes = escape_lines(&summary.list_known_failure_notes().join("\n"), "");
    let mut status = TestCaseStatus::success();
    if outcome == GateOutcome::TestedTooLittle {
        status = TestCaseStatus::non_success(NonSuccessKind::Failure);
        status
            .set_type("tested_too_little")
            .set_message(notes.as_str());
    }
    let mut case = TestCase::new("half of the seeds pass without known failures", status);
    case.set_system_out(notes);
    Some(case)
}

fn create_unfixed_file_case(file: &KnownFailureFile) -> TestCase {
    let mut status = TestCaseStatus::non_success(NonSuccessKind::Error);
    status.set_type("invalid_fix");
    let name = format!("known failure {} passes with the fix", file.name);
    TestCase::new(escape_control_characters(&name).as_ref(), status)
}

fn create_masked_error_case(error: &MaskedHarnessError) -> TestCase {
    let mut status = TestCaseStatus::non_success(NonSuccessKind::Error);
    status
        .set_type(error.reason.to_string())
        .set_message(escape_control_characters(&error.format_note()).as_ref());
    TestCase::new(format!("masked harness error: {}", error.reason), status)
}

fn create_harness_error_case(group: &HarnessErrorGroup) -> TestCase {
    let description = format!(
        "{}\n\n{}, including {}\nReplay: {}",
        group.message,
        format_quantity(group.harness_error_count, "seed"),
        join_items(&group.seeds),
        group.replay_command,
    );
    let mut status = TestCaseStatus::non_success(NonSuccessKind::Error);
    status
        .set_type(group.reason.to_string())
        .set_message(escape_control_characters(&group.message).as_ref())
        .set_description(escape_lines(&description, ""));
    TestCase::new(
        format!("harness error: {} (seed {})", group.reason, group.seed),
        status,
    )
}
