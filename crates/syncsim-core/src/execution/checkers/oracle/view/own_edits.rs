//! When a process must show its own edits. The `view` oracle enforces it, and happens-before relies
//! on it to explain a read.

use std::collections::{BTreeMap, VecDeque};

use super::{DISPLAY_TIMEOUT, Evidence};
use crate::contract::{AcknowledgementLevel, Check, Contract};
use crate::id::ClientId;
use crate::index::ProcessIndex;
use crate::ledger::EditRecord;
use crate::time::{VirtualDuration, VirtualTime};

/// The time that a client may take to show an edit after it has acknowledged it, as with a view that
/// is refreshed once a frame.
const REFRESH_TIMEOUT: VirtualDuration = VirtualDuration::from_millis(100);

/// Returns true if `contract` obliges a client to show an edit that the backend lacks. One that
/// acknowledges only at the `backend` level may wait for that acknowledgement.
pub(crate) fn promises_optimistic_reads(contract: &Contract) -> bool {
    let levels = &contract.acknowledgement_levels;
    levels.contains(&AcknowledgementLevel::Local) || levels.is_empty()
}

impl Evidence<'_> {
    /// Returns true if, at `time`, a process has had the time to load what earlier ones stored.
    pub(super) fn is_loaded(&self, client: ClientId, start_count: u32, time: VirtualTime) -> bool {
        let start = self.activity.get_start(client, start_count);
        let has_run_for = |since, timeout| {
            self.activity
                .has_run_for(start.process, since, time, timeout)
        };
        // Without this limit, a client that cannot start offline would pass.
        let loading_timeout = self
            .get_contract(client)
            .persistence_delay
            .max(DISPLAY_TIMEOUT);
        (start.loaded_at).is_some_and(|loaded_at| has_run_for(loaded_at, DISPLAY_TIMEOUT))
            || has_run_for(start.started_at, loading_timeout)
    }

    /// Returns true if the author of `record` acknowledged it at `level` long enough before `time`.
    pub(super) fn is_refreshed(
        &self,
        record: &EditRecord,
        level: AcknowledgementLevel,
        time: VirtualTime,
    ) -> bool {
        record
            .get_acknowledgement_time(level)
            .is_some_and(|acknowledged_at| {
                self.activity.has_run_since_acknowledgement(
                    record.client,
                    record.time,
                    acknowledged_at..time,
                    REFRESH_TIMEOUT,
                )
            })
    }

    /// Returns true if the process that made `record`, once loaded, must show it at `time`.
    pub(super) fn is_edit_due(
        &self,
        record: &EditRecord,
        time: VirtualTime,
        is_optimistic: bool,
    ) -> bool {
        self.is_refreshed(record, AcknowledgementLevel::Local, time)
            || self.is_refreshed(record, AcknowledgementLevel::Backend, time)
            || (is_optimistic
                && (self.activity).has_run_for(record.process, record.time, time, DISPLAY_TIMEOUT)
                && !record.is_queued)
    }

    /// Returns, for each edit of the ledger, the length of a prefix of the ledger: the read before
    /// that edit had to reflect all edits of its client in the prefix that its process still had.
    pub(crate) fn count_due_edits(&self) -> Vec<u32> {
        let records = self.ledger.get_records();

        let mut pending_indexes = BTreeMap::<ProcessIndex, VecDeque<u32>>::new();
        let mut counts = Vec::with_capacity(records.len());
        for (index, reader) in (0..).zip(records) {
            let contract = self.get_contract(reader.client);
            if !contract.is_check_enabled(Check::OwnEditMissing) {
                counts.push(0);
                continue;
            }
            let is_optimistic = promises_optimistic_reads(contract);
            let pending = pending_indexes.entry(reader.process).or_default();
            let mut count = 0;
            if self.is_loaded(reader.client, reader.start_count, reader.time) {
                let is_settled = |earlier: &EditRecord| {
                    earlier.start_count != reader.start_count
                        || earlier.rejected_at.is_some()
                        || self.is_edit_due(earlier, reader.time, is_optimistic)
                };
                while pending
                    .pop_front_if(|&mut earlier| is_settled(&records[earlier as usize]))
                    .is_some()
                {}
                count = pending.front().copied().unwrap_or(index);
            }
            counts.push(count);
            pending.push_back(index);
        }
        counts
    }
}
