//! The text form of a trace record.

use std::fmt::{self, Display, Formatter};

use syncsim_core::engine::CloseReason;
use syncsim_core::id::{NodeId, TraceHash};
use syncsim_core::result::{Fingerprint, Outcome};
use syncsim_core::trace::{DropCause, TraceEvent, TraceRecord};
use syncsim_runner::Divergence;

use crate::explanation::{NumberedSteps, format_step_id};
use crate::payload_text::PayloadPreview;
use crate::text::get_level_name;
use crate::text::{escape_control_characters, escape_lines, format_timestamp};
use crate::trace_annotation::Annotation;

/// The number of payload bytes that a line shows. JSON Lines output has all of them.
pub const DEFAULT_MAX_PAYLOAD_BYTES: usize = 128;

/// Displays a record on one line: event index, virtual time, node and event. A log message has one
/// such line for each of its own.
pub struct TraceLine<'a> {
    pub record: &'a TraceRecord<'a>,
    /// The plan's steps, which describe a `Step` record.
    pub steps: &'a NumberedSteps,
    pub max_payload_bytes: usize,
    pub annotation: &'a Annotation,
}

/// Displays an event without its time and node.
pub struct EventText<'a>(pub &'a TraceEvent<'a>);

impl Display for TraceLine<'_> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let record = self.record;
        let node = record
            .node
            .map_or_else(|| "-".to_owned(), |node| node.to_string());
        let time = format_timestamp(record.time.0);
        let process = (record.process.as_deref()).map_or_else(String::new, |name| {
            format!("[{}] ", escape_control_characters(name))
        });
        let kind = self.steps.find_client_kind(record.node);
        let kind = kind.map_or_else(String::new, |name| format!("[{name}] "));
        let prefix = format_args!(
            "{:>7} {time:>16} {node:<10} {kind}{process}",
            record.event_index
        );
        if let TraceEvent::Log { message } = &record.event
            && message.contains('\n')
        {
            return formatter.write_str(&escape_lines(message, &format!("{prefix}log: ")));
        }
        formatter.write_fmt(prefix)?;
        if let TraceEvent::Step { step: id } = record.event
            && let Some((number, step)) = self.steps.find_step(id)
        {
            if id != step.id {
                return write!(formatter, "step {number}: continues with edit {}", id.0);
            }
            return write!(
                formatter,
                "step {number}: {}{}",
                escape_control_characters(&self.steps.describe_step(step)),
                format_step_id(step.id, number)
            );
        }
        EventText(&record.event).write_event(formatter, self.max_payload_bytes, self.annotation)
    }
}

impl Display for EventText<'_> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.write_event(formatter, DEFAULT_MAX_PAYLOAD_BYTES, &Annotation::default())
    }
}

