//! Folds the consecutive handlers of a trace in which a timer fires and only timers are set.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::{self, Write};

use syncsim_core::id::NodeId;
use syncsim_core::time::VirtualTime;
use syncsim_core::trace::{TraceEvent, TraceRecord};

use crate::text::{escape_control_characters, format_quantity, format_timestamp};

/// A line names this many of its timers, the most frequent first.
const MAX_NAMED_COUNT: usize = 4;

/// The handler of a timer, while it has had no effect.
struct IdleHandler {
    event_index: u64,
    time: VirtualTime,
    /// The timer's owner and name.
    label: String,
    lines: String,
}

/// Consecutive handlers without an effect.
struct IdleRun {
    first_handler: IdleHandler,
    last_event_index: u64,
    counts: BTreeMap<String, u64>,
}

#[derive(Default)]
pub struct IdleTimerWriter {
    handler: Option<IdleHandler>,
    run: Option<IdleRun>,
}

impl IdleTimerWriter {
    /// Writes `line`, which is the text of `record`, or holds it back.
    pub fn write_line(
        &mut self,
        record: &TraceRecord<'_>,
        line: impl Display,
        writer: &mut impl Write,
    ) -> io::Result<()> {
        // These have the index of the latest handler, without being its effects.
        let is_outside_handler = record.node.is_none()
            || matches!(
                record.event,
                TraceEvent::Step { .. }
                    | TraceEvent::MessageDelivered { .. }
                    | TraceEvent::SyncCompleted
            );
        if let Some(handler) = (self.handler)
            .take_if(|handler| is_outside_handler || handler.event_index != record.event_index)
        {
            self.add_idle_handler(handler);
        }
        match (&record.event, &mut self.handler) {
            (TraceEvent::TimerFired { name }, None) => {
                let node = record.node.map(|node| node.to_string());
                let owner = record
                    .process
                    .as_deref()
                    .filter(|_| record.node == Some(NodeId::Backend));
                self.handler = Some(IdleHandler {
                    event_index: record.event_index,
                    time: record.time,
                    label: format!(
                        "{name} of {}",
                        owner.or(node.as_deref()).unwrap_or_default()
                    ),
                    lines: format!("{line}\n"),
                });
            }
            (TraceEvent::TimerSet { .. }, Some(handler)) => handler.lines += &format!("{line}\n"),
            _ => {
                self.flush_lines(writer)?;
                writeln!(writer, "{line}")?;
            }
        }
        Ok(())
    }

    /// Writes all that is held back. Call it after the last record.
    pub fn flush_lines(&mut self, writer: &mut impl Write) -> io::Result<()> {
        if let Some(run) = self.run.take() {
            run.write_summary(writer)?;
        }
        (self.handler.take()).map_or(Ok(()), |handler| writer.write_all(handler.lines.as_bytes()))
    }

    fn add_idle_handler(&mut self, handler: IdleHandler) {
        let event_index = handler.event_index;
        let label = handler.label.clone();
        let run = self.run.get_or_insert(IdleRun {
            first_handler: handler,
            last_event_index: event_index,
            counts: BTreeMap::new(),
        });
        run.last_event_index = event_index;
        *run.counts.entry(label).or_default() += 1;
    }
}

impl IdleRun {
    fn write_summary(self, writer: &mut impl Write) -> io::Result<()> {
        let handler_count = self.counts.values().sum();
        if handler_count == 1 {
            return writer.write_all(self.first_handler.lines.as_bytes());
        }
        let mut counts = Vec::from_iter(self.counts);
        counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        let mut parts = Vec::from_iter(
            (counts.iter().take(MAX_NAMED_COUNT))
                .map(|(label, count)| format!("{count} × {label}")),
        );
        parts.extend((counts.len() > MAX_NAMED_COUNT).then(|| "…".to_owned()));
        writeln!(
            writer,
            "{:>7} {:>16} {:<10} {} fired without effect, up to event {}: {}",
            self.first_handler.event_index,
            format_timestamp(self.first_handler.time.0),
            "-",
            format_quantity(handler_count, "timer"),
            self.last_event_index,
            escape_control_characters(&parts.join(", "))
        )
    }
}
