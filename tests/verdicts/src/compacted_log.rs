//! A backend's log in a file of JSON lines, which a compaction replaces through a temporary file.

use std::collections::BTreeSet;

use syncsim::{Context, EngineResult, SyncScope};

use crate::defect::Defect;
use crate::protocol::Operation;

const LOG_NAME: &str = "log";
const TEMPORARY_NAME: &str = "log.next";
const RECORDS_PER_COMPACTION: usize = 50;

pub struct CompactedLog {
    defect: Defect,
    record_count: usize,
}

impl CompactedLog {
    /// Returns the log and its operations up to the first torn record, each of them once.
    pub fn open(context: &mut Context<'_>, defect: Defect) -> (Self, Vec<Operation>) {
        let file = context.open_file(LOG_NAME);
        let mut operations = Vec::new();
        let mut valid_length = 0;
        for line in context
            .read_file(file)
            .split_inclusive(|&byte| byte == b'\n')
        {
            match serde_json::from_slice::<Operation>(line) {
                Ok(operation) if line.ends_with(b"\n") => operations.push(operation),
                _ => break,
            }
            valid_length += line.len();
        }
        if valid_length < context.read_file(file).len() {
            context.set_file_length(file, valid_length as u64);
        }
        let mut ids = BTreeSet::new();
        operations.retain(|operation| ids.insert(operation.id));
        let log = Self {
            defect,
            record_count: operations.len(),
        };
        (log, operations)
    }

    /// The record is not durable until the node syncs.
    pub fn append_record(
        &mut self,
        context: &mut Context<'_>,
        operation: &Operation,
    ) -> EngineResult<()> {
        self.record_count += 1;
        if self.record_count.is_multiple_of(RECORDS_PER_COMPACTION) {
            self.compact_log(context);
        }
        let mut line = serde_json::to_vec(operation)?;
        line.push(b'\n');
        let file = context.open_file(LOG_NAME);
        context.append_file(file, &line);
        Ok(())
    }

    fn compact_log(&self, context: &mut Context<'_>) {
        let file = context.open_file(LOG_NAME);
        let content = context.read_file(file).to_vec();
        let temporary_file = context.open_file(TEMPORARY_NAME);
        if self.defect != Defect::TornTemporaryFileReused {
            context.set_file_length(temporary_file, 0);
        }
        context.append_file(temporary_file, &content);
        context.sync_blocking(SyncScope::All);
        context.rename_file(TEMPORARY_NAME, LOG_NAME);
    }
}
