//! The state and the rate of one problem, for sequences of campaigns.

use syncsim_core::id::Seed;
use syncsim_farm::id::{Digest, SeedRange};
use syncsim_farm::message::{
    CampaignCounts, CampaignState, CampaignSummary, FileResult, ProblemSummary,
};
use syncsim_report::history::FixEvidence;
use syncsim_report::history::ProblemState::{self, Fixed, Open, Unconfirmed};
use syncsim_runner::BuildDigest;

use super::*;

const PROBLEM: ProblemId = ProblemId(7);

/// A campaign whose build and seeds are its own, unless `change` gives it others.
#[derive(Clone, Copy)]
struct Night {
    failure_count: u64,
    seed_count: u64,
    change: fn(&mut CampaignSummary),
    is_current: bool,
}

const fn create_night(failure_count: u64, seed_count: u64) -> Night {
    Night {
        failure_count,
        seed_count,
        change: |_| {},
        is_current: true,
    }
}

const RED: Night = create_night(50, 1000);
const GREEN: Night = create_night(0, 1000);
const SMALL: Night = create_night(0, 20);

impl Night {
    fn with_change(self, change: fn(&mut CampaignSummary)) -> Self {
        Self { change, ..self }
    }

    fn to_entry(self, index: u8) -> HistoryEntry {
        let counts = CampaignCounts {
            seed_count: self.seed_count,
            pass_count: self.seed_count - self.failure_count,
            fail_count: self.failure_count,
            ..CampaignCounts::default()
        };
        let problem = ProblemSummary {
            id: PROBLEM,
            title: "title".into(),
            status: ProblemStatus::New,
            failure_count: self.failure_count,
            masked_count: 0,
            example_seed: Seed(0),
            example_step_count: Some(1),
            symptoms: vec![Digest([0; 32])],
        };
        let mut summary = CampaignSummary {
            source: Digest([0; 32]),
            revision: 0,
            counts,
            exit_status: Some(u8::from(self.failure_count > 0)),
            submitted_exit_status: None,
            build: BuildDigest([index; 32]),
            seeds: SeedRange {
                first: Seed(u64::from(index) << 32),
                count: self.seed_count,
            },
            engine_name: "engine".into(),
            workload: Digest([0; 32]),
            problems: Vec::from_iter((self.failure_count > 0).then_some(problem)),
            unclassified_count: 0,
            file_results: Vec::new(),
        };
        (self.change)(&mut summary);
        let overview = serde_json::json!({
            "id": index, "team": "team", "name": "", "state": CampaignState::Complete, "revision": 0,
            "counts": counts, "submitted_at_unix_millis": u64::from(index) * 86_400_000,
        });
        HistoryEntry {
            overview: serde_json::from_value(overview).unwrap(),
            summary: Some(summary),
            is_current: self.is_current,
            is_pending: false,
            has_client_gate: false,
        }
    }
}

fn follow_problem(nights: &[Night]) -> ProblemHistory {
    let entries = Vec::from_iter((0..).zip(nights).map(|(index, it)| it.to_entry(index)));
    let mut history = create_history(&entries, Labels::default(), None, false);
    history.problems.retain(|it| it.id == PROBLEM.to_string());
    assert_eq!(history.problems.len(), 1);
    history.problems.remove(0)
}

#[track_caller]
fn assert_state(nights: &[Night], expected: ProblemState) {
    let problem = follow_problem(nights);
    assert_eq!(problem.state, expected);
    assert_eq!(problem.evidence.is_some(), expected == Fixed);
}

#[track_caller]
fn assert_unconfirmed_with_passing_file(nights: &[Night]) {
    let problem = follow_problem(nights);
    assert_eq!(problem.state, Unconfirmed);
    assert!(matches!(
        problem.evidence,
        Some(FixEvidence::KnownFailurePasses { .. })
    ));
}

