//! What a client tells the oracles.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::sync::Arc;

use serde::Serialize;
use serde_json::json;
use syncsim_core::contract::AcknowledgementLevel;
use syncsim_core::engine::EngineError;
use syncsim_core::id::EditId;

/// Reports to the simulator. Clone it into any thread or task; none of its methods waits.
#[derive(Clone, Debug)]
pub struct Reporter(Arc<File>);

impl Reporter {
    pub(crate) fn new(channel: File) -> Self {
        Self(Arc::new(channel))
    }

    /// Promises that the edit is durable at `level`. Repeating it has no further effect.
    pub fn acknowledge_edit(&self, edit: EditId, level: AcknowledgementLevel) {
        self.send_message("acknowledge_edit", json!({"edit": edit, "level": level}));
    }

    /// Promises that the edit will be absent. The contract must set `rejects_edits`.
    pub fn reject_edit(&self, edit: EditId) {
        self.send_message("reject_edit", json!({"edit": edit}));
    }

    /// Tells the oracles that the edit waits until the client has finished starting.
    pub fn report_queued_edit(&self, edit: EditId) {
        self.send_message("report_queued_edit", json!({"edit": edit}));
    }

    /// Tells the oracles that a slow start begins or ends, during which reads may lack stored data.
    pub fn report_loading(&self, is_loading: bool) {
        self.send_message("report_loading", json!({"is_loading": is_loading}));
    }

    /// Fails the `engine_error` oracle if `condition` is false.
    pub fn assert_always(&self, name: &str, condition: bool) {
        self.send_message(
            "assert_always",
            json!({"name": name, "condition": condition}),
        );
    }

    /// Counts in the campaign's coverage how often `condition` held.
    pub fn assert_sometimes(&self, name: &str, condition: bool) {
        self.send_message(
            "assert_sometimes",
            json!({"name": name, "condition": condition}),
        );
    }

    /// Fails the `engine_error` oracle.
    pub fn report_error(&self, error: &EngineError) {
        self.send_message(
            "error",
            json!({"kind": error.get_kind(), "message": error.to_string()}),
        );
    }

    /// The host takes each write whole, so the lines of several threads do not mix.
    pub(crate) fn send_message(&self, key: &str, value: impl Serialize) {
        let mut line =
            serde_json::to_vec(&BTreeMap::from([(key, value)])).expect("the value is valid JSON");
        line.push(b'\n');
        (&*self.0)
            .write_all(&line)
            .expect("the process host accepts every write");
    }
}
