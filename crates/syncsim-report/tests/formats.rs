//! Engine text stays text in HTML and XML, and diagrams show what matters.

mod fixture;

use proptest::prelude::*;
use syncsim_core::contract::EditKind;
use syncsim_core::id::{ClientId, EditId, MessageKey, NodeId, NotebookId};
use syncsim_core::result::{HarnessErrorReason, Oracle, Violation};
use syncsim_core::trace::{DropCause, TraceEvent, TraceRecord};
use syncsim_report::comparison::ProblemStatus;
use syncsim_report::diagram::{Diagram, Timeline};
use syncsim_report::junit::write_junit_report;
use syncsim_report::problem::{FailureStatus, MaskedHarnessError};
use syncsim_report::summary::{CampaignOutcome, Summary};
use syncsim_report::text::escape_control_characters;
use syncsim_report::timeline::list_timeline_lines;
use syncsim_report::trace_text::EventText;

use crate::fixture::*;

/// A witness that the plan does not have.
const NEW_CLIENT: ClientId = ClientId(9);

fn create_witness_edit() -> TraceRecord<'static> {
    let event = TraceEvent::Edit {
        id: EditId(5),
        notebook: NotebookId(0),
        kind: std::borrow::Cow::Owned(EditKind::CreateNote),
        target: None,
        edit: "{}".into(),
    };
    create_record(CLIENT, event)
}

fn render_junit(summary: &Summary) -> String {
    let mut bytes = Vec::new();
    write_junit_report(summary, &mut bytes).unwrap();
    String::from_utf8(bytes).unwrap()
}

fn render_diagram(records: &[TraceRecord<'_>]) -> String {
    let mut violation = Violation::new(Oracle::Recovery, "kind", "message");
    violation.witness.edit = Some(EditId(5));
    violation.witness.clients = vec![NEW_CLIENT];
    let mut timeline = Timeline::new(&create_plan(EditKind::CreateNote), &violation);
    records
        .iter()
        .for_each(|record| timeline.add_record(record));
    Diagram::from_timeline(&timeline).to_string()
}

fn count_class(svg: &str, class: &str) -> usize {
    let document = roxmltree::Document::parse(svg).unwrap();
    let wide_layout = document.root_element().first_element_child().unwrap();
    wide_layout
        .descendants()
        .filter(|node| node.attribute("class") == Some(class))
        .count()
}

fn create_heartbeat(key: u64) -> Vec<TraceRecord<'static>> {
    let timer = create_record(
        CLIENT,
        TraceEvent::TimerFired {
            name: "heartbeat".into(),
        },
    );
    [timer]
        .into_iter()
        .chain(create_message(key, b"ping"))
        .collect()
}

fn generate_hostile_text() -> impl Strategy<Value = String> {
    let fragment = prop_oneof![
        any::<char>().prop_map(|character| character.to_string().replace('`', "")),
        "[<>&\"']",
        Just(HOSTILE_TEXT.to_owned())
    ];
    prop::collection::vec(fragment, 1..8)
        .prop_map(|fragments| format!("text{}", fragments.concat()))
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn engine_text_adds_no_markup_to_the_page(text in generate_hostile_text()) {
        let count_markup = |text: &str| {
            let mut summary = create_summary(text, 1);
            add_known_failures(&mut summary, text);
            let page = render_html(&summary, &create_details(&summary, text)) + &render_comparison(text);
            // The number of a banner's rows depends on the length of its text.
            let (banners, lines): (Vec<_>, Vec<_>) = page.split('\n').partition(|line| line.starts_with("<g class=\"banner"));
            for banner in banners {
                assert_eq!(roxmltree::Document::parse(banner).unwrap().descendants().filter(|node| node.is_element()).count(), 5);
            }
            let page = lines.concat();
            let has_control_character = page.contains(|character: char| character == '\u{202e}' || character.is_control());
            (['<', '>', '"', '\''].map(|character| page.matches(character).count()), has_control_character)
        };
        prop_assert_eq!(count_markup(&text), (count_markup("plain").0, false));
    }

    #[test]
    fn junit_is_well_formed_and_keeps_the_message(text in generate_hostile_text()) {
        let xml = render_junit(&create_summary(&text, 2));
        let document = roxmltree::Document::parse(&xml).unwrap();
        let root = document.root_element();
        prop_assert_eq!(["tests", "failures", "errors"].map(|name| root.attribute(name)), [Some("6"), Some("2"), Some("1")]);
        prop_assert_eq!(root.attribute("skipped"), None);
        let failure = document.descendants().find(|node| node.has_tag_name("failure")).unwrap();
        prop_assert_eq!(failure.attribute("message").unwrap(), escape_control_characters(&text));
    }
}