impl EventText<'_> {
    fn write_event(
        &self,
        formatter: &mut Formatter<'_>,
        max_payload_bytes: usize,
        annotation: &Annotation,
    ) -> fmt::Result {
        let escape = escape_control_characters;
        let preview = |payload| PayloadPreview {
            payload,
            decoded_payload: annotation.decoded_payload.as_deref(),
            max_size_bytes: max_payload_bytes,
        };
        let describe_peer =
            |node: &NodeId| describe_process(*node, annotation.peer_process.as_deref());
        match self.0 {
            TraceEvent::Step { step } => write!(formatter, "plan step with ID {} is due", step.0),
            TraceEvent::Started => formatter.write_str("started"),
            TraceEvent::Crashed => formatter.write_str("crashed"),
            TraceEvent::Wiped => formatter.write_str("wiped"),
            TraceEvent::Restored => formatter.write_str("restored from a backup"),
            TraceEvent::AccessChanged {
                client,
                notebook,
                is_member,
            } => {
                let verb = if *is_member { "joined" } else { "left" };
                write!(formatter, "told that {client} {verb} {notebook}")
            }
            TraceEvent::ErrorResponse { connection, status } => {
                write!(formatter, "got {status} on connection {}", connection.0)
            }
            TraceEvent::StaleResponse { connection } => {
                write!(
                    formatter,
                    "got a cached response on connection {}",
                    connection.0
                )
            }
            TraceEvent::AlteredResponse { connection } => {
                write!(
                    formatter,
                    "got a captive portal's page on connection {}",
                    connection.0
                )
            }
            TraceEvent::SyncStatusReported { status } => write!(formatter, "status: {status}"),
            TraceEvent::Upgraded { version_age: 0 } => {
                formatter.write_str("upgraded to the newest version")
            }
            TraceEvent::Upgraded { version_age } => {
                write!(formatter, "upgraded to previous version {version_age}")
            }
            TraceEvent::PartitionChanged {
                is_partitioned: true,
            } => formatter.write_str("partitioned from the other services"),
            TraceEvent::PartitionChanged {
                is_partitioned: false,
            } => formatter.write_str("partition ended"),
            TraceEvent::StorageFailed { operation, error } => {
                write!(formatter, "{} failed: {}", escape(operation), escape(error))
            }
            TraceEvent::UnsyncedWritesDropped => formatter.write_str("unsynced writes dropped"),
            TraceEvent::Exited => formatter.write_str("exited"),
            TraceEvent::Cloned { source } => {
                write!(formatter, "got a copy of the disk of {source}")
            }
            TraceEvent::ThreadPaused {
                thread_id,
                call_name,
                is_before,
                duration,
            } => {
                let position = if *is_before { "before" } else { "after" };
                write!(
                    formatter,
                    "thread {thread_id} is paused for {duration} {position} `{call_name}`"
                )
            }
            TraceEvent::AppStateChanged {
                is_background: true,
                remaining_time,
            } => write!(formatter, "in the background, with {remaining_time} left"),
            TraceEvent::AppStateChanged { .. } => formatter.write_str("in the foreground"),
            TraceEvent::QueryChanged {
                notebook,
                prefixes: Some(prefixes),
            } => write!(
                formatter,
                "subscribed to the prefixes {prefixes:?} in {notebook}"
            ),
            TraceEvent::QueryChanged { notebook, .. } => {
                write!(formatter, "subscribed to all of {notebook}")
            }
            TraceEvent::Evicted => formatter.write_str("storage evicted"),
            TraceEvent::Closed => formatter.write_str("tab closed"),
            TraceEvent::Frozen => formatter.write_str("tab frozen"),
            TraceEvent::Unfrozen => formatter.write_str("tab resumed"),
            TraceEvent::NotificationSent { payload } => write!(
                formatter,
                "notified the other processes, {}",
                preview(payload)
            ),
            TraceEvent::NotificationDelivered { payload } => {
                write!(formatter, "received a notification, {}", preview(payload))
            }
            TraceEvent::Suspended => formatter.write_str("suspended"),
            TraceEvent::Resumed => formatter.write_str("resumed"),
            TraceEvent::ConnectivityChanged { is_online: true } => formatter.write_str("online"),
            TraceEvent::ConnectivityChanged { is_online: false } => formatter.write_str("offline"),
            TraceEvent::Edit {
                id, notebook, edit, ..
            } => {
                write!(formatter, "{id} in {notebook}: {}", escape(edit))
            }
            TraceEvent::Acknowledged { edit, level } => {
                write!(
                    formatter,
                    "acknowledged {edit} ({})",
                    get_level_name(*level)
                )
            }
            TraceEvent::Rejected { edit } => write!(formatter, "rejected {edit}"),
            TraceEvent::Connecting {
                connection,
                peer,
                peer_process,
            } => {
                let peer = describe_process(*peer, peer_process.as_deref());
                write!(
                    formatter,
                    "connecting to {peer} (connection {})",
                    connection.0
                )
            }
            TraceEvent::ConnectionOpened { connection, peer } => {
                let peer = describe_peer(peer);
                write!(formatter, "connection {} with {peer} opened", connection.0)
            }
            TraceEvent::ConnectionClosed {
                connection,
                peer,
                reason,
            } => {
                let peer = describe_peer(peer);
                let reason = describe_close_reason(*reason);
                write!(
                    formatter,
                    "connection {} with {peer} {reason}",
                    connection.0
                )
            }
            TraceEvent::MessageSent {
                message,
                to,
                payload,
                connection,
            } => {
                let to = describe_peer(to);
                write!(
                    formatter,
                    "sent {message} to {to} on connection {}, {}",
                    connection.0,
                    preview(payload)
                )
            }
            TraceEvent::MessageDelivered {
                message,
                from,
                payload,
                connection,
            } => {
                let from = describe_peer(from);
                write!(
                    formatter,
                    "received {message} from {from} on connection {}, {}",
                    connection.0,
                    preview(payload)
                )
            }
            TraceEvent::MessageDropped { message, to, cause } => {
                write!(
                    formatter,
                    "message {message} to {to} {}",
                    describe_drop(*cause)
                )
            }
            TraceEvent::MessageDuplicated { message, to } => {
                write!(formatter, "message {message} to {to} duplicated")
            }
            TraceEvent::TimerSet { name, delay } => {
                write!(formatter, "timer {} set to {delay}", escape(name))
            }
            TraceEvent::TimerFired { name } => write!(formatter, "timer {} fired", escape(name)),
            TraceEvent::Storage {
                operation,
                file,
                offset,
                length,
                content_hash,
            } => write!(
                formatter,
                "storage {} {}, offset {offset}, length {length}, hash {content_hash:016x}",
                escape(operation),
                escape(file)
            ),
            TraceEvent::SyncStarted {
                is_blocking, file, ..
            } => {
                let suffix = if *is_blocking { " (blocking)" } else { "" };
                write!(
                    formatter,
                    "{} started{suffix}",
                    describe_sync(file.as_deref())
                )
            }
            TraceEvent::SyncCompleted => {
                write!(
                    formatter,
                    "{} completed",
                    describe_sync(annotation.synced_file.as_deref())
                )
            }
            TraceEvent::FaultPoint { name } => {
                write!(formatter, "fault point {} fired", escape(name))
            }
            TraceEvent::Phase { name } => write!(formatter, "settlement phase: {}", escape(name)),
            TraceEvent::Digest { notebook, digest } => {
                write!(formatter, "digest of {notebook}: {digest}")
            }
            TraceEvent::Read {
                notebook,
                item_count,
            } => {
                let noun = if *item_count == 1 { "item" } else { "items" };
                write!(formatter, "read {notebook}: {item_count} {noun}")
            }
            TraceEvent::Log { message } => write!(formatter, "log: {}", escape(message)),
        }
    }
}

