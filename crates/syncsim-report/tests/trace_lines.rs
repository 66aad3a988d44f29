//! The lines of a trace that depend on earlier records.

use syncsim_core::contract::Contract;
use syncsim_core::engine::ConnectionId;
use syncsim_core::id::{MessageKey, NodeId, Seed};
use syncsim_core::time::{VirtualDuration, VirtualTime};
use syncsim_core::trace::{TraceEvent, TraceRecord};
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_report::explanation::NumberedSteps;
use syncsim_report::idle_timers::IdleTimerWriter;
use syncsim_report::trace_annotation::TraceAnnotator;
use syncsim_report::trace_text::TraceLine;

/// The width of a line's event index, time and node.
const PREFIX_LENGTH: usize = 36;

/// Each event has its index, which is also its time, and its service.
fn format_events(events: Vec<(u64, &str, TraceEvent<'_>)>) -> Vec<String> {
    let plan = generate_plan(&Scenario::default(), &Contract::default(), Seed(0)).unwrap();
    let mut annotator = TraceAnnotator::default();
    let mut idle_timers = IdleTimerWriter::default();
    let mut output = Vec::new();
    for (event_index, process, event) in events {
        let record = TraceRecord {
            event_index,
            time: VirtualTime(event_index),
            node: Some(NodeId::Backend),
            event,
            process: Some(process.into()),
        };
        let line = TraceLine {
            record: &record,
            steps: &NumberedSteps::new(&plan),
            max_payload_bytes: 10,
            annotation: &annotator.annotate_record(&record),
        };
        idle_timers.write_line(&record, line, &mut output).unwrap();
    }
    idle_timers.flush_lines(&mut output).unwrap();
    let text = String::from_utf8(output).unwrap();
    Vec::from_iter(text.lines().map(|line| line[PREFIX_LENGTH..].to_owned()))
}

#[test]
fn message_names_its_connection_and_the_service_at_the_other_end() {
    let connection = ConnectionId(7);
    let message = TraceEvent::MessageSent {
        message: MessageKey(1),
        connection,
        to: NodeId::Backend,
        payload: b"hi".into(),
    };
    let connecting = TraceEvent::Connecting {
        connection,
        peer: NodeId::Backend,
        peer_process: Some("database".into()),
    };
    assert_eq!(
        format_events(vec![
            (0, "api", connecting),
            (1, "api", message.clone()),
            (2, "database", message)
        ]),
        [
            "[api] connecting to backend [database] (connection 7)",
            "[api] sent 0000000000000001 to backend [database] on connection 7, 2 bytes: hi",
            "[database] sent 0000000000000001 to backend [api] on connection 7, 2 bytes: hi",
        ]
    );
}

#[test]
fn syncs_that_overtake_each_other_name_their_files() {
    let start_sync = |file: &'static str, micros| TraceEvent::SyncStarted {
        is_blocking: false,
        file: Some(file.into()),
        duration: VirtualDuration(micros),
    };
    assert_eq!(
        format_events(vec![
            (0, "api", start_sync("table", 9)),
            (1, "api", start_sync("log", 2)),
            (3, "api", TraceEvent::SyncCompleted),
            (9, "api", TraceEvent::SyncCompleted),
        ]),
        [
            "[api] sync of table started",
            "[api] sync of log started",
            "[api] sync of log completed",
            "[api] sync of table completed",
        ]
    );
}

#[test]
fn only_consecutive_timers_without_effect_are_folded() {
    let fire_timer = |name: &'static str| TraceEvent::TimerFired { name: name.into() };
    let timer_set = TraceEvent::TimerSet {
        name: "poll".into(),
        delay: VirtualDuration(1),
    };
    assert_eq!(
        format_events(vec![
            (0, "api", fire_timer("poll")),
            (0, "api", timer_set.clone()),
            (1, "database", fire_timer("flush")),
            (2, "api", fire_timer("poll")),
            (3, "api", fire_timer("retry")),
            (3, "api", timer_set),
            (
                3,
                "api",
                TraceEvent::Log {
                    message: "late".into()
                }
            ),
            (4, "api", fire_timer("poll")),
        ]),
        [
            "3 timers fired without effect, up to event 2: 2 × poll of api, 1 × flush of database",
            "[api] timer retry fired",
            "[api] timer poll set to 1us",
            "[api] log: late",
            "[api] timer poll fired",
        ]
    );
}
