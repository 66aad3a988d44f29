//! The history file: each batch that the worker sends and each confirmation, as JSON Lines.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::json;
use syncsim_farm::message::ExchangeRequest;
use syncsim_farm::record::RecordBatch;

use crate::backend::ExchangeEvent;

const HISTORY_VERSION: u32 = 1;

pub(super) struct HistoryFile {
    file: File,
}

/// The farm does not save the batches of task queues.
fn list_saved_batches(request: &ExchangeRequest) -> impl Iterator<Item = &RecordBatch> {
    (request.batches.iter()).filter(|batch| !batch.campaign.is_queue())
}

impl HistoryFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self {
            file: File::options().create(true).append(true).open(path)?,
        })
    }

    /// Writes a line with one system call, so that workers can share the file.
    pub fn append_event(&self, event: ExchangeEvent<'_>) {
        let (request, mut line) = match event {
            ExchangeEvent::Sent(request) => (
                request,
                json!({"event": "sent", "batches": Vec::from_iter(list_saved_batches(request))}),
            ),
            ExchangeEvent::Confirmed(request, log_id) => {
                (request, json!({"event": "confirmed", "log_id": log_id}))
            }
            ExchangeEvent::Failed(request) => (request, json!({"event": "failed"})),
        };
        if list_saved_batches(request).next().is_none() {
            return;
        }
        let time = SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default();
        line["version"] = json!(HISTORY_VERSION);
        line["unix_micros"] = json!(time.as_micros() as u64);
        line["worker"] = json!(request.worker.id);
        line["sequence"] = json!(request.worker.sequence);
        if let Err(error) = (&self.file).write_all(format!("{line}\n").as_bytes()) {
            tracing::error!(%error, "cannot append to the history file");
        }
    }
}