fn use_other_workload(summary: &mut CampaignSummary) {
    summary.workload = Digest([1; 32]);
}

#[test]
fn absence_is_a_fix_only_in_enough_seeds() {
    assert_state(&[RED], Open);
    assert_state(&[RED, GREEN], Fixed);
    assert_state(&[RED, GREEN, RED], Open);
    assert_state(&[RED, SMALL], Unconfirmed);
    assert_state(&[&[RED][..], &[SMALL; 8]].concat(), Fixed);
    let rare = create_night(1, 1000);
    assert_state(&[&[rare][..], &[GREEN; 100]].concat(), Unconfirmed);
    // Neither an earlier, higher rate nor a chance hit in a small campaign is the problem's rate.
    assert_state(&[RED, rare, GREEN], Unconfirmed);
    let large = create_night(0, 50_000);
    let chance_hit = create_night(1, 20);
    assert_state(&[create_night(1, 50_000), chance_hit, large], Unconfirmed);
}

#[test]
fn absence_from_a_different_or_doubtful_campaign_is_no_fix() {
    let assert_change =
        |change, expected| assert_state(&[RED, GREEN.with_change(change)], expected);
    assert_change(use_other_workload, Open);
    assert_change(|it| it.build = BuildDigest([0; 32]), Open);
    assert_change(|it| it.unclassified_count = 1, Unconfirmed);
    assert_change(|it| it.exit_status = Some(3), Unconfirmed);
    assert_change(|it| it.exit_status = Some(4), Unconfirmed);
    assert_change(|it| it.counts.pass_count = 20, Unconfirmed);
    let revised = Night {
        is_current: false,
        ..GREEN
    };
    assert_state(&[RED, revised], Unconfirmed);
    let reverted = SMALL.with_change(|it| it.build = BuildDigest([0; 32]));
    assert_state(&[RED, GREEN, reverted], Open);
    let repeated = SMALL.with_change(|it| it.seeds.first = Seed(5000));
    assert_state(&[&[RED][..], &[repeated; 8]].concat(), Unconfirmed);
}

#[test]
fn known_failure_refutes_a_fix_but_confirms_none() {
    let pass_file = |it: &mut CampaignSummary| it.file_results.push((PROBLEM, FileResult::Passing));
    let passing = SMALL.with_change(pass_file);
    let failing = GREEN.with_change(|it| it.file_results.push((PROBLEM, FileResult::Failing)));
    let changed = SMALL.with_change(|it| it.file_results.push((PROBLEM, FileResult::Changed)));
    assert_unconfirmed_with_passing_file(&[RED, passing]);
    assert_state(&[RED, passing, GREEN], Fixed);
    // The team has moved the file to its regression tests.
    assert_unconfirmed_with_passing_file(&[RED, failing, passing, SMALL]);
    assert_state(&[RED, failing], Open);
    assert_state(&[RED, passing, failing], Open);
    assert_state(&[RED, passing, changed], Unconfirmed);
    assert_state(&[RED.with_change(pass_file), passing], Unconfirmed);
    let other_engine = SMALL.with_change(|it| {
        it.engine_name = "other".into();
        it.file_results.push((PROBLEM, FileResult::Passing));
    });
    assert_state(&[RED, other_engine], Open);
}

fn add_passing_file(summary: &mut CampaignSummary) {
    summary.file_results.push((PROBLEM, FileResult::Passing));
}

/// Attributes the campaign's failures to another problem.
fn replace_problem(summary: &mut CampaignSummary, symptom: u8, status: ProblemStatus) {
    let problem = &mut summary.problems[0];
    problem.id = ProblemId(8);
    problem.symptoms = vec![Digest([symptom; 32])];
    problem.status = status;
}

