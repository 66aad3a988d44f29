//! The JSON Lines form of a trace record: one flat object, with the event's name in `event`.

use std::borrow::Cow;
use std::io::{self, Write};

use serde::Serialize;
use serde_json::{Map, Value};
use syncsim_core::id::NodeId;
use syncsim_core::trace::{TraceEvent, TraceRecord};

use crate::explanation::NumberedSteps;
use crate::text::escape_json;

const TRACE_LINE_VERSION: u32 = 1;

#[derive(Serialize)]
struct TraceJsonLine<'a> {
    event_index: u64,
    time_micros: u64,
    node: Option<NodeId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    process: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    client_kind: Option<&'a str>,
    event: String,
    #[serde(flatten)]
    fields: Map<String, Value>,
    version: u32,
}

pub fn write_trace_json(
    record: &TraceRecord<'_>,
    steps: &NumberedSteps,
    mut writer: impl Write,
) -> io::Result<()> {
    let mut event = record.event.clone();
    // As an array of numbers, a payload would be three times as long and slow to convert.
    let payload = match &mut event {
        TraceEvent::MessageSent { payload, .. }
        | TraceEvent::MessageDelivered { payload, .. }
        | TraceEvent::NotificationSent { payload }
        | TraceEvent::NotificationDelivered { payload } => {
            Some(std::mem::replace(payload, Cow::Borrowed(&[])))
        }
        _ => None,
    };
    let (name, mut fields) = match serde_json::to_value(&event)? {
        Value::String(name) => (name, Map::new()),
        Value::Object(variant) => match variant.into_iter().next() {
            Some((name, Value::Object(fields))) => (name, fields),
            _ => unreachable!("the variants of TraceEvent have named fields"),
        },
        _ => unreachable!("TraceEvent is externally tagged"),
    };
    if let Some(payload) = payload {
        fields.insert("payload".to_owned(), hex::encode(payload).into());
    }
    if let TraceEvent::Storage { content_hash, .. } = event {
        fields.insert(
            "content_hash".to_owned(),
            format!("{content_hash:016x}").into(),
        );
    }
    if let TraceEvent::Step { step } = event
        && let Some((_, step)) = steps.find_step(step)
    {
        fields.insert("action".to_owned(), serde_json::to_value(&step.action)?);
    }
    let line = TraceJsonLine {
        event_index: record.event_index,
        time_micros: record.time.0,
        node: record.node,
        process: record.process.as_deref(),
        client_kind: steps.find_client_kind(record.node),
        event: name,
        fields,
        version: TRACE_LINE_VERSION,
    };
    writeln!(writer, "{}", escape_json(&serde_json::to_string(&line)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn line_keeps_its_message_but_has_no_log_command() {
        let message = "a ##[error]b";
        let record = TraceRecord {
            event_index: 0,
            time: Default::default(),
            node: None,
            event: TraceEvent::Log {
                message: message.into(),
            },
            process: None,
        };
        let mut bytes = Vec::new();
        write_trace_json(&record, &NumberedSteps::default(), &mut bytes).unwrap();
        let line = String::from_utf8(bytes).unwrap();
        assert!(!line.contains("##"), "{line}");
        assert_eq!(
            serde_json::from_str::<Value>(&line).unwrap()["message"],
            message
        );
    }
}