#[test]
fn diagram_stops_collecting_an_endless_log() {
    let mut timeline = Timeline::new(
        &create_plan(EditKind::CreateNote),
        &Violation::new(Oracle::Model, "kind", "message"),
    );
    let mut record = create_heartbeat(0).remove(0);
    record.event = TraceEvent::Log {
        message: "x".repeat(5_000).into(),
    };
    (0..20_000).for_each(|_| timeline.add_record(&record));
    assert!(timeline.is_truncated());
    assert!(Diagram::from_timeline(&timeline).to_string().len() < 2 << 20);
}

#[test]
fn campaign_that_checked_nothing_is_a_harness_error_in_every_format() {
    let mut summary = create_summary("notebook", 0);
    summary.harness_error_count = 0;
    summary.harness_error_groups.clear();
    summary.coverage.required_edit_count = 5;
    for (checked_edit_count, expected) in [
        (0, CampaignOutcome::HarnessError),
        (1, CampaignOutcome::Pass),
    ] {
        summary.coverage.checked_edit_count = checked_edit_count;
        assert_eq!(summary.get_outcome(), expected);
        for text in [
            render_html(&summary, &Default::default()),
            render_junit(&summary),
        ] {
            assert_eq!(text.contains("checked nothing"), checked_edit_count == 0);
        }
    }
}

#[test]
fn excused_edits_are_counted_in_every_format() {
    let mut summary = create_summary("notebook", 0);
    for count in [0, 7] {
        summary.coverage.excused_edit_count = count;
        for text in [
            render_html(&summary, &Default::default()),
            render_junit(&summary),
        ] {
            assert_eq!(
                text.contains(&format!("{count} acknowledged edits excused")),
                count > 0
            );
        }
    }
}

#[test]
fn every_format_says_what_was_not_judged() {
    let mut summary = create_summary("notebook", 0);
    summary.coverage.required_edit_count = 90;
    summary.coverage.excused_edit_counts = [("crash".into(), 7), ("revocation".into(), 3)].into();
    summary.coverage.judged_read_count = 48;
    summary.coverage.excused_read_counts = [("invalid_move".into(), 2)].into();
    let html = render_html(&summary, &Default::default());
    assert!(html.contains("invalid_move"));
    for text in [html, render_junit(&summary)] {
        assert!(text.contains("not judged: 10 of 100 edits and 2 of 50 reads"));
    }
}

#[test]
fn incomplete_and_convergence_only_campaigns_are_labeled() {
    let mut summary = create_summary("engine", 0);
    let render_all = |summary: &Summary| {
        [
            render_html(summary, &Default::default()),
            render_junit(summary),
        ]
        .map(|text| text.to_lowercase())
    };
    for text in render_all(&summary) {
        assert!(!text.contains("convergence only") && !text.contains("incomplete"));
    }
    (summary.complete, summary.engine.checks_convergence_only) = (false, true);
    for text in render_all(&summary) {
        assert!(text.contains("convergence only") && text.contains("incomplete"));
    }
}