fn describe_process(node: NodeId, process: Option<&str>) -> String {
    match process {
        Some(name) => format!("{node} [{}]", escape_control_characters(name)),
        None => node.to_string(),
    }
}

fn describe_sync(file: Option<&str>) -> String {
    match file {
        Some(name) => format!("sync of {}", escape_control_characters(name)),
        None => "sync".into(),
    }
}

/// Returns the outcome with its oracle or reason, and the trace hash.
pub fn describe_result(outcome: &Outcome, trace_hash: TraceHash) -> String {
    <Fingerprint>::new(outcome, trace_hash).to_string()
}

pub fn describe_divergence_location(divergence: &Divergence) -> String {
    let Divergence {
        event_index,
        time,
        node,
        handler,
        ..
    } = divergence;
    let handler = fmt::from_fn(|formatter| serde::Serialize::serialize(handler, formatter));
    let time = format_timestamp(time.0);
    let location = format!("event {event_index} at {time}, in the {handler} handler of {node}");
    // The lines of two long messages look equal if they differ only beyond the preview.
    match divergence
        .records
        .each_ref()
        .map(|record| record.as_ref().map(|record| &record.event))
    {
        [
            Some(TraceEvent::MessageSent { payload: first, .. }),
            Some(TraceEvent::MessageSent {
                payload: second, ..
            }),
        ] if first != second => {
            let offset = first
                .iter()
                .zip(second.iter())
                .take_while(|(first, second)| first == second)
                .count();
            format!("{location}; the payloads differ from byte {offset} on")
        }
        _ => location,
    }
}

/// Describes one execution's version of the first differing record.
pub fn describe_divergence_record(record: &Option<TraceRecord<'_>>) -> String {
    record
        .as_ref()
        .map_or("the trace ends".to_owned(), |record| {
            let node = record.node.map_or(String::new(), |node| format!(" {node}"));
            format!(
                "{}{node}: {}",
                format_timestamp(record.time.0),
                EventText(&record.event)
            )
        })
}

pub(crate) fn describe_close_reason(reason: Option<CloseReason>) -> &'static str {
    match reason {
        None => "closed",
        Some(CloseReason::Unreachable) => "failed: unreachable",
        Some(CloseReason::ClosedByPeer) => "closed by the peer",
        Some(CloseReason::Reset) => "reset",
        Some(CloseReason::TimedOut) => "timed out",
    }
}

pub(crate) fn describe_drop(cause: DropCause) -> &'static str {
    match cause {
        DropCause::Fault => "dropped",
        DropCause::Disconnected => "lost with its connection",
    }
}

#[cfg(test)]
mod tests {
    use syncsim_core::contract::Contract;
    use syncsim_core::id::Seed;
    use syncsim_core::time::VirtualTime;
    use syncsim_generator::generate_plan;
    use syncsim_generator::scenario::Scenario;

    use super::*;

    #[test]
    fn each_line_of_a_log_message_has_the_prefix_of_its_record() {
        let plan = generate_plan(&Scenario::default(), &Contract::default(), Seed(0)).unwrap();
        let message = "Outbox {\r\n  length: 2\x1b\n}\n".into();
        let line = TraceLine {
            annotation: &Annotation::default(),
            record: &TraceRecord {
                process: None,
                event_index: 7,
                time: VirtualTime(0),
                node: Some(NodeId::Backend),
                event: TraceEvent::Log { message },
            },
            steps: &NumberedSteps::new(&plan),
            max_payload_bytes: 0,
        };
        let expected = ["Outbox {", r"  length: 2\u{1b}", "}"]
            .map(|text| format!("      7     00:00:00.000 backend    log: {text}"));
        assert_eq!(line.to_string(), expected.join("\n"));
    }
}