#[test]
fn failure_of_another_problem_with_the_symptom_prevents_a_fix() {
    let similar = RED.with_change(|it| replace_problem(it, 0, ProblemStatus::Known));
    assert_state(&[RED, similar], Unconfirmed);
    assert_state(&[RED, GREEN, similar], Unconfirmed);
    assert_state(&[RED, similar, GREEN], Fixed);
    let same_build = GREEN.with_change(|it| it.build = BuildDigest([1; 32]));
    assert_state(&[RED, similar, same_build], Unconfirmed);
    let with_file = RED.with_change(|it| {
        replace_problem(it, 0, ProblemStatus::Known);
        add_passing_file(it);
    });
    assert_state(&[RED, with_file], Unconfirmed);
}

#[test]
fn failure_that_may_mask_the_problem_leaves_only_its_file_as_evidence() {
    let masking = RED.with_change(|it| replace_problem(it, 1, ProblemStatus::New));
    assert_state(&[RED, masking], Unconfirmed);
    let examined = RED.with_change(|it| replace_problem(it, 1, ProblemStatus::Known));
    assert_state(&[RED, examined], Fixed);
    let with_file = RED.with_change(|it| {
        replace_problem(it, 1, ProblemStatus::New);
        add_passing_file(it);
    });
    assert_unconfirmed_with_passing_file(&[RED, with_file]);
}

#[test]
fn build_with_an_unattributed_failure_gives_no_evidence() {
    let same_build = GREEN.with_change(|it| {
        it.build = BuildDigest([1; 32]);
        add_passing_file(it);
    });
    let changes: [fn(&mut CampaignSummary); 4] = [
        |it| it.unclassified_count = 1,
        |it| it.counts.harness_error_count = 1,
        |it| it.exit_status = Some(3),
        |it| it.file_results.push((PROBLEM, FileResult::Changed)),
    ];
    for change in changes {
        assert_state(&[RED, SMALL.with_change(change), same_build], Unconfirmed);
    }
    let incomplete = SMALL.with_change(|it| {
        it.exit_status = Some(4);
        add_passing_file(it);
    });
    assert_state(&[RED, incomplete], Unconfirmed);
}

#[test]
fn file_result_applies_to_campaigns_without_a_gate() {
    let failing = SMALL.with_change(|it| it.file_results.push((PROBLEM, FileResult::Failing)));
    let same_build = GREEN.with_change(|it| it.build = BuildDigest([1; 32]));
    assert_state(&[RED, failing, same_build], Open);
    let [red, small] = [RED, SMALL].map(|it| it.with_change(add_passing_file));
    assert_state(&[red, RED, small], Unconfirmed);
}

#[test]
fn rate_counts_the_comparable_campaigns_from_the_first_occurrence_to_the_last() {
    let other = GREEN.with_change(use_other_workload);
    let problem = follow_problem(&[GREEN, RED, GREEN, other, create_night(10, 1000), GREEN]);
    assert_eq!((problem.failure_count, problem.seed_count), (60, 3000));
    assert_eq!(problem.rate, 0.02);
    assert_eq!(
        [problem.first_seen_at, problem.last_seen_at],
        ["1970-01-02T00:00:00Z", "1970-01-05T00:00:00Z"]
    );
}

#[test]
fn rate_is_a_lower_bound_if_its_seeds_have_unclassified_failures() {
    let [red, green] = [RED, GREEN].map(|it| it.with_change(|it| it.unclassified_count = 300));
    assert_eq!(follow_problem(&[red]).format_rate(), "≥ 5.0%");
    assert_eq!(follow_problem(&[RED, green, RED]).format_rate(), "≥ 3.3%");
    assert_eq!(follow_problem(&[green, RED, green]).format_rate(), "5.0%");

    let entries = [RED.to_entry(0), red.to_entry(1)];
    let history = create_history(&entries, Labels::default(), None, false);
    let occurrences = history.problems[0].occurrences.iter();
    let rates = Vec::from_iter(occurrences.map(|it| history.format_occurrence_rate(it)));
    assert_eq!(rates, ["5.0%", "≥ 5.0%"]);
}