#[test]
fn payload_with_a_line_break_is_text_on_one_line() {
    let cases: [(&[u8], &str); 3] = [
        (b"A", "1 byte: A"),
        (b"Q\n{\"a\":1}", r#"9 bytes: Q\n{"a":1}"#),
        (b"\0\"", r#"2 bytes: \x00\""#),
    ];
    for (bytes, expected) in cases {
        let mut records = create_heartbeat(0).into_iter();
        let text = records.find_map(|mut record| {
            let TraceEvent::MessageSent { payload, .. } = &mut record.event else {
                return None;
            };
            *payload = bytes.into();
            Some(EventText(&record.event).to_string())
        });
        assert!(text.as_ref().unwrap().ends_with(expected), "{text:?}");
    }
}

#[test]
fn idle_heartbeats_collapse_into_one_line() {
    let svg = render_diagram(&(0..1_000).flat_map(create_heartbeat).collect::<Vec<_>>());
    assert_eq!(count_class(&svg, "arrow plain"), 0);
    assert!(
        svg.contains("1,000 messages without effect (timer: heartbeat)"),
        "{svg}"
    );
}

#[test]
fn timer_traffic_is_shown_if_it_writes_or_meets_a_fault() {
    let write = TraceEvent::Storage {
        operation: "write".into(),
        file: "log".into(),
        offset: 0,
        length: 1,
        content_hash: 0,
    };
    let mut records = create_heartbeat(0);
    records.push(create_record(NodeId::Backend, write));
    records.extend(create_heartbeat(1).into_iter().take(2));
    records.push(create_record(
        CLIENT,
        TraceEvent::MessageDropped {
            message: MessageKey(1),
            to: NodeId::Backend,
            cause: DropCause::Fault,
        },
    ));
    let mut duplicated = create_heartbeat(2);
    duplicated.insert(
        2,
        create_record(
            CLIENT,
            TraceEvent::MessageDuplicated {
                message: MessageKey(2),
                to: NodeId::Backend,
            },
        ),
    );
    duplicated.push(duplicated[3].clone());
    records.extend(duplicated);
    let svg = render_diagram(&records);
    assert_eq!(
        [
            "arrow plain",
            "arrow dropped",
            "arrow duplicate",
            "banner omission"
        ]
        .map(|class| count_class(&svg, class)),
        [2, 1, 1, 0]
    );
}

#[test]
fn outages_and_the_witness_are_marked() {
    let events = [
        TraceEvent::ConnectivityChanged { is_online: false },
        TraceEvent::Crashed,
        TraceEvent::Started,
    ];
    let svg = render_diagram(&events.map(|event| create_record(CLIENT, event)));
    assert_eq!(
        ["band offline", "band stopped", "note fault"].map(|class| count_class(&svg, class)),
        [1, 1, 1]
    );
    let mut records = vec![create_witness_edit()];
    records.extend((0..40).flat_map(|key| create_message(key, b"edit")));
    let svg = render_diagram(&records);
    assert_eq!(
        ["note edit witness", "arrow witness"].map(|class| count_class(&svg, class)),
        [1, 40]
    );
}

#[test]
fn endless_trace_gives_a_bounded_diagram() {
    let svg = render_diagram(
        &(0..150_000)
            .flat_map(|key| create_message(key, b"again"))
            .collect::<Vec<_>>(),
    );
    assert!(count_class(&svg, "arrow plain") < 300);
    assert!(svg.contains("events not shown") && svg.contains("The trace continues"));
}

#[test]
fn long_diagram_keeps_the_witness_edit() {
    let mut records: Vec<_> = (0..500)
        .flat_map(|key| create_message(key, b"before"))
        .collect();
    records.push(create_witness_edit());
    records.push(create_record(CLIENT, TraceEvent::Resumed));
    records.extend((500..1_000).flat_map(|key| create_message(key, b"after")));
    let svg = render_diagram(&records);
    assert_eq!(
        ["note edit witness", "banner omission"].map(|class| count_class(&svg, class)),
        [1, 2]
    );
}

#[test]
fn new_client_and_each_process_have_a_lane() {
    let create_tab_record = |name: &'static str, event| TraceRecord {
        process: Some(name.into()),
        ..create_record(CLIENT, event)
    };
    let svg = render_diagram(&[
        create_tab_record("tab-1", TraceEvent::Started),
        create_tab_record("tab-2", TraceEvent::Frozen),
        create_tab_record(
            "tab-1",
            TraceEvent::ConnectivityChanged { is_online: false },
        ),
        create_record(NEW_CLIENT.into(), TraceEvent::Crashed),
    ]);
    let classes = [
        "lifeline",
        "process",
        "band suspended",
        "band offline",
        "band stopped",
    ];
    assert_eq!(
        classes.map(|class| count_class(&svg, class)),
        [4, 2, 1, 2, 1]
    );
    assert!(svg.contains(">client 9<"));
}

#[test]
fn heading_of_an_incomplete_campaign_has_the_worst_news_first() {
    let mut summary = create_summary("engine", 2);
    summary.complete = false;
    let page = render_html(&summary, &Default::default());
    assert!(page.contains("<title>HARNESS ERROR, FAIL, INCOMPLETE: engine"));
    assert!(
        page.contains("1 harness error (nondeterminism) and 2 problems in 32 failing seeds</h1>")
    );
    assert!(page.contains("Incomplete: every seed has a verdict"));
    assert!(page.find("id=\"harness-errors\"") < page.find("id=\"problems\""));
}

#[test]
fn report_names_the_run_and_has_steps_for_every_group() {
    let summary = create_summary("nightly", 300);
    let page = render_html(&summary, &create_details(&summary, "nightly"));
    assert!(page.contains("<b>nightly</b>") && page.contains("2026-03-01 02:00:00 UTC"));
    assert_eq!(page.matches("<ol class=\"steps\">").count(), 600);
    assert!(page.contains("registers: causal; scope: per_field"));
}

/// Returns the summary of a campaign that its gate accepts.
fn create_accepted_summary() -> Summary {
    let mut summary = create_summary("text", 1);
    add_known_failures(&mut summary, "text");
    summary.harness_error_count = 0;
    summary.harness_error_groups.clear();
    summary.pass_count = summary.seed_count - summary.fail_count;
    summary.coverage.required_edit_count = 1;
    summary.coverage.checked_edit_count = 1;
    assert_eq!(summary.get_outcome(), CampaignOutcome::KnownFailures);
    summary
}

#[test]
fn known_failure_does_not_hide_that_nothing_was_checked() {
    let mut summary = create_accepted_summary();
    summary.coverage.required_edit_count = 0;
    summary.coverage.checked_edit_count = 0;
    let tally = &mut summary.known_failures.as_mut().unwrap().tally;
    (tally.cleared_seed_count, tally.cleared_edits) =
        (tally.cleared_seed_count.max(1), Some(Default::default()));
    assert_eq!(summary.get_outcome(), CampaignOutcome::HarnessError);
    assert!(render_junit(&summary).contains("vacuous_campaign"));

    let tally = &mut summary.known_failures.as_mut().unwrap().tally;
    let edits = tally.cleared_edits.as_mut().unwrap();
    (edits.required_edit_count, edits.checked_edit_count) = (1, 1);
    assert_eq!(summary.get_outcome(), CampaignOutcome::KnownFailures);

    // The summary of 0.2.0 has no such counts.
    summary.known_failures.as_mut().unwrap().tally.cleared_edits = None;
    assert_eq!(summary.get_outcome(), CampaignOutcome::KnownFailures);
}

#[test]
fn masked_harness_error_is_an_error_in_every_format() {
    let mut summary = create_accepted_summary();
    let known_failures = summary.known_failures.as_mut().unwrap();
    known_failures.tally.harness_error_seed_count = 1;
    known_failures
        .masked_harness_errors
        .push(MaskedHarnessError {
            reason: HarnessErrorReason::HandlerTimeout,
            message: "the engine exceeded 1s".to_owned(),
            seeds: vec![summary.first_seed],
            failure_file: "masked_failures/0-1.json".to_owned(),
        });
    assert_eq!(summary.get_outcome(), CampaignOutcome::HarnessError);
    assert!(!summary.is_vacuous());
    assert!(render_junit(&summary).contains("<error message=\"A known failure masks"));
    let page = render_html(&summary, &create_details(&summary, "text"));
    assert!(page.contains("HARNESS ERROR") && page.contains("masked_failures/0-1.json"));
}

#[test]
fn seeds_that_were_not_shrunk_are_no_certain_part_of_a_problem() {
    let mut summary = create_summary("text", 2);
    summary.failure_groups[1].step_count = None;
    summary.problems.truncate(1);
    summary.problems[0].groups = vec![0, 1];
    summary.problems[0].failure_count = 32;
    let page = render_html(&summary, &create_details(&summary, "text"));
    for text in [page, render_junit(&summary)] {
        assert!(text.contains("16 seeds and up to 16 more"));
    }
}

#[test]
fn headline_counts_no_variant_as_a_new_problem() {
    let mut summary = create_summary("text", 3);
    add_known_failures(&mut summary, "text");
    summary.problems[1].variant_of = None;
    summary.problems[2].variant_of = Some(summary.problems[1].id.clone());
    let page = render_html(&summary, &create_details(&summary, "text"));
    assert!(page.contains("2 problems with 1 variant, 1 new"));
}

#[test]
fn regression_has_the_text_that_the_filter_for_new_problems_matches() {
    let mut summary = create_summary("text", 2);
    add_known_failures(&mut summary, "text");
    summary.problems[1].status = Some(FailureStatus::Regression);
    let page = render_html(&summary, &create_details(&summary, "text"));
    assert!(page.contains(">new regression<"));
}

#[test]
fn comparison_shows_an_old_count_only_for_the_single_problem_that_continues_it() {
    assert!(render_statuses("text", [ProblemStatus::Persisting]).contains("before 343"));
    assert!(!render_statuses("text", [ProblemStatus::Persisting; 2]).contains("before 343"));
}

#[test]
fn timeline_is_a_table_in_the_terminal_and_a_chart_in_the_page() {
    let mut summary = create_summary("notebook", 1);
    let expected_lines = [
        "Time: 1.60 times the limit of 1.2s (5.0s of CPU time on 4 cores); 1 of 3 workers left; 1 change of leader",
        "  Phase        half     90%    last  Last task",
        "  execution    1.0s    1.5s    2.0s  more work (seed 16, 1.5s)",
        "  analysis                     4.0s",
        "  Until 1.5s: 75% computing, 0% sending, 0% on disk, 25% waiting (20% for a task, 5% for a build)",
        "  CPU time: notebook 5.0s, lost 500ms",
        "  notebook",
    ];
    let timeline = summary.timeline.as_ref().unwrap();
    assert_eq!(
        list_timeline_lines(timeline, summary.total_seconds),
        expected_lines
    );
    let details = create_details(&summary, "notebook");
    // In the second of four seconds, three idle cores are stacked on one of four.
    let idle_area = r#"<path class="use-task" d="M25.00 75.0V0.0H50.00V75.0z">"#;
    assert!(render_html(&summary, &details).contains(idle_area));
    summary.timeline = None;
    assert!(!render_html(&summary, &details).contains("Where the time went"));
}
