//! When a process has finished recovering from a restore of the backend.
//!
//! Until then it may discard its replica, also repeatedly. One exchange with the new backend proves
//! little: an engine may notice the restore only at its next pull or checksum. So the proof is two
//! exchanges that are `max_convergence_time` apart.

use std::collections::{BTreeMap, VecDeque};

use super::{Evidence, ReadContext};
use crate::id::NotebookId;
use crate::index::ProcessIndex;
use crate::model::view::{Origin, Reader};
use crate::time::VirtualTime;

/// The time of a read that followed an exchange with the new backend.
#[derive(Clone, Copy)]
struct Exchange {
    time: VirtualTime,
    start_count: u32,
}

/// What is known about one process's replica of one notebook.
#[derive(Default)]
pub(super) struct Resync {
    /// The restore count and the disk replacement count for which the exchanges hold.
    epoch: (u32, u32),
    first_exchange: Option<Exchange>,
    completion: Option<Exchange>,
    /// The time and the ledger index of each `backend` acknowledgement that no read has followed.
    acknowledgements: VecDeque<(VirtualTime, u32)>,
}

/// Returns the initial state of each replica that has a `backend` acknowledgement after a restore.
pub(super) fn create_resyncs(
    evidence: Evidence<'_>,
) -> BTreeMap<(ProcessIndex, NotebookId), Resync> {
    let mut resyncs = BTreeMap::<_, Resync>::new();
    let Some(restore) = evidence.restores.first() else {
        return resyncs;
    };
    let records = (0..).zip(evidence.ledger.get_records());
    for (index, record) in records.skip(restore.edit_count as usize) {
        if let Some(time) = record.acknowledged_backend_at {
            let resync = resyncs.entry((record.process, record.notebook));
            (resync.or_default().acknowledgements).push_back((time, index));
        }
    }
    for resync in resyncs.values_mut() {
        resync.acknowledgements.make_contiguous().sort();
    }
    resyncs
}

impl Resync {
    /// Forgets what does not hold for `reader`. Returns the time of the completion, if it does.
    pub(super) fn begin_read(
        &mut self,
        evidence: Evidence<'_>,
        reader: &Reader,
    ) -> Option<VirtualTime> {
        let epoch = (reader.restore_count, reader.disk_replacement_count);
        let is_lost = |exchange: &mut Exchange| {
            epoch != self.epoch
                || (exchange.start_count != reader.start_count
                    && !evidence.is_state_persisted(reader, exchange.start_count, exchange.time))
        };
        self.first_exchange.take_if(is_lost);
        self.completion.take_if(is_lost);
        self.epoch = epoch;
        self.completion.map(|exchange| exchange.time)
    }

    /// Records the exchanges before `reader`, whose latest edit from another client has
    /// `received_index`. Returns true if they complete the recovery.
    pub(super) fn finish_read(
        &mut self,
        evidence: Evidence<'_>,
        reader: &Reader,
        received_index: Option<u32>,
    ) -> bool {
        let records = evidence.ledger.get_records();
        // An edit that can have come from a peer proves nothing about the backend.
        let mut latest_index = received_index.filter(|_| !evidence.activity.has_peer_message());
        while let Some((_, index)) =
            (self.acknowledgements).pop_front_if(|entry| entry.0 < reader.time)
        {
            let record = &records[index as usize];
            if record.start_count == reader.start_count
                && record.disk_replacement_count == reader.disk_replacement_count
            {
                latest_index = latest_index.max(Some(index));
            }
        }
        let restored_count = evidence.count_restored_edits(reader);
        let Some(index) = latest_index.filter(|&index| index >= restored_count) else {
            return false;
        };
        let exchange = Exchange {
            time: reader.time,
            start_count: reader.start_count,
        };
        let first = *self.first_exchange.get_or_insert(exchange);
        let edit_time = records[index as usize].time;
        let timeout = evidence.contract.max_convergence_time;
        let is_completed = self.completion.is_none()
            && edit_time > first.time
            && (evidence.activity).has_run_for(reader.client, first.time, edit_time, timeout);
        if is_completed {
            self.completion = Some(exchange);
        }
        is_completed
    }
}

impl Evidence<'_> {
    /// Returns the number of edits made before the latest restore that precedes `reader`.
    pub(super) fn count_restored_edits(&self, reader: &Reader) -> u32 {
        let latest = self.restores[..reader.restore_count as usize].last();
        latest.map_or(0, |restore| restore.edit_count)
    }
}

impl ReadContext<'_> {
    /// Returns true if the reader may have discarded the edit after a restore, or a restore may have
    /// lost it. A lost edit can return at any time, and in any order.
    pub(super) fn may_be_lost_by_restore(&self, origin: Origin) -> bool {
        let record = &self.evidence.ledger.get_records()[origin.index as usize];
        let restores = &self.evidence.restores[..self.reader.restore_count as usize];
        restores.iter().any(|restore| {
            origin.index < restore.edit_count
                && (self.resynced_at.is_none() || !restore.has_backed_up(record))
        })
    }
}
