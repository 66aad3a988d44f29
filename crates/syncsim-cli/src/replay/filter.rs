//! Selects the records of a trace.
//!
//! Messages are opaque, so an edit is followed in two ways: through the messages that its handler
//! sent and all that those caused, and through any message that contains the edit's unique text.

use std::collections::HashSet;

use memchr::memmem::Finder;
use serde_json::Value;
use syncsim_core::id::{EditId, MessageKey, NotebookId};
use syncsim_core::trace::{TraceEvent, TraceRecord};

use crate::arguments::TraceFilterArguments;

/// Shorter strings would match unrelated messages.
const MIN_SEARCH_TEXT_BYTES: usize = 4;

pub struct TraceFilter<'a> {
    arguments: &'a TraceFilterArguments,
    selected_edits: HashSet<EditId>,
    selected_messages: HashSet<MessageKey>,
    edit_texts: Vec<Finder<'static>>,
    /// The index of the latest handler that a selected edit or message entered.
    selected_event_index: Option<u64>,
}

impl<'a> TraceFilter<'a> {
    pub fn new(arguments: &'a TraceFilterArguments) -> Self {
        Self {
            arguments,
            selected_edits: HashSet::new(),
            selected_messages: HashSet::new(),
            edit_texts: Vec::new(),
            selected_event_index: None,
        }
    }

    /// Returns true if no later record can be selected.
    pub fn is_exhausted(&self, record: &TraceRecord<'_>) -> bool {
        self.arguments
            .events
            .as_ref()
            .is_some_and(|range| record.event_index > *range.end())
    }

    /// Must be called for every record, in order.
    pub fn select_record(&mut self, record: &TraceRecord<'_>) -> bool {
        let TraceFilterArguments {
            nodes,
            notebooks,
            edits,
            events,
            log_only,
        } = self.arguments;
        (notebooks.is_empty() && edits.is_empty() || self.follow_edits(record))
            && (nodes.is_empty() || record.node.is_some_and(|node| nodes.contains(&node)))
            && events
                .as_ref()
                .is_none_or(|range| range.contains(&record.event_index))
            && (!log_only || matches!(record.event, TraceEvent::Log { .. }))
    }

    fn is_notebook_selected(&self, notebook: NotebookId) -> bool {
        self.arguments.notebooks.is_empty() || self.arguments.notebooks.contains(&notebook.0)
    }

    fn follow_edits(&mut self, record: &TraceRecord<'_>) -> bool {
        let edits = &self.arguments.edits;
        let is_in_selected_handler = self.selected_event_index == Some(record.event_index);
        let enters_handler = match &record.event {
            TraceEvent::Edit {
                id, notebook, edit, ..
            } => {
                let is_selected = self.is_notebook_selected(*notebook)
                    && (edits.is_empty() || edits.contains(&id.0));
                if is_selected && self.selected_edits.insert(*id) && !edits.is_empty() {
                    self.add_edit_texts(&serde_json::from_str(edit).unwrap_or_default());
                }
                is_selected
            }
            TraceEvent::MessageDelivered { message, .. } => {
                self.selected_messages.contains(message)
            }
            TraceEvent::MessageSent {
                message, payload, ..
            } => {
                let is_selected = is_in_selected_handler
                    || self
                        .edit_texts
                        .iter()
                        .any(|text| text.find(payload).is_some());
                if is_selected {
                    self.selected_messages.insert(*message);
                }
                return is_selected;
            }
            TraceEvent::MessageDropped { message, .. }
            | TraceEvent::MessageDuplicated { message, .. } => {
                return self.selected_messages.contains(message);
            }
            TraceEvent::Acknowledged { edit, .. } | TraceEvent::Rejected { edit } => {
                return self.selected_edits.contains(edit);
            }
            TraceEvent::Digest { notebook, .. } | TraceEvent::Read { notebook, .. } => {
                return edits.is_empty() && self.is_notebook_selected(*notebook);
            }
            TraceEvent::Step { .. } | TraceEvent::Phase { .. } => return false,
            _ => return is_in_selected_handler,
        };
        if enters_handler {
            self.selected_event_index = Some(record.event_index);
        }
        enters_handler
    }

    fn add_edit_texts(&mut self, value: &Value) {
        match value {
            Value::String(text) if text.len() >= MIN_SEARCH_TEXT_BYTES => {
                self.edit_texts.push(Finder::new(text).into_owned())
            }
            Value::Object(fields) => fields.values().for_each(|value| self.add_edit_texts(value)),
            Value::Array(values) => values.iter().for_each(|value| self.add_edit_texts(value)),
            _ => {}
        }
    }
}
